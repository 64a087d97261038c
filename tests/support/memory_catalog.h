#pragma once

#include "nbd/export_catalog.h"
#include "support/memory_volume.h"

namespace evac::nbd {

/// Exports the volumes "a" (ordinary) and "b" (shared) of four blocks each.
class MemoryCatalog final : public ExportCatalog {
 public:
  static constexpr uint64_t kVolumeSize = 4 * kBlockSize;

  Task<Result<std::vector<std::string>>> list_names() override {
    co_return std::vector<std::string>{"a", "b"};
  }

  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name,
                                                    OpenOptions /*options*/) override {
    if (name == "a") co_return ordinary_;
    if (name == "b") co_return shared_;
    co_return make_error(ErrorCode::not_found, "no volume {}", name);
  }

 private:
  std::shared_ptr<Volume> ordinary_ = std::make_shared<MemoryVolume>(kVolumeSize);
  std::shared_ptr<Volume> shared_ = std::make_shared<MemoryVolume>(kVolumeSize, true);
};

}  // namespace evac::nbd
