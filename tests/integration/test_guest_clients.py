"""qemu-system and Debian's nbd-client against a TLS gateway, with a real kernel above them."""

from guest import boot_guest
from harness.polling import wait_until

WRITER = """
until [ -e /run/stop ]; do
  echo row | dd of=/mnt/rows oflag=append,sync conv=notrunc status=none || touch /run/failed
done; touch /run/done
"""


def test_qemu_reconnects_and_nbd_client_negotiates_tls(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, servers=3, racks=3, gateways=1)
    cluster.create_volume("scans", "16MiB")
    cluster.run("certificates", "issue", "client", "radiology", "--volume", "scans")
    credentials = cluster.directory / "certificates/radiology"
    drive = cluster.run("volume", "uri", "scans", "--program", "qemu-system").stdout.splitlines()
    with boot_guest(tmp_path / "guest", *drive) as guest:
        def count_rows():
            return int(guest.run("wc -l </mnt/rows"))

        def wait_for_rows():
            expected_count = count_rows() + 3
            wait_until(lambda: count_rows() >= expected_count, f"{expected_count} rows")

        guest.run("mkfs.ext4 -q /dev/vda && mount /dev/vda /mnt && touch /mnt/rows && "
                  f"(({WRITER}) &)")
        wait_for_rows()
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")
        wait_for_rows()
        guest.run("touch /run/stop; until [ -e /run/done ]; do sleep 0.1; done")
        row_count = count_rows()
        guest.run("umount /mnt")

        host, port = cluster.get_process("gateway-0")["address"].split(":")
        guest.run(f"nbd-client {host} {port} /dev/nbd0 -name scans:read-only "
                  f"-cacertfile {credentials}/ca-cert.pem -certfile {credentials}/client-cert.pem "
                  f"-keyfile {credentials}/client-key.pem")
        guest.run("e2fsck -fn /dev/nbd0 && mount -o ro /dev/nbd0 /mnt")
        assert count_rows() == row_count
        guest.run("[ ! -e /run/failed ] && ! dmesg | grep 'I/O error'")
