#pragma once

#include <deque>
#include <functional>

#include "net/rpc/frame_queue.h"
#include "runtime/signal.h"

namespace evac {

/// Bounds the memory that all connections of one certificate name take in one RpcServer. It has no
/// effect below half of the limit. See journal/rpc-memory-of-a-certificate.md.
class ClientMemory {
 public:
  /// The charges for the fixed state of each. kConnectionBytes thus bounds the connection count.
  static constexpr size_t kConnectionBytes = 32 * kKiB;
  static constexpr size_t kRequestBytes = 4 * kKiB;

  /// Charges the buffers of one connection until its destruction or eviction.
  class Account : public ListHook {
   public:
    /// Both arguments must outlive the account.
    Account(ClientMemory& memory, FrameQueue& output);
    Account(const Account&) = delete;
    ~Account() { release_charge(); }

    /// `size` is that of the frame that is being received, or 0.
    void set_input_size(size_t size);
    /// Adds `frame` to the output, and charges it until it has been sent.
    void add_frame(OutgoingFrame&& frame);
    /// Returns when the connection must close, because its name has exceeded the limit.
    Task<void> wait_for_eviction();

   private:
    friend class ClientMemory;

    struct UnsentFrame {
      /// The value of `appended_bytes_` after the frame.
      uint64_t end_offset = 0;
      size_t charge = 0;
    };

    void update_charge();
    void release_charge();

    ClientMemory& memory_;
    FrameQueue& output_;
    std::deque<UnsentFrame> unsent_frames_;
    uint64_t appended_bytes_ = 0;
    size_t output_charge_ = 0;
    size_t input_size_ = 0;
    /// Can include frames that were sent after the last `update_charge`.
    size_t charge_ = 0;
    Signal evicted_;
  };

  explicit ClientMemory(std::function<size_t()> get_limit) : get_limit_(std::move(get_limit)) {}
  ClientMemory(const ClientMemory&) = delete;

  /// False if the requests in progress would exceed half of the limit. Closing their connections
  /// would not free them.
  bool try_charge_request(size_t size);
  void release_request(size_t size) { request_bytes_ -= kRequestBytes + size; }

 private:
  /// Above the limit, evicts the accounts with the highest charges, and the newest of equal ones.
  void enforce_limit();

  std::function<size_t()> get_limit_;
  /// Oldest first, without the evicted ones.
  IntrusiveList<Account> accounts_;
  size_t account_bytes_ = 0;
  size_t request_bytes_ = 0;
};

}  // namespace evac
