#include "net/tls/tls.h"

#include <dlfcn.h>

#include <future>

#include "base/fork_guard.h"
#include "net/tls/certificates.h"
#include "rpc_fixture.h"
#include "support/temporary_directory.h"

namespace {
std::function<void()> on_time_conversion;
}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's name is reserved.
extern "C" time_t timegm(tm* time) noexcept {
  if (on_time_conversion) on_time_conversion();
  return reinterpret_cast<time_t (*)(tm*)>(::dlsym(RTLD_NEXT, "timegm"))(time);
}

namespace evac::tls_test {
namespace {

using testing::HasSubstr;

class TlsTest : public RpcFixture {
 protected:
  TlsTest() {
    EXPECT_TRUE(create_certificate_authority(authority));
    server_network.emplace(tcp, load_context({{"storage", "server-1"}}));
    start_server(*server_network);
  }

  TlsFiles issue_files(const CertificateRequest& request) {
    return issue_certificate(authority, request, authority / request.identity.name).value();
  }

  TlsContext load_context(const CertificateRequest& request) {
    return TlsContext::load_files(issue_files(request)).value();
  }

  Result<EchoRequest> call_server(const TlsFiles& files, std::vector<std::string> roles = {}) {
    TlsNetwork network(tcp, TlsContext::load_files(files).value(), std::move(roles));
    RpcClient client(network, address);
    return loop.run(client.call(EchoRequest{}));
  }

  TemporaryDirectory directory;
  std::filesystem::path authority = directory.get_path() / "authority";
  std::optional<TlsNetwork> server_network;
};

TEST_F(TlsTest, CarriesRpcAndIdentityWhileAnotherHandshakeIsStalled) {
  const auto stalled = loop.run(tcp.connect(address)).value();
  TlsNetwork network(tcp, load_context({{"client", "tenant, O=x"}}), {"controller", "storage"});
  RpcClient client(network, address);
  expect_echoes(client);
  EXPECT_EQ(last_peer->identity, (PeerIdentity{"client", "tenant, O=x"}));
}

TEST_F(TlsTest, BacklogOfHandshakesDoesNotDelayANewPeer) {
  constexpr size_t kWaitingPeerCount = 32;
  const std::string backlog_address = find_free_address();
  const auto listener = server_network->listen(backlog_address).value();
  const TlsContext waiting_context = load_context({{"client", "waiting"}});
  const TlsContext new_context = load_context({{"client", "new"}});
  std::vector<std::unique_ptr<Stream>> streams;
  const auto upgrade_stream = [&](TlsContext context,
                                  std::unique_ptr<Stream> stream) -> Task<void> {
    auto upgraded = co_await context.upgrade_client(std::move(stream), {});
    if (upgraded) streams.push_back(std::move(*upgraded));
  };
  TaskScope handshakes;
  for (size_t index = 0; index <= kWaitingPeerCount; ++index) {
    handshakes.spawn(upgrade_stream(index < kWaitingPeerCount ? waiting_context : new_context,
                                    loop.run(tcp.connect(backlog_address)).value()));
  }
  std::vector<std::string> names;
  while (names.size() <= kWaitingPeerCount) {
    names.push_back(loop.run(listener->accept())->get_peer_identity()->name);
  }
  EXPECT_LT(std::ranges::find(names, "new") - names.begin(), kWaitingPeerCount / 2);
}

TEST_F(TlsTest, RejectsForeignExpiredAndPlaintextPeersAndWrongRole) {
  const std::filesystem::path foreign = directory.get_path() / "foreign";
  ASSERT_TRUE(create_certificate_authority(foreign));
  TlsFiles foreign_client = issue_certificate(foreign, {{"client", "a"}}, foreign / "a").value();
  TlsFiles other_authority = issue_files({{"client", "b"}});
  std::swap(foreign_client.authority_certificate, other_authority.authority_certificate);
  const TlsFiles expired = issue_files({{"client", "c"}, {}, -1h});
  for (const TlsFiles& files : {foreign_client, other_authority, expired}) {
    const Error error = call_server(files).error();
    EXPECT_EQ(error.code, ErrorCode::permission_denied) << error.message;
  }
  EXPECT_THAT(call_server(issue_files({{"client", "d"}}), {"controller"}).error().message,
              HasSubstr("role=storage, expected controller"));
  RpcClient plaintext_client(tcp, address);
  EXPECT_FALSE(loop.run(plaintext_client.call(EchoRequest{})));
  EXPECT_EQ(started_count, 0);
}

TEST_F(TlsTest, ForkWaitsForTheTimeZoneLockOfACertificateSummary) {
  const TlsContext context = load_context({{"client", "a"}});
  std::future<void> fork_handlers;
  on_time_conversion = [&] {
    fork_handlers = std::async(std::launch::async, [] {
      ForkGuard::block_other_threads();
      ForkGuard::unblock_in_parent();
    });
    EXPECT_EQ(fork_handlers.wait_for(200ms), std::future_status::timeout);
  };
  EXPECT_EQ(context.get_certificate().name, "a");
  on_time_conversion = nullptr;
  EXPECT_TRUE(fork_handlers.valid());
}

TEST_F(TlsTest, AuthorizerRunsBeforeTheHandler) {
  server->set_authorizer([](const RpcPeer& peer, uint16_t method) -> Result<void> {
    if (peer.identity->role == "operator") return {};
    return make_error(ErrorCode::permission_denied, "method={}", method);
  });
  EXPECT_EQ(call_server(issue_files({{"client", "a"}})).error().message, "method=1");
  EXPECT_EQ(started_count, 0);
  EXPECT_TRUE(call_server(issue_files({{"operator", "b"}})));
}

TEST_F(TlsTest, UpgradesAConnectedStreamAndDetectsAnInvalidRecord) {
  const std::string other_address = find_free_address();
  const auto listener = tcp.listen(other_address).value();
  std::unique_ptr<Stream> client = loop.run(tcp.connect(other_address)).value();
  const int client_socket = dynamic_cast<TcpStream&>(*client).get_socket().get();
  const TlsContext context = load_context({{"gateway", "a"}});
  std::vector<Task<Result<std::unique_ptr<Stream>>>> handshakes;
  handshakes.push_back(context.upgrade_client(std::move(client), {"gateway"}));
  handshakes.push_back(context.upgrade_server(loop.run(listener->accept())));
  const auto streams = loop.run(wait_for_all(std::move(handshakes)));

  ASSERT_TRUE(loop.run(write_all(*streams[0].value(), to_bytes("hello"))));
  const std::string invalid_record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x');
  ASSERT_EQ(::write(client_socket, invalid_record.data(), invalid_record.size()),
            invalid_record.size());
  StreamReader reader(*streams[1].value());
  std::array<std::byte, 5> received{};
  EXPECT_TRUE(loop.run(reader.read_exact(received)));
  EXPECT_EQ(to_text(received), "hello");
  EXPECT_THAT(loop.run(reader.read_exact(received)).error().message, HasSubstr("bad record mac"));
}

TEST_F(TlsTest, KeysArePrivateAndNeverOverwritten) {
  using std::filesystem::perms;
  const TlsFiles files = issue_files({{"client", "a"}, {"::1", "host.example"}});
  for (const auto& key : {files.private_key, authority / "ca.key"}) {
    EXPECT_EQ(std::filesystem::status(key).permissions(), perms::owner_read | perms::owner_write);
  }
  EXPECT_EQ(create_certificate_authority(authority).error().code, ErrorCode::already_exists);
  EXPECT_TRUE(call_server(files));
}

TEST_F(TlsTest, ErrorsNameTheInvalidParameter) {
  const auto get_message = [&](const CertificateRequest& request) {
    return issue_certificate(authority, request, authority / "unused").error().message;
  };
  EXPECT_THAT(get_message({{"client", ""}}), HasSubstr("name=''"));
  EXPECT_THAT(get_message({{"client", "a"}, {"a,DNS:b"}}), HasSubstr("host='a,DNS:b'"));
  TlsFiles files = issue_files({{"client", "a"}});
  files.private_key = authority / "ca.key";
  EXPECT_THAT(TlsContext::load_files(files).error().message, HasSubstr("private_key="));
  files.certificate = authority / "missing";
  EXPECT_THAT(TlsContext::load_files(files).error().message, HasSubstr("missing: No such file"));
}

}  // namespace
}  // namespace evac::tls_test
