#include <fmt/format.h>

#include "map/names.h"
#include "tools/cli/commands.h"
#include "tools/cli/image_file.h"
#include "tools/cli/output.h"
#include "tools/cli/shell_quoting.h"
#include "tools/cli/transfer_progress.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

constexpr size_t kImportChunkSize = 2 * kMiB;
constexpr size_t kConcurrentImportChunks = 32;
constexpr std::string_view kImportCommand = "evac volume import ";

struct ImportOptions {
  std::string path;
  CreateVolumeRequest request;
  std::optional<uint64_t> size_bytes;
  bool is_raw = false;
};

/// Returns the command that repeats an import with `options`.
std::string format_import_command(const ImportOptions& options) {
  const CreateVolumeRequest& request = options.request;
  std::string command =
      fmt::format("{}{} {}", kImportCommand, quote_for_shell(options.path), request.name);
  if (options.size_bytes) command += fmt::format(" --size {}", *options.size_bytes);
  if (request.is_shared) command += " --shared";
  if (request.is_reserved) command += " --reserve";
  if (request.disk_class) command += fmt::format(" --class {}", get_kind_name(*request.disk_class));
  if (options.is_raw) command += " --raw";
  return command;
}

/// A guest could not boot from the container of an image.
Result<void> check_raw_format(std::string_view name, std::span<const std::byte> start) {
  constexpr std::array<std::array<std::string_view, 3>, 7> kFormats = {{
      {"QFI\xfb", "qcow2", "qemu-img convert -O raw"},
      {"KDMV", "VMDK", "qemu-img convert -O raw"},
      {"vhdxfile", "VHDX", "qemu-img convert -O raw"},
      {"rbd image v2\n", "rbd export format 2", "rbd export --export-format 1"},
      {"\x1f\x8b\x08", "gzip", "zcat"},
      {"\xfd\x37zXZ", "xz", "xzcat"},
      {"\x28\xb5\x2f\xfd", "zstd", "zstdcat"},
  }};
  for (const auto& [magic, format, program] : kFormats) {
    if (!to_text(start).starts_with(magic)) continue;
    return make_error(
        ErrorCode::invalid_argument,
        "{} has the format {}; get a raw image with `{}`, or add --raw to copy these bytes", name,
        format, program);
  }
  return {};
}

/// Reads an image in order, and writes its blocks of data concurrently to a new, partial volume.
class ImageImporter {
 public:
  /// Precondition: `reader` or `options` has a size.
  ImageImporter(VolumeClient& client, const ImportOptions& options,
                std::shared_ptr<ImageReader> reader)
      : client_(client),
        options_(options),
        reader_(std::move(reader)),
        image_size_(reader_->get_size() ? *reader_->get_size() : options.size_bytes.value()),
        progress_(make_progress_printer("Importing " + options.request.name)) {}

  Task<Result<VolumeRecord>> import_image() {
    for (bool is_last = false; !is_last;) {
      Chunk chunk = EVAC_CO_TRY(co_await read_chunk());
      is_last = chunk.is_last;
      if (is_last) EVAC_CO_TRY(check_image_end());
      if (!target_) target_ = EVAC_CO_TRY(co_await create_target());
      if (!is_all_zeros(chunk.data.get_span())) {
        ++writing_count_;
        writes_.spawn(write_chunk(std::move(chunk)));
      }
      const size_t limit = is_last ? 0 : kConcurrentImportChunks - 1;
      while (status_ && writing_count_ > limit) co_await write_ended_.wait();
      EVAC_CO_TRY(status_);
      progress_(offset_ - std::min<uint64_t>(writing_count_ * kImportChunkSize, offset_),
                image_size_);
    }
    EVAC_CO_TRY(co_await finish_transfer(client_, *target_));
    target_->record.transfer.reset();
    co_return target_->record;
  }

  uint64_t get_data_bytes() const { return data_bytes_; }

 private:
  struct Chunk {
    uint64_t offset = 0;
    Buffer data;
    bool is_last = false;
  };

  uint64_t round_up_size(uint64_t size_bytes) const {
    const uint64_t unit = options_.request.is_shared ? kBlockSize : 512;
    return divide_rounding_up(size_bytes, unit) * unit;
  }

  Task<Result<Chunk>> read_chunk() {
    const Buffer buffer = Buffer::allocate(kImportChunkSize);
    const auto [offset, length] = EVAC_CO_TRY(co_await EventLoop::get_current().run_blocking(
        [reader = reader_, buffer] { return reader->read_chunk(buffer.get_span()); }));
    offset_ = offset + length;
    if (offset == 0 && !options_.is_raw)
      EVAC_CO_TRY(check_raw_format(reader_->get_name(), buffer.get_span().first(length)));
    EVAC_CO_TRY(check_image_fits(reader_->get_size().value_or(offset_)));
    const Buffer data = buffer.slice(0, round_up_size(length));
    std::ranges::fill(data.get_span().subspan(length), std::byte{0});
    co_return Chunk{offset, data, length < buffer.size()};
  }

  Result<void> check_image_fits(uint64_t size_bytes) const {
    if (size_bytes <= options_.size_bytes.value_or(size_bytes)) return {};
    return make_error(ErrorCode::invalid_argument, "{} has more than --size {}",
                      reader_->get_name(), format_exact_size(*options_.size_bytes));
  }

  Result<void> check_image_end() const {
    if (offset_ == 0)
      return make_error(ErrorCode::invalid_argument, "{} is empty", reader_->get_name());
    if (offset_ == image_size_) return {};
    return make_error(ErrorCode::invalid_argument, "{} ended after {} of {} bytes",
                      reader_->get_name(), offset_, image_size_);
  }

  Task<Result<TransferTarget>> create_target() {
    CreateVolumeRequest request = options_.request;
    request.size_bytes = round_up_size(options_.size_bytes.value_or(image_size_));
    // Only the creation sees a volume that a killed import is still creating.
    auto target = co_await begin_creating_transfer(client_, request, make_transfer());
    if (target || target.error().code != ErrorCode::already_exists) co_return target;
    EVAC_CO_TRY(co_await purge_interrupted_import());
    co_return co_await begin_creating_transfer(client_, request, make_transfer());
  }

  VolumeTransfer make_transfer() const {
    // No earlier transfer has this source, so none of its data is reused.
    return {.source = get_random().draw_uuid(), .command = format_import_command(options_)};
  }

  /// The size of the earlier image can differ, and a volume cannot shrink.
  Task<Result<void>> purge_interrupted_import() {
    const OpenVolumeRequest lookup{options_.request.name, true};
    const auto existing = co_await client_.get_controllers().call(lookup);
    if (!existing && existing.error().code == ErrorCode::not_found) co_return {};
    const VolumeRecord volume = EVAC_CO_TRY(existing).volume;
    if (!volume.transfer || !volume.transfer->command.starts_with(kImportCommand)) {
      co_return make_error(ErrorCode::already_exists, "volume '{}' already exists", volume.name);
    }
    // An import that is still running can no longer complete the volume.
    const TransferTarget fenced =
        EVAC_CO_TRY(co_await begin_transfer(client_, volume, make_transfer()));
    co_await fenced.volume->close();
    const DeleteVolumeRequest request{volume.id, true, true, make_reference(volume)};
    EVAC_CO_TRY(co_await client_.get_controllers().call(request, kVolumeChangeTimeout));
    co_return {};
  }

  Task<void> write_chunk(Chunk chunk) {
    ChangedRanges runs = split_by_zeros(chunk.data.get_span());
    std::erase_if(runs, std::mem_fn(&ChangedRange::is_zero));
    data_bytes_ += count_data_bytes(runs);
    const Result<void> result =
        co_await run_concurrently(runs.size(), runs.size(), [&](size_t index) {
          const ChangedRange& run = runs[index];
          return target_->volume->write(chunk.offset + run.offset,
                                        chunk.data.slice(run.offset, run.length));
        });
    if (status_) status_ = result;
    --writing_count_;
    write_ended_.notify_all();
  }

  VolumeClient& client_;
  const ImportOptions& options_;
  std::shared_ptr<ImageReader> reader_;
  uint64_t image_size_;
  TransferProgress progress_;
  std::optional<TransferTarget> target_;
  /// The end of what has been read.
  uint64_t offset_ = 0;
  uint64_t data_bytes_ = 0;
  size_t writing_count_ = 0;
  Signal write_ended_;
  Result<void> status_;
  TaskScope writes_;
};

Result<void> import_volume(Invocation& invocation, ClusterSession& session,
                           const ImportOptions& options) {
  EVAC_TRY(validate_name("volume", options.request.name, kMaximumVolumeNameLength));
  const std::shared_ptr<ImageReader> reader = EVAC_TRY(ImageReader::open_image(options.path));
  if (!reader->get_size() && !options.size_bytes) {
    return invocation.make_usage_error(
        fmt::format("{} has no known size, so --size must give the length of the image; nothing "
                    "else shows that its producer has died",
                    reader->get_name()));
  }
  VolumeRecord volume;
  uint64_t data_bytes = 0;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    ImageImporter importer(client, options, reader);
    volume = EVAC_CO_TRY(co_await importer.import_image());
    data_bytes = importer.get_data_bytes();
    co_return {};
  }));
  Json document = convert_to_json(volume);
  document["copied_bytes"] = data_bytes;
  print_result(invocation, document,
               fmt::format("Imported volume {} of {}, with {} of data", volume.name,
                           format_size(volume.size_bytes), format_size(data_bytes)));
  return {};
}

}  // namespace

void register_import_command(Command volume_group) {
  const auto options = std::make_shared<ImportOptions>();
  CreateVolumeRequest& request = options->request;
  volume_group
      .add_command("import", "Copy a raw image into a new volume, keeping holes",
                   {"evac volume import scans.img scans",
                    "rbd export pool/scans - | evac volume import - scans --size 4TiB"},
                   make_cluster_action(import_volume, options))
      .add_option({"FILE", "", "A file, a device, or - for standard input", Presence::required},
                  options->path, parse_text)
      .add_option({"NAME", "", "Name of the new volume", Presence::required}, request.name,
                  parse_text)
      .add_option({"--size", "SIZE",
                   "Size of the volume (default: that of the image). A pipe needs it, and must "
                   "deliver exactly this much"},
                  options->size_bytes, parse_size)
      .add_flag("--shared", "As in `evac volume create`", request.is_shared)
      .add_flag("--reserve", "As in `evac volume create`", request.is_reserved)
      .add_option({"--class", "hdd|ssd", "As in `evac volume create`"}, request.disk_class,
                  parse_disk_kind)
      .add_flag("--raw", "Copy the bytes even if they start like qcow2, gzip or another container",
                options->is_raw);
}

}  // namespace evac
