"""Every listed volume is set to `ssd`, as the guide says, but a deleted one blocks the drain of the
hard disks.

--control: that volume is purged.
"""

from fault_cluster import MIB
from local_cluster import poll_until, run_testbed_script


def run_test(testbed, arguments):
    site = testbed.start_site(ssd_disks_per_server=1)
    site.create_filled_volume("scans", 16 * MIB)
    site.create_filled_volume("obsolete", 16 * MIB)
    site.run("volume", "delete", "obsolete", *(["--purge"] if arguments.control else []))
    for volume in site.run_json("volume", "list"):
        site.run("volume", "set-class", volume["name"], "ssd")
    refusal = site.run("volume", "set-class", "obsolete", "ssd", check=False).stderr.strip()
    site.run("disk", "drain", *site.list_disk_ids(kind="hdd"))
    if poll_until(lambda: len(site.list_disks(state="drained")) == 3, 40, 0.5):
        return False, "the hard disks are drained"
    explanation = site.run("status").stdout + site.run("evacuation", "plan", check=False).stdout
    is_explained = "obsolete" in explanation or "trash" in explanation
    status = site.get_status()
    return (
        not is_explained,
        (
            f"extents_blocked={status['extents_blocked']} after 40 s: {status['blocked_reason']}; "
            f"names_the_volume={is_explained}; set-class says: {refusal}"
        ),
    )


run_testbed_script(run_test)
