#pragma once

#include <optional>
#include <string>

#include "nbd/client_limits.h"
#include "nbd/export_catalog.h"
#include "nbd/transmission.h"
#include "nbd/wire_format.h"
#include "net/tls/tls.h"

namespace evac::nbd {

/// The server side of the fixed newstyle handshake.
///
/// It never reads ahead and leaves no output queued, so between two calls the connection can move
/// to another thread, and between two options the stream can be wrapped. After an error the
/// connection must be closed; a regular end of the session is ErrorCode::unavailable.
class Negotiation {
 public:
  /// With `tls`, the client must start TLS first, and gets only the exports that its certificate
  /// permits. `limits` is optional, and must outlive this object.
  explicit Negotiation(std::unique_ptr<Stream> stream, std::optional<TlsContext> tls = {},
                       std::string host = "", ClientLimits* limits = nullptr)
      : stream_(std::move(stream)), tls_(std::move(tls)), host_(std::move(host)), limits_(limits) {}

  Task<Result<void>> exchange_greetings();
  /// Serves options until one needs an export to be opened, and returns the name of its volume.
  Task<Result<std::string>> receive_export_request(ExportCatalog& catalog);
  /// Answers the pending request with the result of opening the export. Returns the negotiated
  /// features if the transmission phase has begun, and nothing if the handshake continues.
  Task<Result<std::optional<SessionFeatures>>> answer_export_request(
      const Result<std::shared_ptr<Volume>>& volume);

  /// How to open the volume of the pending request.
  OpenOptions get_open_options() const;
  /// False if the client's certificate has so many connections that this one gets less memory.
  bool has_full_reservation() const { return !permit_ || permit_->has_full_reservation; }

  Stream& get_stream() { return *stream_; }

 private:
  Task<Result<std::string>> receive_option();
  /// Serves an option that precedes the required TLS handshake.
  Task<Result<void>> serve_plaintext_option(std::string_view data);
  Result<void> authorize_export(std::string_view name) const;
  /// Checks the pending request against the certificate's rights and limits.
  Task<Result<void>> admit_export_request(std::string name, ExportCatalog& catalog);
  /// Precedes each request to a controller.
  Task<void> wait_for_request_rate();
  /// Sets `export_name_`; returns false if `data` is malformed.
  bool parse_export_request(std::string_view data);
  Task<void> list_exports(ExportCatalog& catalog);
  Task<void> negotiate_meta_contexts(std::string_view data, ExportCatalog& catalog);
  void describe_export(const Volume& volume);
  bool require_empty_data(std::string_view data);

  void queue_reply(OptionReply type, std::string_view data = {});
  void queue_error(OptionReply type, std::string_view message);
  Task<Result<void>> send_output();
  Task<Result<void>> receive_exact(std::span<std::byte> destination);

  std::unique_ptr<Stream> stream_;
  std::optional<TlsContext> tls_;
  std::string host_;
  ClientLimits* limits_;
  /// Null until a restricted client has requested an export for transmission.
  std::unique_ptr<ClientLimits::ConnectionPermit> permit_;
  /// Present once TLS has started.
  std::optional<PeerIdentity> identity_;
  std::string output_;
  /// The option being served.
  Option option_ = Option::abort;
  std::string export_name_;
  bool omits_padding_ = false;
  bool has_structured_replies_ = false;
  /// The selected metadata contexts, which apply only to the export `context_export_name_`.
  SessionFeatures contexts_;
  std::string context_export_name_;
};

}  // namespace evac::nbd
