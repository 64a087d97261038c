#include "disk/health/input_file.h"

#include <zlib.h>

#include <cerrno>

namespace evac {

InputFile::InputFile(gzFile_s* file) : file_(file, gzclose) {}

Result<InputFile> InputFile::open_file(const std::string& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) return make_system_error(ErrorCode::not_found, "open", errno);
  return InputFile(file);
}

Result<std::string> InputFile::read_bytes(size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(gzfread(bytes.data(), 1, size, file_.get()));
  int error_code = Z_OK;
  const char* message = gzerror(file_.get(), &error_code);
  if (error_code != Z_OK) return make_error(ErrorCode::io_error, "read {}", message);
  return bytes;
}

}  // namespace evac
