#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace evac::nbd {

/// Assigns each export name to one thread, which makes all connections of a volume one writer.
/// Thread-safe. It must outlive its references.
class ThreadAssignment {
 public:
  /// Keeps a name on its thread for as long as it exists.
  class Reference {
   public:
    Reference(ThreadAssignment& assignment, std::string name);
    Reference(const Reference&) = delete;
    ~Reference();

    const std::string& get_name() const { return name_; }
    size_t get_thread_index() const { return thread_index_; }
    /// A persistent name stays on its thread without references. That thread has cached the volume
    /// and can open it again while the controllers are unavailable.
    void set_persistent(bool is_persistent);

   private:
    ThreadAssignment& assignment_;
    std::string name_;
    size_t thread_index_;
  };

  explicit ThreadAssignment(size_t thread_count) : loads_(thread_count) {}

  /// Erases the names of one thread that have no reference and are not `is_known`.
  void forget_names(size_t thread_index, const std::function<bool(const std::string&)>& is_known);

 private:
  struct Entry {
    size_t thread_index = 0;
    size_t reference_count = 0;
    bool is_persistent = false;
  };
  /// A new name goes to the thread with the lowest load.
  struct Load {
    size_t referenced_name_count = 0;
    size_t name_count = 0;

    auto operator<=>(const Load&) const = default;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::vector<Load> loads_;
};

}  // namespace evac::nbd
