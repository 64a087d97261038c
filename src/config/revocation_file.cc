#include "config/revocation_file.h"

#include "base/codec.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

using Serials = std::vector<std::string>;

constexpr const char* kRevocationFileName = "revoked-serials";
constexpr Duration kMaximumEnforcementDelay = 500ms;

Result<Serials> decode_serials(const std::string& content) {
  return content.empty() ? Serials() : decode_value<Serials>(content);
}

Task<void> revoke_after_delay(CertificateRegistry& registry, const Serials& serials) {
  co_await sleep_for(kMaximumEnforcementDelay);
  registry.revoke_serials(serials);
}

}  // namespace

Task<Result<void>> merge_revocation_file(StateDirectory& directory, CertificateRegistry& registry,
                                         Serials serials) {
  Serials known = registry.list_revoked_serials();
  known.insert(known.end(), serials.begin(), serials.end());
  const auto add_serials = [known](const std::string& content) -> Result<std::string> {
    Serials merged = EVAC_TRY(decode_serials(content));
    merged.insert(merged.end(), known.begin(), known.end());
    std::ranges::sort(merged);
    merged.erase(std::ranges::unique(merged).begin(), merged.end());
    return merged.empty() ? "" : encode_value(merged);
  };
  TaskScope enforcement;
  enforcement.spawn(revoke_after_delay(registry, serials));
  const Result<std::string> content =
      co_await directory.update_file(kRevocationFileName, add_serials);
  registry.revoke_serials(serials);
  if (!content) co_return std::unexpected(content.error());
  registry.revoke_serials(EVAC_CO_TRY(decode_serials(*content)));
  co_return {};
}

}  // namespace evac
