#pragma once

#include <deque>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace evac {

/// The only record of the space and the copies that this controller has assigned to each disk.
///
/// Planned moves also draw on a budget, which the scheduler renews just before it offers space to
/// all waiting extents in the order of their urgency. Space that becomes free in between thus never
/// goes to a less urgent extent that happens to ask first.
class MoveLedger {
 public:
  /// The space and the disk time of one copy in progress.
  class Reservation {
   public:
    Reservation(MoveLedger& ledger, DiskId source, DiskId target, uint64_t size_bytes);
    Reservation(const Reservation&) = delete;
    ~Reservation();

    /// Records that the target holds the data.
    void complete_copy();
    void change_source(DiskId source);
    /// Records the bytes that the target has copied and read back so far.
    void record_progress(uint64_t copied_bytes, uint64_t read_back_bytes);
    /// Returns the share of the extent that the source has yet to read.
    double get_source_work() const { return source_work_; }
    DiskId get_source() const { return source_; }
    DiskId get_target() const { return target_; }

   private:
    void set_work(double source_work, double target_work);

    MoveLedger& ledger_;
    DiskId source_;
    DiskId target_;
    uint64_t size_bytes_;
    double start_seconds_;
    double source_work_ = 0;
    double target_work_ = 0;
    bool is_complete_ = false;
  };

  void add_disk(DiskId disk);
  void record_report(DiskId disk, uint64_t used_bytes);
  /// Counts `size_bytes` as used until a report of the disk can include them.
  void reserve_until_reported(DiskId disk, uint64_t size_bytes);
  /// Call it at least once in each heartbeat interval.
  void expire_reservations();
  void set_planned_budget(DiskId disk, uint64_t size_bytes) {
    get_account(disk).budget_bytes = size_bytes;
  }
  void set_last_wave(bool is_last_wave) { is_last_wave_ = is_last_wave; }

  /// True if all remaining moves can run at once. The slowest copy then decides when they end.
  bool is_last_wave() const { return is_last_wave_; }
  /// Returns the copies in progress, as a share of their peak since there was none.
  double get_peak_share() const {
    return peak_copy_count_ > 0 ? static_cast<double>(copy_count_) / peak_copy_count_ : 1;
  }
  /// Returns the bytes that the disk will hold once its copies have ended.
  uint64_t get_committed_bytes(DiskId disk) const { return get_account(disk).committed_bytes; }
  uint64_t get_planned_budget(DiskId disk) const { return get_account(disk).budget_bytes; }
  /// Returns the number of copies in progress to and from the disk.
  uint32_t get_copy_count(DiskId disk) const {
    return get_account(disk).incoming_count + get_account(disk).outgoing_count;
  }
  /// Returns the transfers that those copies still need from the disk, in extents. A target
  /// transfers each extent twice, because it reads it back.
  double get_remaining_work(DiskId disk) const { return get_account(disk).remaining_work; }
  /// Returns the rate at which the targets of recent copies received data; 0 before the first.
  double get_measured_rate() const { return copy_seconds_ > 0 ? copied_bytes_ / copy_seconds_ : 0; }

 private:
  struct Account {
    /// Reports include an unknown part of the reservations, so `committed_bytes` is an estimate
    /// between `reported_bytes` and their sum with `reserved_bytes`.
    void clamp_commitment();
    /// Returns the disk's time so far, each second divided by the copies that then shared it.
    double advance_clock();

    uint64_t budget_bytes = UINT64_MAX;
    uint64_t committed_bytes = 0;
    uint64_t reported_bytes = 0;
    uint64_t reserved_bytes = 0;
    uint32_t incoming_count = 0;
    uint32_t outgoing_count = 0;
    double remaining_work = 0;
    double clock_seconds = 0;
    TimePoint clock_time;
  };

  struct Expiration {
    TimePoint time;
    DiskId disk = DiskId::none;
    uint64_t size_bytes = 0;
  };

  Account& get_account(DiskId disk) { return accounts_[std::to_underlying(disk)]; }
  const Account& get_account(DiskId disk) const { return accounts_[std::to_underlying(disk)]; }
  void reserve_space(DiskId disk, uint64_t size_bytes);

  std::vector<Account> accounts_;
  std::deque<Expiration> expirations_;
  /// Exponentially decaying sums over the completed copies.
  double copied_bytes_ = 0;
  double copy_seconds_ = 0;
  uint32_t copy_count_ = 0;
  uint32_t peak_copy_count_ = 0;
  bool is_last_wave_ = false;
};

}  // namespace evac
