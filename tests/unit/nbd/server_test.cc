#include "nbd/server.h"

#include <gmock/gmock.h>

#include "messages.h"
#include "net/stream_reader.h"
#include "net/tcp.h"
#include "support/memory_catalog.h"

namespace evac::nbd::server_test {
namespace {

struct Reply {
  OptionReply type;
  std::string data;

  bool operator==(const Reply&) const = default;
};

const Reply kAcknowledgement{OptionReply::acknowledgement, ""};

/// A blocking client that has exchanged greetings.
class RawClient {
 public:
  RawClient(const std::string& address, uint32_t flags)
      : stream_(EventLoop::get_current().run(TcpNetwork().connect(address)).value()),
        reader_(*stream_) {
    EXPECT_EQ(receive_bytes(sizeof(Greeting)), std::string("NBDMAGICIHAVEOPT\0\3", 18));
    send_bytes(encode(Uint32(flags)));
  }

  void send_bytes(std::string bytes) {
    const iovec buffer{bytes.data(), bytes.size()};
    EXPECT_EQ(EventLoop::get_current().run(stream_->write_some({&buffer, 1})).value(),
              bytes.size());
  }

  /// Returns an empty string if the server closes the connection first.
  std::string receive_bytes(size_t size) {
    std::string bytes(size, '\0');
    const Result<void> status = EventLoop::get_current().run(
        run_with_timeout(60s, reader_.read_exact(std::as_writable_bytes(std::span(bytes)))));
    EXPECT_TRUE(status || status.error().code == ErrorCode::unavailable);
    return status ? bytes : "";
  }

  /// Returns the replies up to the acknowledgement or error.
  std::vector<Reply> exchange_option(std::string option) {
    send_bytes(std::move(option));
    std::vector<Reply> replies;
    do {
      std::string bytes = receive_bytes(sizeof(OptionReplyHeader));
      const auto header = take_message<OptionReplyHeader>(bytes);
      replies.push_back({OptionReply{header.type.value()}, receive_bytes(header.length)});
    } while (replies.back() != kAcknowledgement &&
             replies.back().type < OptionReply::error_unsupported);
    return replies;
  }

 private:
  std::unique_ptr<Stream> stream_;
  StreamReader reader_;
};

class ServerTest : public testing::Test {
 protected:
  void SetUp() override { start_server(60s); }

  /// Each thread has volumes of its own, so connections share data only if they share a thread.
  void start_server(Duration negotiation_timeout) {
    server_.emplace(3, negotiation_timeout, [] { return std::make_unique<MemoryCatalog>(); });
    for (int port = 12900; port < 13000; ++port) {
      address_ = fmt::format("127.0.0.1:{}", port);
      if (server_->listen(address_)) return;
    }
    FAIL() << "no free port";
  }

  RawClient connect(uint32_t flags = kFixedNewstyleFlag | kNoZeroesFlag) {
    return {address_, flags};
  }

 private:
  EventLoop loop_;
  std::optional<Server> server_;
  std::string address_;
};

TEST_F(ServerTest, ListsExports) {
  const std::vector<Reply> expected = {{OptionReply::server, encode_string("a")},
                                       {OptionReply::server, encode_string("b")},
                                       kAcknowledgement};
  EXPECT_EQ(connect().exchange_option(encode_option(Option::list)), expected);
}

TEST_F(ServerTest, ReportsBlockSizesOfEachExportOnOneConnection) {
  RawClient client = connect();
  for (const char* name : {"a", "b", "a"}) {
    const std::vector<Reply> replies =
        client.exchange_option(encode_export_option(Option::info, name));
    ASSERT_EQ(replies.size(), 3);
    EXPECT_EQ(replies[1].data, encode(BlockSizeInfo{3, 1, 65536, 32 * kMiB}));
  }
}

TEST_F(ServerTest, ContinuesAfterRejectedOptions) {
  const std::string query = encode_string("a") + encode(Uint32(1)) + encode_string("base:");
  const std::vector<std::pair<std::string, OptionReply>> cases = {
      {encode_option(Option{99}, "data"), OptionReply::error_unsupported},
      {encode_option(Option::list, "x"), OptionReply::error_invalid},
      {encode_option(Option::structured_reply, "x"), OptionReply::error_invalid},
      {encode_option(Option::go), OptionReply::error_invalid},
      {encode_option(Option::go, encode(Uint32(UINT32_MAX))), OptionReply::error_invalid},
      {encode_option(Option::go, encode_string("a") + encode(Uint16(1))),
       OptionReply::error_invalid},
      {encode_option(Option::set_meta_context, query), OptionReply::error_invalid},
      {encode_option(Option::list_meta_context, query + "x"), OptionReply::error_invalid},
      {encode_export_option(Option::go, "missing"), OptionReply::error_unknown_export},
      {encode_export_option(Option::go, "a"), OptionReply::acknowledgement},
  };
  RawClient client = connect();
  for (size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(client.exchange_option(cases[index].first).back().type, cases[index].second)
        << "case " << index;
  }
}

TEST_F(ServerTest, DiscardsContextSelectedForAnotherExport) {
  RawClient client = connect();
  client.exchange_option(encode_option(Option::structured_reply));
  const std::string query = encode(Uint32(1)) + encode_string("base:allocation");
  EXPECT_EQ(
      client.exchange_option(encode_option(Option::set_meta_context, encode_string("b") + query))
          .size(),
      2);
  client.exchange_option(encode_export_option(Option::go, "a"));
  client.send_bytes(encode_request(Command::block_status, 0, 1));
  std::string reply = client.receive_bytes(sizeof(ChunkHeader));
  EXPECT_EQ(take_message<ChunkHeader>(reply).type, std::to_underlying(ChunkType::error));
}

TEST_F(ServerTest, KeepsPipelinedRequestAndThreadOfExportAcrossConnections) {
  RawClient other = connect();
  other.exchange_option(encode_export_option(Option::go, "b"));
  {
    RawClient writer = connect(kFixedNewstyleFlag);
    writer.send_bytes(encode_option(Option::export_name, "a") +
                      encode_request(Command::write, 0, 2) + "ab");
    EXPECT_EQ(writer.receive_bytes(10 + 124),
              encode(ExportDescription{MemoryCatalog::kVolumeSize, 0x56d}) + std::string(124, 0));
    EXPECT_EQ(writer.receive_bytes(sizeof(SimpleReply)), encode(SimpleReply{.cookie = 7}));
  }
  RawClient reader = connect();
  reader.exchange_option(encode_export_option(Option::go, "a"));
  reader.send_bytes(encode_request(Command::read, 0, 2));
  EXPECT_EQ(reader.receive_bytes(sizeof(SimpleReply) + 2), encode(SimpleReply{.cookie = 7}) + "ab");
}

TEST_F(ServerTest, ClosesConnectionOnUnrecoverableHandshakeError) {
  EXPECT_EQ(connect(0x80).receive_bytes(1), "");
  for (const std::string& input :
       {std::string(16, 'x'), encode_option(Option::export_name, "missing")}) {
    RawClient client = connect();
    client.send_bytes(input);
    EXPECT_EQ(client.receive_bytes(1), "");
  }
  RawClient client = connect();
  EXPECT_EQ(client.exchange_option(encode(OptionHeader{.option = 7, .length = UINT32_MAX}))[0].type,
            OptionReply::error_too_big);
  EXPECT_EQ(client.receive_bytes(1), "");
}

TEST_F(ServerTest, ClosesSilentConnectionAfterNegotiationTimeout) {
  start_server(200ms);
  EXPECT_EQ(connect().receive_bytes(1), "");
}

TEST(ThreadAssignmentTest, SpreadsNamesAndKeepsOnlyPersistentOnes) {
  using Reference = ThreadAssignment::Reference;
  ThreadAssignment assignment(2);
  EXPECT_EQ(Reference(assignment, "missing").get_thread_index(), 0);
  for (size_t index = 0; index < 4; ++index) {
    Reference reference(assignment, std::to_string(index));
    reference.set_persistent(true);
    EXPECT_EQ(reference.get_thread_index(), index % 2);
  }
  EXPECT_EQ(Reference(assignment, "3").get_thread_index(), 1);
  const Reference connected(assignment, "0");
  EXPECT_EQ(Reference(assignment, "missing").get_thread_index(), 1);
}

TEST(ThreadAssignmentTest, ForgetsOnlyTheUnusedNamesThatTheirThreadDoesNotKnow) {
  using Reference = ThreadAssignment::Reference;
  ThreadAssignment assignment(2);
  for (const char* name : {"a", "known", "b", "connected", "c", "deleted", "d", "also deleted"}) {
    Reference(assignment, name).set_persistent(true);
  }
  std::optional<Reference> connected(std::in_place, assignment, "connected");
  assignment.forget_names(1, [](const std::string& name) { return name == "known"; });
  connected.reset();
  for (const auto& [name, thread_index] : {std::pair("e", 1), {"f", 1}, {"g", 0}}) {
    Reference reference(assignment, name);
    reference.set_persistent(true);
    EXPECT_EQ(reference.get_thread_index(), thread_index);
  }
}

}  // namespace
}  // namespace evac::nbd::server_test
