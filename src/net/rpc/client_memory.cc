#include "net/rpc/client_memory.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace evac {
namespace {

/// Covers the header of an unsent frame, and its node in a FrameQueue.
constexpr size_t kUnsentFrameBytes = 256;

size_t compute_frame_charge(const Encoder& message) {
  size_t charge = kUnsentFrameBytes + message.body.size() + message.tagged_fields.size();
  // A slice keeps its whole block allocated.
  for (const Buffer& buffer : message.payload)
    charge += std::max<size_t>(buffer.size(), kBlockSize);
  return charge;
}

}  // namespace

ClientMemory::Account::Account(ClientMemory& memory, FrameQueue& output)
    : memory_(memory), output_(output) {
  memory_.accounts_.push_back(*this);
  set_input_size(0);
}

void ClientMemory::Account::set_input_size(size_t size) {
  input_size_ = size;
  update_charge();
  memory_.enforce_limit();
}

void ClientMemory::Account::add_frame(OutgoingFrame&& frame) {
  if (!is_linked()) return;
  const size_t charge = compute_frame_charge(frame.message);
  const size_t former_bytes = output_.get_queued_bytes();
  output_.add_frame(std::move(frame));
  appended_bytes_ += output_.get_queued_bytes() - former_bytes;
  unsent_frames_.push_back({appended_bytes_, charge});
  output_charge_ += charge;
  update_charge();
  memory_.enforce_limit();
}

Task<void> ClientMemory::Account::wait_for_eviction() {
  while (is_linked()) co_await evicted_.wait();
}

void ClientMemory::Account::update_charge() {
  if (!is_linked()) return;
  while (!unsent_frames_.empty() &&
         unsent_frames_.front().end_offset + output_.get_queued_bytes() <= appended_bytes_) {
    output_charge_ -= unsent_frames_.front().charge;
    unsent_frames_.pop_front();
  }
  memory_.account_bytes_ -= charge_;
  charge_ = kConnectionBytes + input_size_ + output_charge_;
  memory_.account_bytes_ += charge_;
}

void ClientMemory::Account::release_charge() {
  memory_.account_bytes_ -= std::exchange(charge_, 0);
  unlink();
}

bool ClientMemory::try_charge_request(size_t size) {
  if (request_bytes_ + kRequestBytes + size > get_limit_() / 2) return false;
  request_bytes_ += kRequestBytes + size;
  enforce_limit();
  return true;
}

void ClientMemory::enforce_limit() {
  const size_t limit = get_limit_();
  if (account_bytes_ + request_bytes_ <= limit) return;
  std::multimap<size_t, Account*, std::greater<>> accounts;
  for (Account& account : std::views::reverse(accounts_)) {
    account.update_charge();
    accounts.emplace(account.charge_, &account);
  }
  for (const auto& [charge, account] : accounts) {
    // The margin makes this scan of all accounts rare.
    if (account_bytes_ + request_bytes_ <= limit - limit / 8) break;
    account->release_charge();
    account->evicted_.notify_all();
  }
}

}  // namespace evac
