#include "base/result.h"

#include <cstdlib>
#include <system_error>

#include "base/log.h"

namespace evac {

std::unexpected<Error> make_system_error(ErrorCode code, std::string_view operation,
                                         int error_number) {
  return make_error(code, "{}: {}", operation, std::generic_category().message(error_number));
}

void abort_on_failed_check(const char* condition, std::source_location location) {
  write_final_text(
      fmt::format("{}:{}: check failed: {}\n", location.file_name(), location.line(), condition));
  std::abort();
}

}  // namespace evac
