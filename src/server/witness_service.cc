#include "server/witness_service.h"

#include "protocol/certificate_messages.h"

namespace evac {

void add_witness_service(const CertificateRegistry& registry, RpcServer& server) {
  using Response = ListRevokedSerialsRequest::Response;
  server.add_handler<ListRevokedSerialsRequest>(
      [&registry](const ListRevokedSerialsRequest& /*request*/) -> Task<Result<Response>> {
        co_return Response{registry.list_revoked_serials()};
      });
}

}  // namespace evac
