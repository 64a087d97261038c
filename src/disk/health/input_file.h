#pragma once

#include <memory>
#include <string>

#include "base/result.h"

struct gzFile_s;  // NOLINT(readability-identifier-naming): declared by zlib.

namespace evac {

/// Reads a plain or gzip-compressed file or pipe sequentially.
class InputFile {
 public:
  static Result<InputFile> open_file(const std::string& path);

  /// Returns the next `size` bytes, or fewer at the end of the file. Fails on truncated gzip data.
  Result<std::string> read_bytes(size_t size);

 private:
  explicit InputFile(gzFile_s* file);

  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
};

}  // namespace evac
