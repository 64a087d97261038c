#pragma once

#include <cstdint>

namespace evac {

/// RPC methods. The numeric values are part of the wire format.
enum class Method : uint16_t {
  // Served by storage shards.
  read_block = 1,
  write_block = 2,
  get_table = 3,
  fetch_blocks = 4,
  synchronize = 5,
  check_extent = 6,
  list_extents = 7,
  add_disk = 8,
  inject_faults = 9,
  probe_shard = 10,
  offer_entry = 11,
  read_range = 12,
  write_range = 13,
  prefetch_blocks = 14,
  pull_chunk = 75,
  retain_batches = 76,
  await_read_start = 77,
  cancel_read = 78,
  repair_block = 20,
  read_inventory = 30,
  erase_disk = 50,
  check_metadata = 40,
  accept_salvage = 41,
  accept_block_loss = 85,
  discover_devices = 60,
  measure_volumes = 65,
  check_reservation = 66,

  // Served by controllers, for storage shards.
  get_cluster = 100,
  register_disks = 101,
  heartbeat = 102,
  check_identity = 150,
  exchange_keys = 151,
  record_disk_key = 152,
  raise_fence = 140,
  watch_revocations = 160,
  report_process = 170,
  append_audit = 171,

  // Served by controllers, for clients.
  open_volume = 200,
  attach_volume = 201,
  lookup_extents = 202,
  lookup_disks = 203,
  replace_replica = 204,
  report_latency = 205,
  list_volumes = 206,
  release_volume = 220,
  mark_settled = 221,
  report_sessions = 222,

  // Served by controllers, for operators.
  create_volume = 300,
  grow_volume = 301,
  delete_volume = 302,
  list_disks = 303,
  change_disks = 304,
  set_disk_risk = 305,
  update_settings = 306,
  get_status = 307,
  list_events = 308,
  plan_evacuation = 309,
  backup_map = 310,
  show_volume = 320,
  fence_volume = 321,
  unfence_volume = 322,
  restore_map = 330,
  reconcile_map = 331,
  list_keys = 350,
  rotate_key = 351,
  list_trash = 390,
  restore_volume = 391,
  purge_volume = 392,
  rename_volume = 393,
  list_lost_extents = 380,
  accept_loss = 381,
  revoke_certificates = 360,
  list_certificates = 361,
  start_maintenance = 370,
  end_maintenance = 371,
  list_maintenance = 372,
  list_audit = 400,
  list_processes = 401,
  forget_process = 402,
  list_volume_statistics = 403,
  list_volume_usage = 410,
  reserve_volume = 411,
  finish_upgrade = 580,
};

struct EmptyResponse {};

}  // namespace evac
