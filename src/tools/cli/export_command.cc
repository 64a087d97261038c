#include <fmt/format.h>

#include "client/volume_handle.h"
#include "protocol/client_messages.h"
#include "tools/cli/commands.h"
#include "tools/cli/image_file.h"
#include "tools/cli/snapshot_lookup.h"
#include "tools/cli/transfer_progress.h"

namespace evac {
namespace {

constexpr uint64_t kExportChunkSize = 2 * kMiB;
constexpr size_t kConcurrentExportChunks = 32;
/// Expires the snapshot of an export that was killed.
constexpr Duration kExportSnapshotLifetime = 7 * 24h;

struct ExportOptions {
  std::string name;
  std::string path;
  bool is_forced = false;
};

struct ExportedImage {
  uint64_t size_bytes = 0;
  uint64_t data_bytes = 0;
};

/// Reads the data of `volume` concurrently, and passes it to `writer` in order.
Task<Result<ExportedImage>> read_image(Volume& volume, std::shared_ptr<ImageWriter> writer,
                                       TransferProgress progress) {
  const ChangedRanges ranges = EVAC_CO_TRY(co_await list_changed_ranges(volume));
  const uint64_t total_bytes = count_data_bytes(ranges);
  ExportedImage image{volume.get_size()};
  auto range = ranges.begin();
  uint64_t next_offset = 0;
  uint64_t started_bytes = 0;
  uint64_t completed_bytes = 0;
  Result<void> status;
  Signal chunk_completed;
  const auto write_chunk = [&](uint64_t offset, Buffer data) -> Task<Result<void>> {
    ChangedRanges runs = split_by_zeros(data.get_span());
    std::erase_if(runs, std::mem_fn(&ChangedRange::is_zero));
    image.data_bytes += count_data_bytes(runs);
    co_return co_await EventLoop::get_current().run_blocking([=]() -> Result<void> {
      for (const ChangedRange& run : runs) {
        EVAC_TRY(writer->write_data(offset + run.offset,
                                    data.get_span().subspan(run.offset, run.length)));
      }
      return {};
    });
  };
  const auto copy_chunks = [&]() -> Task<void> {
    while (status && range != ranges.end()) {
      const uint64_t offset = std::max(next_offset, range->offset);
      const uint64_t range_end = range->offset + range->length;
      next_offset = std::min(range_end, (offset / kExportChunkSize + 1) * kExportChunkSize);
      if (next_offset == range_end) ++range;
      const uint64_t length = next_offset - offset;
      const uint64_t preceding_bytes = std::exchange(started_bytes, started_bytes + length);
      const Buffer data = Buffer::allocate(length);
      Result<void> result = co_await read_exactly(volume, offset, data.get_span());
      while (status && completed_bytes < preceding_bytes) co_await chunk_completed.wait();
      if (!status) break;
      if (result) result = co_await write_chunk(offset, data);
      status = std::move(result);
      completed_bytes += length;
      chunk_completed.notify_all();
      if (status) progress(completed_bytes, total_bytes);
    }
  };
  TaskScope workers;
  for (size_t index = 0; index < kConcurrentExportChunks; ++index) workers.spawn(copy_chunks());
  co_await workers.join();
  EVAC_CO_TRY(status);
  co_return image;
}

/// True if a session can write without a change that `check_unwritten` sees.
bool may_be_written(const VolumeRecord& volume) {
  const SessionState& sessions = volume.sessions;
  return volume.has_owner() ||
         (sessions.activation && sessions.activation->token == sessions.last_writer);
}

std::unexpected<Error> make_written_error(const VolumeRecord& volume) {
  return make_error(ErrorCode::conflict,
                    "volume '{}' was written during its export, so the image is inconsistent; {}",
                    volume.name,
                    volume.is_shared ? "stop its writers, and repeat the command"
                                     : "repeat the command, or export a snapshot");
}

Task<Result<void>> check_unwritten(VolumeClient& client, const VolumeRecord& before) {
  const OpenVolumeRequest request{before.name, true};
  const VolumeRecord after =
      EVAC_CO_TRY(co_await client.get_controllers().call(request, kVolumeChangeTimeout)).volume;
  if (after.id != before.id || after.has_owner() ||
      after.sessions.last_claim != before.sessions.last_claim ||
      after.sessions.last_writer_activation != before.sessions.last_writer_activation) {
    co_return make_written_error(before);
  }
  co_return {};
}

Task<Result<ExportedImage>> export_unowned_volume(VolumeClient& client,
                                                  const OpenVolumeRequest::Response& lookup,
                                                  std::shared_ptr<ImageWriter> writer) {
  const VolumeRecord& record = lookup.volume;
  const OpenOptions options{.is_read_only = true,
                            .volume_uuid = compute_volume_uuid(lookup.cluster.id, record)};
  const std::shared_ptr<Volume> volume =
      EVAC_CO_TRY(co_await client.open_volume(record.name, options));
  // The map records no write to a shared volume, but each one raises the version of its block.
  auto& handle = dynamic_cast<VolumeHandle&>(*volume);
  uint64_t digest = 0;
  if (record.is_shared) digest = EVAC_CO_TRY(co_await handle.compute_version_digest());
  const ExportedImage image = EVAC_CO_TRY(
      co_await read_image(*volume, writer, make_progress_printer("Exporting " + record.name)));
  if (!record.is_shared) {
    EVAC_CO_TRY(co_await check_unwritten(client, record));
  } else if (EVAC_CO_TRY(co_await handle.compute_version_digest()) != digest) {
    co_return make_written_error(record);
  }
  co_return image;
}

Result<ExportedImage> export_snapshot(ClusterSession& session, const FoundSnapshot& found,
                                      const std::shared_ptr<ImageWriter>& writer) {
  ExportedImage image;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    const std::shared_ptr<Volume> snapshot = EVAC_CO_TRY(co_await open_snapshot(client, found));
    image = EVAC_CO_TRY(co_await read_image(
        *snapshot, writer, make_progress_printer("Exporting " + found.get_path())));
    co_return {};
  }));
  return image;
}

/// The newest snapshot does not expire, and would lose that protection to the export's.
Result<std::optional<HoldSnapshotsRequest>> hold_newest_snapshot(ClusterSession& session,
                                                                 const std::string& name,
                                                                 const std::string& hold) {
  const VolumeRecord volume =
      EVAC_TRY(session.call_controller(ListSnapshotsRequest{name})).volumes.at(0);
  for (const SnapshotRecord& snapshot : std::views::reverse(volume.snapshots.records)) {
    if (get_snapshot_state(volume, snapshot) != SnapshotState::ready) continue;
    if (!snapshot.expiry_time) break;
    HoldSnapshotsRequest request{{{volume.id, snapshot.uuid}}, hold};
    EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
    return request;
  }
  return std::nullopt;
}

Result<ExportedImage> export_through_snapshot(ClusterSession& session, const VolumeRecord& volume,
                                              const std::shared_ptr<ImageWriter>& writer) {
  const Uuid id = get_random().draw_uuid();
  const SnapshotPath path{
      volume.name,
      make_timed_name(fmt::format("export-{:04x}", id.low & UINT16_MAX), get_wall_time())};
  const auto make_refusal = [&](const Error& cause) {
    return make_error(cause.code,
                      "volume '{}' is being written, and its snapshot has failed; stop its writer, "
                      "or export an existing snapshot: {}",
                      volume.name, cause.message);
  };
  auto hold = hold_newest_snapshot(session, volume.name, path.snapshot_name);
  if (!hold) return make_refusal(hold.error());
  const auto created = request_creation(
      session,
      {path.volume_name, path.snapshot_name, id, {.keep_duration = kExportSnapshotLifetime}});
  const Result<FoundSnapshot> found =
      created ? fetch_snapshot(session, path) : make_refusal(created.error());
  Result<ExportedImage> image =
      found ? export_snapshot(session, *found, writer) : std::unexpected(found.error());
  Result<EmptyResponse> cleanup;
  if (created || is_transient(created.error().code)) {
    cleanup =
        session.call_controller(DeleteSnapshotsRequest{{{volume.id, id}}}, kVolumeChangeTimeout);
  }
  // A snapshot that remains, as under a mirror's hold, expires by itself. A hold does not.
  if (*hold) {
    (*hold)->is_release = true;
    const auto release = session.call_controller(**hold, kVolumeChangeTimeout);
    if (!release) cleanup = release;
  }
  if (!cleanup) {
    print_diagnostic(
        "evac: warning: volume '{}' can still have a snapshot or a hold named {}: {}\n",
        volume.name, path.snapshot_name, cleanup.error().message);
  }
  return image;
}

Result<ExportedImage> export_image(ClusterSession& session, const std::string& name,
                                   const std::shared_ptr<ImageWriter>& writer) {
  if (name.contains('/')) {
    return export_snapshot(
        session, EVAC_TRY(fetch_snapshot(session, EVAC_TRY(parse_snapshot_argument(name)))),
        writer);
  }
  const auto lookup = EVAC_TRY(session.call_controller(OpenVolumeRequest{name, true}));
  EVAC_TRY(check_complete(lookup.volume));
  if (may_be_written(lookup.volume)) return export_through_snapshot(session, lookup.volume, writer);
  ExportedImage image;
  EVAC_TRY(session.run_client([&](VolumeClient& client) -> Task<Result<void>> {
    image = EVAC_CO_TRY(co_await export_unowned_volume(client, lookup, writer));
    co_return {};
  }));
  return image;
}

Result<void> export_volume(Invocation& invocation, ClusterSession& session,
                           const ExportOptions& options) {
  const bool uses_stdout = is_standard_output(options.path);
  if (uses_stdout && invocation.is_json)
    return invocation.make_usage_error("--json needs standard output, so FILE cannot be -");
  const std::shared_ptr<ImageWriter> writer =
      EVAC_TRY(ImageWriter::create_image(options.path, options.is_forced));
  const ExportedImage image = EVAC_TRY(export_image(session, options.name, writer));
  EVAC_TRY(writer->finish_image(image.size_bytes));
  if (uses_stdout) return {};
  print_result(
      invocation,
      {{"name", options.name},
       {"path", options.path},
       {"size_bytes", image.size_bytes},
       {"copied_bytes", image.data_bytes}},
      fmt::format("Exported {} of {}, with {} of data, to {}", options.name,
                  format_size(image.size_bytes), format_size(image.data_bytes), options.path));
  return {};
}

}  // namespace

void register_export_command(Command volume_group) {
  const auto options = std::make_shared<ExportOptions>();
  volume_group
      .add_command("export", "Copy a volume or snapshot into a raw image, keeping holes",
                   {"evac volume export scans scans.img",
                    "evac volume export scans/monday - | zstd >monday.img.zst"},
                   make_cluster_action(export_volume, options))
      .add_option({"NAME", "", "A volume, or VOLUME/SNAPSHOT", Presence::required}, options->name,
                  parse_text)
      .add_option({"FILE", "", "A file, a device, or - for standard output", Presence::required},
                  options->path, parse_text)
      .add_flag("--force", "Overwrite an existing file or a device", options->is_forced);
}

}  // namespace evac
