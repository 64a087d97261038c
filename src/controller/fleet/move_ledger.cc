#include "controller/fleet/move_ledger.h"

#include <algorithm>

#include "protocol/shard_messages.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

/// A report that arrives this much later than an event was sent after it.
constexpr Duration kReportDelay = 2 * kHeartbeatInterval;
/// The measured rate covers about this many copies.
constexpr double kMeasuredCopyCount = 1024;

}  // namespace

void MoveLedger::Account::clamp_commitment() {
  committed_bytes = std::clamp(committed_bytes, reported_bytes, reported_bytes + reserved_bytes);
}

double MoveLedger::Account::advance_clock() {
  const TimePoint previous_time = std::exchange(clock_time, get_now());
  if (incoming_count > 0) clock_seconds += to_seconds(clock_time - previous_time) / incoming_count;
  return clock_seconds;
}

MoveLedger::Reservation::Reservation(MoveLedger& ledger, DiskId source, DiskId target,
                                     uint64_t size_bytes)
    : ledger_(ledger),
      source_(source),
      target_(target),
      size_bytes_(size_bytes),
      start_seconds_(ledger.get_account(target).advance_clock()) {
  ledger_.reserve_space(target_, size_bytes_);
  ++ledger_.get_account(target_).incoming_count;
  ++ledger_.get_account(source_).outgoing_count;
  ledger_.peak_copy_count_ = std::max(ledger_.peak_copy_count_, ++ledger_.copy_count_);
  record_progress(0, 0);
}

MoveLedger::Reservation::~Reservation() {
  set_work(0, 0);
  if (--ledger_.copy_count_ == 0) ledger_.peak_copy_count_ = 0;
  --ledger_.get_account(source_).outgoing_count;
  Account& account = ledger_.get_account(target_);
  account.advance_clock();
  --account.incoming_count;
  if (is_complete_) return;
  account.reserved_bytes -= size_bytes_;
  account.committed_bytes -= std::min(account.committed_bytes, size_bytes_);
  account.clamp_commitment();
}

void MoveLedger::Reservation::complete_copy() {
  is_complete_ = true;
  ledger_.expirations_.push_back({get_now() + kReportDelay, target_, size_bytes_});
  const double seconds = ledger_.get_account(target_).advance_clock() - start_seconds_;
  constexpr double kDecay = 1 - 1 / kMeasuredCopyCount;
  ledger_.copied_bytes_ = kDecay * ledger_.copied_bytes_ + static_cast<double>(size_bytes_);
  ledger_.copy_seconds_ = kDecay * ledger_.copy_seconds_ + seconds;
}

void MoveLedger::Reservation::change_source(DiskId source) {
  const double source_work = source_work_;
  set_work(0, target_work_);
  --ledger_.get_account(std::exchange(source_, source)).outgoing_count;
  ++ledger_.get_account(source).outgoing_count;
  set_work(source_work, target_work_);
}

void MoveLedger::Reservation::record_progress(uint64_t copied_bytes, uint64_t read_back_bytes) {
  const auto get_remaining_share = [&](uint64_t done_bytes) {
    // Multiples of a power of two add up without rounding errors.
    constexpr uint64_t kStepCount = 64;
    const uint64_t done_count = done_bytes * kStepCount / std::max<uint64_t>(size_bytes_, 1);
    return static_cast<double>(kStepCount - std::min(done_count, kStepCount)) / kStepCount;
  };
  // A resumed copy reports only its own part, but reads everything back.
  const double uncopied_share = get_remaining_share(std::max(copied_bytes, read_back_bytes));
  set_work(uncopied_share, uncopied_share + get_remaining_share(read_back_bytes));
}

void MoveLedger::Reservation::set_work(double source_work, double target_work) {
  ledger_.get_account(source_).remaining_work +=
      source_work - std::exchange(source_work_, source_work);
  ledger_.get_account(target_).remaining_work +=
      target_work - std::exchange(target_work_, target_work);
}

void MoveLedger::add_disk(DiskId disk) {
  accounts_.resize(std::max<size_t>(accounts_.size(), std::to_underlying(disk) + 1));
}

void MoveLedger::record_report(DiskId disk, uint64_t used_bytes) {
  Account& account = get_account(disk);
  // A decrease is space that was freed. An increase may be the progress of a copy.
  account.committed_bytes -= account.reported_bytes - std::min(account.reported_bytes, used_bytes);
  account.reported_bytes = used_bytes;
  account.clamp_commitment();
}

void MoveLedger::reserve_space(DiskId disk, uint64_t size_bytes) {
  Account& account = get_account(disk);
  account.reserved_bytes += size_bytes;
  account.committed_bytes += size_bytes;
  account.budget_bytes -= std::min(account.budget_bytes, size_bytes);
}

void MoveLedger::reserve_until_reported(DiskId disk, uint64_t size_bytes) {
  reserve_space(disk, size_bytes);
  expirations_.push_back({get_now() + kReportDelay, disk, size_bytes});
}

void MoveLedger::expire_reservations() {
  for (; !expirations_.empty() && expirations_.front().time <= get_now();
       expirations_.pop_front()) {
    Account& account = get_account(expirations_.front().disk);
    account.reserved_bytes -= expirations_.front().size_bytes;
    account.clamp_commitment();
  }
}

}  // namespace evac
