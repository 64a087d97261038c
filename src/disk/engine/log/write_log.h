#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/ids.h"
#include "runtime/promise.h"

namespace evac {

struct WriteLogOptions {
  /// Hard disks get rings, which a server uses while it has no flash ring.
  bool uses_hard_disks = true;
  /// A hard disk's ring takes this fraction of its slots.
  uint32_t ring_slot_divisor = 128;

  /// The hard disks that alternate as hosts, and the length of one turn.
  size_t host_count = 2;
  Duration turn_time = 1s;
  /// Of a host whose own clients are overdue.
  Duration shortened_turn_time = 150ms;
  /// A host that has copies is replaced after `binding_lead_time`, or it would end a drain late.
  Duration host_replacement_interval = 15s;
  /// The disks get this long to bind to a new host before its first turn.
  Duration binding_lead_time = 4s;
  /// A disk unbinds after this time without a write.
  Duration idle_timeout = 1min;

  Duration destaging_interval = 2s;
  /// A disk logs no write if it has an older frame, and has released none in this time.
  Duration maximum_frame_age = 6s;
  /// Of one disk, which also gets at most a third of a ring. Further writes wait.
  size_t maximum_frame_count = 1024;

  /// A ring stalls if a request takes this long, or if a frame waits for `full_timeout`.
  Duration stall_timeout = 200ms;
  Duration full_timeout = 4s;
  /// A ring rests for ten times the length of its stall, and at most for this time.
  Duration stall_penalty = 30s;

  /// Returns how long an opening disk waits for the ring of `host`. While it returns nothing, that
  /// time starts again. Must be thread-safe.
  std::function<std::optional<Duration>(Uuid host)> get_ring_timeout = [](Uuid /*host*/) {
    return 5min;
  };
};

namespace store {

class LogRing;

/// Lets any thread reach a LogRing, and can outlive it.
struct RingHandle : std::enable_shared_from_this<RingHandle> {
  RingHandle(Uuid host_uuid, bool is_flash_device, bool is_encrypted_host, uint64_t size,
             LogRing& log_ring)
      : host(host_uuid),
        is_flash(is_flash_device),
        is_encrypted(is_encrypted_host),
        frame_count(size),
        ring(&log_ring) {}

  bool is_usable() const { return is_available && is_eligible; }
  /// Runs `function` on the ring's thread, in the order of the calls, unless the ring is closed.
  void post_function(std::move_only_function<void(LogRing&)> function);
  /// Likewise calls `method` with `arguments` and a promise, and returns the result.
  template <typename T, typename Method, typename... Arguments>
  Task<Result<T>> call_method(Method method, Arguments... arguments) {
    return Promise<T>::wait_for_result(
        [self = shared_from_this(), method,
         ... values = std::move(arguments)](Promise<T> promise) mutable {
          self->post_function([method, ... moved = std::move(values),
                               reply = std::move(promise)](LogRing& target) mutable {
            (target.*method)(std::move(moved)..., std::move(reply));
          });
        });
  }

  const Uuid host;
  const bool is_flash;
  const bool is_encrypted;
  const uint64_t frame_count;
  /// A disk can fetch its stream without waiting for the host.
  std::atomic<bool> is_scanned = false;
  std::atomic<bool> is_available = false;
  std::atomic<bool> is_eligible = true;
  /// The host has planned copies, which its turns delay. Changes of host would prolong an overload,
  /// whose catch-ups thus do not count.
  std::atomic<bool> is_copying = false;
  /// Its disks should destage now.
  std::atomic<bool> is_filling = false;
  /// Further frames wait for that.
  std::atomic<bool> is_full = false;
  Runtime& runtime = Runtime::get_current();
  /// Belongs to the thread of `runtime`. Null once the ring is closed.
  LogRing* ring;
};

using RingList = std::vector<std::shared_ptr<RingHandle>>;

}  // namespace store

/// The rings of one server, and the schedule by which its disks use them; see
/// docs/design/write-log.md. Thread-safe. It must outlive the stores.
class WriteLog {
 public:
  explicit WriteLog(WriteLogOptions options) : options_(std::move(options)) {}

  const WriteLogOptions& get_options() const { return options_; }
  /// Makes every disk destage and unbind. Later writes wait for that destaging, and are direct.
  void request_stop() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }
  /// The total shows whether a stop makes progress.
  void add_destaged_blocks(uint64_t block_count) { destaged_block_count_ += block_count; }
  uint64_t get_destaged_block_count() const { return destaged_block_count_; }
  /// False if every open disk is self-contained.
  bool has_bindings() const;
  /// Tells that the server has these disks. Each can be bound until it opens.
  void add_disks(const std::vector<Uuid>& disks);
  /// Fails unless every disk of the server is known to be self-contained.
  Result<void> check_disks_unbound() const;

  void add_ring(std::shared_ptr<store::RingHandle> ring);
  void remove_ring(const store::RingHandle& ring);
  std::shared_ptr<store::RingHandle> find_ring(Uuid host) const;
  size_t count_rings() const;
  /// Returns the rings to which a writing disk binds, in the order of preference for a frame.
  store::RingList select_rings(bool needs_encryption);
  /// True if no other hard disk takes turns with `host`.
  bool is_sole_host(const store::RingHandle& host) const;
  /// Ends the present turn if it is that of `host`, and has lasted `shortened_turn_time`.
  void shorten_turn(const store::RingHandle& host);

  /// Returns a random id, from which is_stream_needed can tell the disk.
  static uint64_t draw_stream_id(Uuid disk);
  /// Sets the streams that the journal of the open `disk` names or is about to name.
  void set_streams(Uuid disk, std::vector<uint64_t> streams);
  /// For a disk that closes. Its streams are needed until it opens again.
  void erase_streams(Uuid disk);
  bool is_stream_needed(uint64_t stream) const;
  /// True if an open disk has the stream.
  bool is_stream_used(uint64_t stream) const;
  /// Sets the hosts of the rings that `disk` waits for, or has opened without.
  void set_missing_hosts(Uuid disk, Uuid cluster_id, std::vector<Uuid> hosts);
  /// With `cluster_id`, only the disks that were formatted with that id count.
  bool is_host_missing(Uuid host, std::optional<Uuid> cluster_id = std::nullopt) const;

 private:
  struct MissingHosts {
    Uuid cluster_id;
    std::vector<Uuid> hosts;
  };

  void update_hosts();
  std::shared_ptr<store::RingHandle> take_next_host();

  const WriteLogOptions options_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint64_t> destaged_block_count_ = 0;
  mutable std::mutex mutex_;
  store::RingList rings_;
  /// The hard disks that take turns, and the one that replaces `hosts_[replaced_index_]` next.
  store::RingList hosts_;
  std::shared_ptr<store::RingHandle> incoming_host_;
  size_t replaced_index_ = 0;
  size_t next_ring_index_ = 0;
  TimePoint replacement_time_;
  /// What shortened turns have omitted.
  Duration skipped_time_{};
  std::map<Uuid, std::vector<uint64_t>> streams_;
  std::map<Uuid, MissingHosts> missing_hosts_;
  /// Whether each closed disk can be bound.
  std::map<Uuid, bool> closed_disks_;
  bool are_disks_known_ = false;
};

}  // namespace evac
