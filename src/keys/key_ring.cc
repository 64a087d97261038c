#include "keys/key_ring.h"

#include "base/log.h"
#include "keys/cipher.h"

namespace evac {
namespace {

using Keys = std::vector<ClusterKey>;

Uuid get_key_id(const ClusterKey& key) { return key.description.id; }

Uuid compute_checksum(const ClusterKey& key) {
  const KeyDescription& description = key.description;
  return compute_key_id(key.secret + encode_value(description.cluster_id) +
                        encode_value(description.generation) +
                        encode_value(description.creation_time));
}

bool is_intact(const ClusterKey& key) {
  return key.secret.size() == kClusterKeySize && compute_key_id(key.secret) == key.description.id &&
         (key.description.checksum == Uuid() || key.description.checksum == compute_checksum(key));
}

void add_holder(KeyDescription& key, const KeyRing::Holder& holder) {
  std::vector<std::string>& names = key.*holder.list;
  if (!key.is_replicated() && std::ranges::count(names, holder.name) == 0)
    names.push_back(holder.name);
}

void add_keys(Keys& ring, const Keys& keys) {
  for (const ClusterKey& key : keys) {
    const auto position = std::ranges::lower_bound(ring, get_key_id(key), {}, get_key_id);
    if (position == ring.end() || get_key_id(*position) != get_key_id(key)) {
      if (is_intact(key)) ring.insert(position, key)->description.checksum = compute_checksum(key);
      continue;
    }
    for (const auto list : {&KeyDescription::servers, &KeyDescription::controllers}) {
      for (const std::string& name : key.description.*list)
        add_holder(position->description, {list, name});
    }
  }
}

/// A damaged file is not replaced, because it can hold the last copy of a key.
Result<std::string> update_key_file(const std::string& content, const Keys& keys,
                                    const KeyRing::Holder& holder) {
  const Result<Keys> stored = content.empty() ? Keys() : decode_value<Keys>(content);
  if (!stored || !std::ranges::all_of(*stored, is_intact)) {
    return make_error(ErrorCode::corrupt,
                      "the file is damaged; rename it, and the other machines restore it");
  }
  Keys ring;
  add_keys(ring, *stored);
  add_keys(ring, keys);
  for (ClusterKey& key : ring) add_holder(key.description, holder);
  return ring.empty() ? content : encode_value(ring);
}

}  // namespace

Task<void> KeyRing::merge_keys(std::vector<ClusterKey> keys) {
  const Semaphore::Permit permit = co_await file_lock_.acquire();
  add_keys(keys_, keys);
  if (directory_ == nullptr || encode_value(keys_) == stored_encoding_) co_return;
  const Result<std::string> content = co_await directory_->update_file(
      kKeyFileName, [ring = keys_, holder = holder_](const std::string& stored) {
        return update_key_file(stored, ring, holder);
      });
  if (content) {
    add_keys(keys_, decode_value<Keys>(*content).value_or(Keys()));
    stored_encoding_ = encode_value(keys_);
  } else if (std::exchange(last_error_, content.error().message) != content.error().message) {
    log_message(LogLevel::error, "cannot store the cluster keys: cause={}", last_error_);
  }
}

Task<std::optional<Uuid>> KeyRing::create_key(Uuid cluster_id, uint64_t generation) {
  co_await merge_keys({});
  const auto is_sufficient = [&](const ClusterKey& key) {
    return key.description.cluster_id == cluster_id && key.description.generation >= generation;
  };
  std::optional<Uuid> id;
  {
    const Semaphore::Permit permit = co_await file_lock_.acquire();
    if (std::ranges::none_of(keys_, is_sufficient)) {
      const std::string secret = Runtime::get_current().draw_secret(kClusterKeySize);
      id = compute_key_id(secret);
      add_keys(keys_, {{{*id, cluster_id, generation, get_wall_time()}, secret}});
    }
  }
  co_await merge_keys({});
  co_return id;
}

KeyFileReport KeyRing::describe_file() const {
  KeyFileReport report{holder_.name};
  for (const ClusterKey& key : decode_value<Keys>(stored_encoding_).value_or(Keys())) {
    report.key_ids.push_back(get_key_id(key));
  }
  return report;
}

std::vector<ClusterKey> KeyRing::list_keys(std::span<const Uuid> cluster_ids) const {
  Keys keys = keys_;
  std::erase_if(keys, [&](const ClusterKey& key) {
    return std::ranges::count(cluster_ids, key.description.cluster_id) == 0;
  });
  return keys;
}

std::optional<ClusterKey> KeyRing::find_key(Uuid key_id) const {
  const auto found = std::ranges::find(keys_, key_id, get_key_id);
  return found != keys_.end() ? std::optional(*found) : std::nullopt;
}

std::optional<ClusterKey> KeyRing::find_current_key(Uuid cluster_id) const {
  Keys keys = list_keys({&cluster_id, 1});
  std::erase_if(keys, [](const ClusterKey& key) { return !key.description.is_replicated(); });
  if (keys.empty()) return std::nullopt;
  return std::ranges::max(keys, {}, [](const ClusterKey& key) {
    return std::pair(key.description.generation, -key.description.creation_time.time_since_epoch());
  });
}

}  // namespace evac
