#include "net/tls/record_layer.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <map>

#include "base/codec.h"
#include "base/file_descriptor.h"
#include "base/random.h"
#include "net/tls/certificates.h"
#include "net/tls/tls_support.h"
#include "support/temporary_directory.h"
#include "support/tls_record.h"

namespace evac::record_layer_test {
namespace {

using testing::HasSubstr;
using Session = OpensslPointer<SSL, SSL_free>;

/// A RecordLayer is the client, and OpenSSL the server. The test carries the bytes between them.
class RecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcm::is_available()) GTEST_SKIP() << "needs intel-ipsec-mb and a CPU with AVX2";
    const std::filesystem::path authority = directory.get_path() / "authority";
    ASSERT_TRUE(create_certificate_authority(authority));
    const TlsFiles files =
        issue_certificate(authority, {{"gateway", "a"}}, authority / "a").value();
    SSL_CTX_use_certificate_chain_file(context.get(), files.certificate.c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), files.private_key.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_app_data(context.get(), this);
    SSL_CTX_set_keylog_callback(context.get(), store_secret);

    const Session client = create_session();
    server = create_session();
    for (int status = 0; status != 1;) {
      status = SSL_connect(client.get());
      write_input(*server, take_output(*client));
      ASSERT_EQ(SSL_accept(server.get()) == 1, status == 1);
      if (status != 1) write_input(*client, take_output(*server));
    }
    tickets = take_output(*server);
    ASSERT_FALSE(tickets.empty());
    restart_layer();
  }

  static void store_secret(const SSL* session, const char* line) {
    auto& test = *static_cast<RecordLayerTest*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
    const std::string_view text = line;
    if (!text.contains("_TRAFFIC_SECRET_0 ")) return;
    auto& secret =
        text.starts_with("SERVER") ? test.options.read_secret : test.options.write_secret;
    OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(secret.data()), secret.size(), nullptr,
                          line + text.rfind(' ') + 1, '\0');
  }

  Session create_session() const {
    Session session(SSL_new(context.get()));
    SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    return session;
  }

  static std::string take_output(SSL& session) {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(&session)), '\0');
    BIO_read(SSL_get_wbio(&session), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  static void write_input(SSL& session, std::string_view bytes) {
    BIO_write(SSL_get_rbio(&session), bytes.data(), static_cast<int>(bytes.size()));
  }

  /// The session tickets arrive with the end of the handshake.
  void restart_layer() {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    near_socket = FileDescriptor(descriptors[0]);
    far_socket = FileDescriptor(descriptors[1]);
    layer.emplace(options, to_bytes(tickets));
  }

  std::string draw_text(size_t size) {
    std::string text(size, '\0');
    for (char& character : text) character = static_cast<char>(random());
    return text;
  }

  std::string encrypt_at_server(std::string_view text) const {
    EXPECT_EQ(SSL_write(server.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_output(*server);
  }

  /// Delivers `ciphertext` in chunks of random size, and reads into buffers of random size.
  /// Returns the plaintext, and sets `error` if the layer fails.
  std::string decrypt_at_layer(std::string_view ciphertext) {
    std::string text;
    error.reset();
    while (!ciphertext.empty()) {
      const size_t chunk_size = std::min(ciphertext.size(), 1 + random.draw_below(60'000));
      ciphertext.remove_prefix(::write(far_socket.get(), ciphertext.data(), chunk_size));
      for (size_t size = 1; size > 0;) {
        const size_t first_size = 1 + random.draw_below(size_t{1} << random.draw_below(17));
        std::string buffer(first_size + 100, '\0');
        const std::array<iovec, 2> buffers{
            {{buffer.data(), first_size}, {&buffer[first_size], 100}}};
        SocketAccess socket{near_socket.get(), true};
        const Result<size_t> result = layer->receive_bytes(socket, buffers);
        if (!result) error = result.error();
        size = result.value_or(0);
        text += buffer.substr(0, size);
        EXPECT_EQ(buffer.find_first_not_of('\0', size), std::string::npos);
      }
    }
    return text;
  }

  /// Sends `text` from buffers of random size, and returns what OpenSSL decrypts.
  std::string send_to_server(std::string text) {
    std::string buffer(100'000, '\0');
    for (size_t offset = 0; offset < text.size();) {
      std::vector<iovec> buffers;
      for (size_t end = offset; end < text.size(); end += buffers.back().iov_len) {
        const size_t size = random.draw_below(size_t{1} << random.draw_below(19));
        buffers.push_back({&text[end], std::min(size, text.size() - end)});
      }
      for (const size_t start = offset; offset == start;) {
        SocketAccess socket{near_socket.get(), true};
        offset += layer->send_bytes(socket, buffers).value();
        for (ssize_t size = 0;
             (size = ::read(far_socket.get(), buffer.data(), buffer.size())) > 0;) {
          write_input(*server, std::string_view(buffer).substr(0, size));
        }
      }
    }
    std::string received;
    for (size_t size = 0; SSL_read_ex(server.get(), buffer.data(), buffer.size(), &size) == 1;) {
      received += buffer.substr(0, size);
    }
    return received;
  }

  /// Returns records that a layer without `tickets` accepts as authentic.
  std::string seal_records(const std::vector<std::string>& inner_plaintexts) const {
    RecordCipher cipher(options.read_secret, AesGcm::Direction::encrypt);
    std::string records;
    for (const std::string& text : inner_plaintexts) records += seal_tls_record(cipher, text);
    return records;
  }

  TemporaryDirectory directory;
  Random random{1};
  OpensslPointer<SSL_CTX, SSL_CTX_free> context{SSL_CTX_new(TLS_method())};
  Session server;
  std::string tickets;
  RecordLayer::Options options;
  std::optional<RecordLayer> layer;
  FileDescriptor near_socket;
  FileDescriptor far_socket;
  std::optional<Error> error;
};

TEST_F(RecordLayerTest, ExchangesAllSizesWithOpensslAcrossPaddingAndKeyUpdates) {
  options.records_per_key = 50;
  restart_layer();
  for (size_t size = 1; size < 3'000'000; size += size < 600 ? 1 : size / 4) {
    const std::string text = draw_text(size);
    SSL_set_block_padding(server.get(), size % 3 == 0 ? 512 : 0);
    if (size % 7 == 0) SSL_key_update(server.get(), static_cast<int>(size % 2));
    ASSERT_TRUE(decrypt_at_layer(encrypt_at_server(text)) == text) << "size=" << size;
    ASSERT_TRUE(send_to_server(text) == text) << "size=" << size;
  }
}

TEST_F(RecordLayerTest, UpdatesItsKeyAtTheLimitAndOnRequest) {
  options.records_per_key = 3;
  restart_layer();
  size_t update_count = 0;
  SSL_set_msg_callback_arg(server.get(), &update_count);
  SSL_set_msg_callback(server.get(),
                       [](int is_sent, int, int type, const void*, size_t, SSL*, void* count) {
                         *static_cast<size_t*>(count) += is_sent == 0 && type == SSL3_RT_HANDSHAKE;
                       });
  for (int index = 0; index < 4; ++index) ASSERT_EQ(send_to_server("a"), "a");
  EXPECT_EQ(update_count, 1);
  SSL_key_update(server.get(), SSL_KEY_UPDATE_REQUESTED);
  ASSERT_EQ(decrypt_at_layer(encrypt_at_server("b")), "b");
  ASSERT_EQ(send_to_server("c"), "c");
  EXPECT_EQ(update_count, 2);
}

TEST_F(RecordLayerTest, ReturnsNothingOfAChangedReplayedOrReorderedRecord) {
  const std::string first = encrypt_at_server("first");
  const std::string second = encrypt_at_server(draw_text(40));
  const std::string rest = encrypt_at_server(draw_text(1000));
  const std::string intact = first + second + rest;
  std::vector<std::string> inputs = {first + first, first + rest + second};
  for (size_t index = 0; index < second.size(); ++index) {
    inputs.push_back(intact);
    inputs.back()[first.size() + index] ^= 1;
  }
  for (const std::string& input : inputs) {
    restart_layer();
    EXPECT_EQ(decrypt_at_layer(input), "first");
    EXPECT_TRUE(error);
    EXPECT_EQ(decrypt_at_layer(second), "");
  }
}

TEST_F(RecordLayerTest, ReturnsOnlyApplicationDataOfRandomAuthenticRecords) {
  constexpr char kApplicationData = 0x17;
  tickets.clear();
  size_t accepted_count = 0;
  for (size_t round = 0; round < 1000; ++round) {
    std::vector<std::string> records;
    std::string expected;
    while (records.size() <= round % 6) {
      const std::string content = draw_text(random.draw_below(size_t{1} << random.draw_below(16)));
      const char type = random.draw_below(4) > 0 ? kApplicationData
                                                 : static_cast<char>(0x14 + random.draw_below(5));
      const size_t padding_size = random.draw_below(size_t{1} << random.draw_below(15));
      records.push_back(content + type + std::string(padding_size, '\0'));
      if (type == kApplicationData) expected += content;
    }
    options.is_server = random.draw_below(2) == 0;
    restart_layer();
    const std::string received = decrypt_at_layer(seal_records(records));
    ASSERT_TRUE(error ? expected.starts_with(received) : received == expected) << "round=" << round;
    if (!error) ++accepted_count;
  }
  EXPECT_GT(accepted_count, 100U);
}

TEST_F(RecordLayerTest, RefusesAuthenticRecordsThatViolateTheProtocol) {
  using namespace std::string_literals;
  tickets.clear();
  options.is_server = true;
  const std::map<std::vector<std::string>, std::string> causes = {
      {{"\0\0\0"s}, "unexpected record"},
      {{"\x01\x14"}, "unexpected record"},
      {{"\x16"}, "unexpected record"},
      {{"\x18\0\x16"s, "data\x17"}, "unexpected record"},
      {{"\x18\0\0\x01\x02\x16"s}, "bad key update"},
      {{"\x18\0\0\x01\0\x18\x16"s}, "bad key update"},
      {{"\x04\0\0\0\x16"s}, "unexpected message"},
      {{"\x04\x10\0\0\x16"s}, "excessive message size"},
      {{std::string(16'385, 'x') + "\x17"}, "too long"},
      {{""}, "too short"},
      {std::vector<std::string>(33, "\x17"), "record too small"},
      {{"\x01\0\x15"s}, "closed by peer"},
      {{"\x02\x2d\x15"}, "certificate expired"}};
  for (const auto& [records, cause] : causes) {
    restart_layer();
    EXPECT_EQ(decrypt_at_layer(seal_records(records)), "");
    EXPECT_THAT(error.value_or(Error{}).message, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace evac::record_layer_test
