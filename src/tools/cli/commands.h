#pragma once

#include <array>

#include "tools/cli/command.h"

/// Each *_command.cc file defines one registrar.
namespace evac {

void register_cluster_commands(Command root);
void register_volume_commands(Command root);
void register_ownership_commands(Command volume_group);
void register_attach_commands(Command volume_group);
void register_trash_commands(Command volume_group);
void register_loss_command(Command volume_group);
void register_revert_commands(Command volume_group);
void register_snapshot_commands(Command root);
void register_policy_commands(Command snapshot_group);
void register_group_commands(Command root);
void register_backup_commands(Command root);
void register_mirror_commands(Command root);
void register_health_commands(Command root);
void register_disk_commands(Command root);
void register_flash_commands(Command root);
void register_status_commands(Command root);
void register_evacuation_commands(Command root);
void register_settings_commands(Command root);
void register_fsck_command(Command root);
void register_map_commands(Command root);
void register_bench_commands(Command root);
void register_sim_commands(Command root);
void register_certificates_commands(Command root);
void register_key_commands(Command root);
void register_maintenance_commands(Command root);
void register_fleet_commands(Command root);
void register_setup_command(Command root);
void register_audit_command(Command root);
void register_process_commands(Command root);
void register_statistics_command(Command volume_group);
void register_volume_extents_command(Command volume_group);
void register_reservation_commands(Command volume_group);
void register_volume_settings_commands(Command volume_group);
void register_import_command(Command volume_group);
void register_export_command(Command volume_group);
void register_upgrade_commands(Command root);
void register_run_command(Command root);

/// In the order of `evac --help`.
// clang-format off
inline constexpr std::array kCommandRegistrars = {
    register_cluster_commands,
    register_volume_commands,
    register_snapshot_commands,
    register_group_commands,
    register_backup_commands,
    register_mirror_commands,
    register_health_commands,
    register_disk_commands,
    register_flash_commands,
    register_maintenance_commands,
    register_status_commands,
    register_evacuation_commands,
    register_settings_commands,
    register_fsck_command,
    register_map_commands,
    register_bench_commands,
    register_sim_commands,
    register_certificates_commands,
    register_key_commands,
    register_fleet_commands,
    register_setup_command,
    register_upgrade_commands,
    register_run_command,
};
// clang-format on

}  // namespace evac
