#include "keys/encrypted_map_store.h"

#include <map>

#include "keys/cipher.h"
#include "map/map_keys.h"
#include "runtime/signal.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

/// Takes the place of a record's version, and precedes the key id and the sealed record.
constexpr char kEncryptedMarker = '\xe1';
constexpr size_t kEncryptedHeaderSize = 1 + sizeof(Uuid);

/// Extent pages hold only numbers, and the launchers of etcd enforce the revocations.
bool needs_encryption(std::string_view key) {
  return !key.starts_with(kPagePrefix) && !key.starts_with(kRevocationPrefix) &&
         !key.starts_with(kRevokedSerialPrefix);
}

bool is_encrypted(const KeyValue& change) {
  return change.value && change.value->starts_with(kEncryptedMarker);
}

std::string make_encrypted_header(std::string_view secret) {
  const Uuid key_id = compute_key_id(secret);
  return kEncryptedMarker + std::string(to_text(std::as_bytes(std::span(&key_id, 1))));
}

class EncryptedMapStore final : public MapStore {
 public:
  EncryptedMapStore(std::unique_ptr<MapStore> store, const MapKeys& keys)
      : store_(std::move(store)) {
    for (const std::string& key : keys.others) secrets_[make_encrypted_header(key)] = key;
    if (!keys.current) return;
    current_header_ = make_encrypted_header(*keys.current);
    secrets_[current_header_] = *keys.current;
  }

  Task<Result<Revision>> commit(Transaction transaction) override {
    for (auto& [key, value] : transaction.changes) {
      if (current_header_.empty() || !value || !needs_encryption(key)) continue;
      value = current_header_ + seal_value(secrets_.at(current_header_), key, *value);
    }
    return store_->commit(std::move(transaction));
  }

  Task<Result<Revision>> get_revision() override { return store_->get_revision(); }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    std::optional<Error> error;
    Result<Revision> revision =
        co_await store_->load_snapshot([&](const KeyValue& change, Revision modified) {
          if (!is_encrypted(change)) return visitor(change, modified);
          const Result<KeyValue> decrypted = decrypt_change(change);
          if (decrypted) return visitor(*decrypted, modified);
          error = decrypted.error();
        });
    if (error) co_return std::unexpected(*error);
    co_return revision;
  }

  Task<Error> watch_changes(Revision revision, ChangeVisitor visitor) override {
    std::optional<Error> error;
    Signal failed;
    const auto decrypt_changes = [&](std::vector<KeyValue> changes, Revision committed) {
      for (KeyValue& change : changes) {
        if (!is_encrypted(change)) continue;
        Result<KeyValue> decrypted = decrypt_change(change);
        if (decrypted) {
          change = std::move(*decrypted);
        } else {
          error = decrypted.error();
        }
      }
      if (error) return failed.notify_all();
      visitor(changes, committed);
    };
    const auto wait_for_error = [&]() -> Task<Error> {
      while (!error) co_await failed.wait();
      co_return *error;
    };
    std::vector<Task<Error>> tasks;
    tasks.push_back(store_->watch_changes(revision, decrypt_changes));
    tasks.push_back(wait_for_error());
    co_return co_await wait_for_first(std::move(tasks));
  }

  Task<std::vector<StoreMember>> probe_members(Duration timeout) override {
    return store_->probe_members(timeout);
  }

 private:
  Result<KeyValue> decrypt_change(const KeyValue& change) const {
    const std::string_view value = change.value ? *change.value : std::string_view();
    const auto secret = secrets_.find(value.substr(0, kEncryptedHeaderSize));
    if (secret == secrets_.end()) {
      return make_error(ErrorCode::permission_denied,
                        "the map is encrypted with a key that the file {} in this controller's "
                        "credentials toward etcd lacks; install the present credentials, or append "
                        "that file of the former ones, and restart the controller",
                        kMapKeyFileName);
    }
    std::optional<std::string> plaintext =
        unseal_value(secret->second, change.key, value.substr(kEncryptedHeaderSize));
    if (plaintext) return KeyValue{change.key, std::move(plaintext)};
    return make_error(ErrorCode::corrupt, "the encrypted value of map key '{}' is damaged",
                      change.key);
  }

  std::unique_ptr<MapStore> store_;
  /// By the header of the values that they have encrypted.
  std::map<std::string, std::string, std::less<>> secrets_;
  /// Empty if new values are plaintext.
  std::string current_header_;
};

}  // namespace

std::unique_ptr<MapStore> create_encrypted_map_store(std::unique_ptr<MapStore> store,
                                                     const MapKeys& keys) {
  return std::make_unique<EncryptedMapStore>(std::move(store), keys);
}

}  // namespace evac
