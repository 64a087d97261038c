#pragma once

#include <map>

#include "config/state_directory.h"
#include "runtime/runtime.h"

namespace evac {

struct MemoryStateDirectory final : StateDirectory {
  Task<Result<std::string>> update_file(std::string name, Update update) override {
    co_await sleep_for(100us);
    std::string content = EVAC_CO_TRY(update(files[name]));
    if (is_read_only && content != files[name]) {
      co_return make_error(ErrorCode::io_error, "cannot write {}", name);
    }
    co_return files[name] = std::move(content);
  }

  std::map<std::string, std::string> files;
  bool is_read_only = false;
};

}  // namespace evac
