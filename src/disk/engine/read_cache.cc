#include "disk/engine/read_cache.h"

namespace evac::store {
namespace {

/// The blocks that were read only once keep at least this fraction of the cache.
constexpr size_t kProbationaryDivisor = 5;

}  // namespace

const Block* ReadCache::find_block(BlockKey key) {
  const auto found = elements_.find(key);
  if (found == elements_.end()) return nullptr;
  Element& element = found->second;
  record_hit(element);
  const bool is_current = element.entry == index_.get_entry(key) && !index_.is_corrupt(key) &&
                          element.join == index_.get_join(key.extent);
  return is_current ? &element.block : nullptr;
}

void ReadCache::record_hit(Element& element) {
  element.unlink();
  protected_.push_back(element);
  if (!std::exchange(element.is_protected, true)) ++protected_count_;
  if (protected_count_ <= capacity_ - divide_rounding_up(capacity_, kProbationaryDivisor)) return;
  Element& demoted = protected_.front();
  demoted.unlink();
  demoted.is_protected = false;
  --protected_count_;
  probationary_.push_back(demoted);
}

void ReadCache::insert_block(BlockKey key, IndexEntry entry, const Block& block) {
  if (capacity_ == 0 || entry != index_.get_entry(key)) return;
  const auto [position, is_new] = elements_.try_emplace(key);
  Element& element = position->second;
  element.key = key;
  element.entry = entry;
  element.join = index_.get_join(key.extent);
  element.block = block;
  if (is_new) probationary_.push_back(element);
  if (elements_.size() > capacity_) elements_.erase(BlockKey(probationary_.front().key));
}

void ReadCache::update_block(BlockKey key, IndexEntry entry, const Block& block) {
  const auto found = elements_.find(key);
  if (found == elements_.end()) return;
  Element& element = found->second;
  element.entry = entry;
  element.join = index_.get_join(key.extent);
  element.block = block;
  // A view would keep the client's whole request in memory.
  element.block.data = Buffer::copy_from(block.data.get_span());
}

}  // namespace evac::store
