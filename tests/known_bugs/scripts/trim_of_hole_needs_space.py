"""A trim must not need space in a full cluster.

A write to a hole fails with EVAC_NO_SPACE, and the block still reads as zeros. A trim of its first
4 KiB must succeed. --control leaves that write out.
"""


from library_harness import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    LibraryClient,
    LibraryError,
    MIB,
    run_script,
)


def get_status_name(request, *arguments):
    try:
        request(*arguments)
        return "EVAC_OK"
    except LibraryError as error:
        return error.status_name


def run_case():
    with Cluster("--servers", 3, "--disks-per-server", 1, "--disk-size", "64MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "128MiB")
        volume, block, hole_offset = (
            LibraryClient(cluster.directory).open_volume("scans"),
            b"1" * BLOCK_SIZE,
            100 * MIB,
        )
        assert any(
            get_status_name(volume.write_bytes, offset, block) == "EVAC_NO_SPACE"
            for offset in range(0, 64 * MIB, BLOCK_SIZE)
        )
        assert (
            IS_CONTROL or get_status_name(volume.write_bytes, hole_offset, block) == "EVAC_NO_SPACE"
        )
        assert volume.read_bytes(hole_offset, BLOCK_SIZE) == bytes(BLOCK_SIZE)
        status_name = get_status_name(volume.write_zeroes, hole_offset, 4096)
        return status_name == "EVAC_OK", f"trim of 4 KiB of a hole: {status_name}"


run_script(run_case)
