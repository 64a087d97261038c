#include "server/replica/refusal_record.h"

namespace evac {
namespace {

struct Refusal {
  static constexpr size_t kPositionalFieldCount = 2;

  /// A synchronization at a later epoch can have added lower versions, which a rollback removes.
  Epoch epoch = Epoch::none;
  Version version;
};

std::string make_refusal_key(ExtentId extent) { return "f" + encode_value(extent); }

/// Without the record, a synchronization only copies more.
bool put_refusal(BlockStore& store, ExtentId extent, const Refusal& refusal) {
  return store.get_records()
      .put_record(make_refusal_key(extent), encode_value(refusal))
      .has_value();
}

}  // namespace

Task<void> record_refusal(BlockStore& store, const Replica& replica, Version version) {
  version = std::max(version, find_refused_version(store, replica));
  if (!put_refusal(store, replica.extent, {replica.entry.epoch, version})) co_return;
  // A failed commit fails the disk, which the heartbeats report.
  std::ignore = co_await store.get_records().commit_records();
}

Version find_refused_version(const BlockStore& store, const Replica& replica) {
  const RecordStore::Records& records = store.get_records().list_records();
  const auto found = records.find(make_refusal_key(replica.extent));
  if (found == records.end()) return {};
  const Result<Refusal> refusal = decode_value<Refusal>(found->second);
  return refusal && refusal->epoch == replica.entry.epoch ? refusal->version : Version{};
}

void renew_refusal(BlockStore& store, const Replica& replica, Epoch epoch) {
  const Version version = find_refused_version(store, replica);
  if (version != Version{}) put_refusal(store, replica.extent, {epoch, version});
}

void erase_refusal(BlockStore& store, ExtentId extent) {
  store.get_records().erase_record(make_refusal_key(extent));
}

}  // namespace evac
