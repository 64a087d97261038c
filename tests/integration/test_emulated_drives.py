"""A storage server in an emulated machine, with drives that loop devices cannot imitate."""

import shutil
import socket

from guest import boot_guest
from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT, run_evac
from installed_fleet import create_blank_file
from volume_data import assert_contents, assert_three_copies, create_filled_volume

MODPROBE = f"modprobe -d {REPOSITORY_ROOT}/build-guest/kernel"


def start_guest_server(cluster, guest, monitor_path, port):
    with socket.socket(socket.AF_UNIX) as monitor:
        monitor.connect(str(monitor_path))
        monitor.sendall(f"hostfwd_add tcp:127.0.0.1:{port}-127.0.0.15:{port}\n".encode())
        guest.run(f"{MODPROBE} -a crct10dif_generic crc64_rocksoft_generic sd_mod nvme")
    controllers = [cluster.get_process(name)["address"]
                   for name in cluster.list_process_names("controller")]
    guest.write_file("/run/storage/config.toml", f"""role = "storage"
        name = "guest"
        rack = "rack-9"
        listen = "127.0.0.15:{port}"
        advertise = "127.0.0.1:{port}"
        threads = 1
        trusted_network = true
        controllers = {controllers}""")
    guest.run("mount -t tmpfs tmpfs /dev/shm; (evac run /run/storage/config.toml >/run/log 2>&1 &)")


def test_zoned_drive_is_refused_and_replugged_drive_returns(start_cluster, tmp_path):
    # A drain keeps a volume in its class, which must be that of the NVMe drive.
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3, disk_model="ssd")
    contents = create_filled_volume(cluster, "volume", 2 * MIB)
    port = cluster.base_port + 400
    # With a cluster directory, `disk add` knows only the local processes.
    client_config = shutil.copy(cluster.directory / "client.toml", tmp_path)

    def add_disk(path):
        return run_evac("disk", "add", "--cluster", client_config, "--server", "guest",
                        "--path", path, "--address", f"127.0.0.1:{port}", expected_status=None)

    def wait_for_nvme_disk(guest):
        path = guest.run("until ls /dev/nvme*n* 2>/dev/null; do sleep 0.2; done")
        return wait_until(lambda: add_disk(path).stdout.strip(), f"a disk at {path}", interval=1)

    image = create_blank_file(tmp_path / "nvme.img")
    with boot_guest(tmp_path / "guest", "-monitor", f"unix:{tmp_path}/monitor,server,nowait",
                    "-drive", f"file={image},if=none,id=image,format=raw",
                    "-device", "nvme,drive=image,serial=NV0") as guest:
        start_guest_server(cluster, guest, tmp_path / "monitor", port)
        disk_id = wait_for_nvme_disk(guest)
        # A slow guest can also complete an addition whose command has lost its connection.
        assert wait_for_nvme_disk(guest) == disk_id
        guest.run(f"{MODPROBE} scsi_debug zbc=managed dev_size_mb=128 zone_size_mb=4 "
                  "zone_nr_conv=2 sector_size=4096 delay=0")
        guest.run("until test -b /dev/sda; do sleep 0.2; done")
        assert "host-managed zones" in add_disk("/dev/sda").stderr

        cluster.run("disk", "drain", "--server", "storage-0", "--wait")
        cluster.run("disk", "undrain", "--server", "storage-0")
        guest.run("echo 1 >/sys/class/nvme/nvme0/device/remove")
        cluster.wait_for_disk_state(disk_id, "failed")
        guest.run("echo 1 >/sys/bus/pci/rescan")
        assert wait_for_nvme_disk(guest) == disk_id
        cluster.wait_for_disk_state(disk_id, "active")
        assert_three_copies(cluster)
        assert_contents(cluster.connect("volume"), contents)
