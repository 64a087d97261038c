#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/file_descriptor.h"

/// Raw images in files, devices and pipes. All calls block. The path "-" is a standard stream.
namespace evac {

/// True for "-", and for another name of that stream, such as /dev/stdout.
bool is_standard_output(const std::string& path);

class ImageReader {
 public:
  struct Chunk {
    uint64_t offset = 0;
    /// Shorter than the buffer only at the end of the image.
    size_t length = 0;
  };

  static Result<std::shared_ptr<ImageReader>> open_image(const std::string& path);

  const std::string& get_name() const { return name_; }
  /// Absent for a pipe.
  std::optional<uint64_t> get_size() const { return size_bytes_; }
  /// Skips whole blocks of a hole, and fills `buffer`, whose size is a multiple of kBlockSize.
  Result<Chunk> read_chunk(std::span<std::byte> buffer);

 private:
  Result<void> skip_hole();

  FileDescriptor file_;
  std::string name_;
  std::optional<uint64_t> size_bytes_;
  /// Where the image starts in a file that was inherited as standard input.
  uint64_t start_position_ = 0;
  uint64_t offset_ = 0;
};

/// A regular file gets its name only in `finish_image`.
class ImageWriter {
 public:
  /// Refuses a device, or a file that is not empty, unless `may_overwrite`. `finish_image` also
  /// refuses a file that has appeared meanwhile.
  static Result<std::shared_ptr<ImageWriter>> create_image(const std::string& path,
                                                           bool may_overwrite);
  ImageWriter() = default;
  ImageWriter(const ImageWriter&) = delete;
  ~ImageWriter();

  /// Offsets ascend. What lies between two calls reads as zeros, and is a hole where possible.
  Result<void> write_data(uint64_t offset, std::span<const std::byte> data);
  /// Returns once the image is durable.
  Result<void> finish_image(uint64_t size_bytes);

 private:
  Result<void> write_bytes(std::span<const std::byte> bytes);
  Result<void> advance_offset(uint64_t offset);
  Result<void> rename_image() const;
  std::unexpected<Error> make_write_error() const;

  FileDescriptor file_;
  std::string name_;
  /// Empty unless the file is yet to be renamed to `name_`.
  std::string temporary_path_;
  bool may_overwrite_ = false;
  bool supports_holes_ = false;
  uint64_t offset_ = 0;
};

}  // namespace evac
