"""The RPC methods, and those that each identity of test_tls.py may call."""

import re

from harness.programs import REPOSITORY_ROOT

METHODS = {
    name: int(number)
    for name, number in re.findall(
        r"(\w+) = (\d+),", (REPOSITORY_ROOT / "src/protocol/method.h").read_text()
    )
}
VOLUME_METHODS = {
    "read_block", "write_block", "get_table", "open_volume", "claim_volume", "lookup_extents",
    "lookup_disks", "replace_replica", "report_latency", "list_volumes", "offer_entry",
    "await_read_start", "cancel_read", "release_volume", "raise_barrier",
    "report_sessions", "read_range", "write_range", "prefetch_blocks", "list_volume_usage",
    "resolve_block", "resolve_extent", "activate_session", "list_revoked_serials",
    "reserve_version", "write_shared_range", "lease_space", "watch_layers", "report_layer",
    "list_snapshots", "hold_snapshots", "share_limits",
}
WRITER_METHODS = {
    "write_block", "claim_volume", "replace_replica", "offer_entry", "release_volume",
    "raise_barrier", "write_range", "resolve_extent", "activate_session",
    "reserve_version", "write_shared_range", "lease_space", "watch_layers", "report_layer",
}
SHARD_METHODS = {
    "fetch_blocks", "pull_chunk", "retain_batches", "get_cluster", "register_disks", "heartbeat",
    "check_identity", "exchange_keys", "record_disk_key", "raise_fence",
    "prepare_block", "accept_block", "relay_table", "report_disk_checks", "record_salvage",
    "check_salvage",
    "repair_block", "get_log_state",
    "fetch_volume_records", "renew_incarnation",
}
SERVER_METHODS = {"watch_revocations", "report_process", "append_audit"}
CONTROLLER_METHODS = {
    "get_table", "synchronize", "list_extents", "read_inventory", "measure_volumes",
    "check_reservation", "open_recorded_disk", "resolve_extent",
    # The commands that give up the data of locked snapshots need these.
    "list_revoked_serials", "list_volumes", "list_trash", "list_lost_extents", "accept_loss",
    "reconcile_map", "list_disks", "change_disks", "accept_salvage",
}
MONITOR_METHODS = {
    "get_status", "list_disks", "list_events", "list_maintenance", "list_processes",
    "list_volume_statistics", "list_volume_usage", "list_revoked_serials",
}
SCORER_METHODS = MONITOR_METHODS | {"set_disk_risk"}
PROVISIONER_METHODS = {
    "create_volume", "grow_volume", "delete_volume", "list_volumes", "list_volume_usage",
    "list_revoked_serials", "create_snapshot", "list_snapshots",
}
PERMITTED_METHODS = {
    "acme": PROVISIONER_METHODS,
    "model": SCORER_METHODS,
    "prometheus": MONITOR_METHODS,
    "alice": VOLUME_METHODS,
    "backup": VOLUME_METHODS - WRITER_METHODS,
    "gateway-0": VOLUME_METHODS | SERVER_METHODS | {
        "begin_pull", "finish_pull", "report_mirror", "grow_volume",
    },
    "storage-0": SHARD_METHODS | SERVER_METHODS | {
        "get_table", "lookup_disks", "synchronize", "replace_replica",
        "offer_entry", "list_revoked_serials",
    },
    "controller-0": CONTROLLER_METHODS,
    "controller-1": CONTROLLER_METHODS,
    "operator": METHODS.keys() - SHARD_METHODS - SERVER_METHODS,
}
