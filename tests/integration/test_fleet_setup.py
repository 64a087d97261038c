"""`evac fleet` and `evac setup`, without a running cluster."""

import json

import pytest

from harness.programs import run_evac
from installed_fleet import MACHINE_ROLES, create_blank_file, format_inventory

INVENTORY = format_inventory(MACHINE_ROLES)


def show_inventory(tmp_path, text, **options):
    (tmp_path / "inventory.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return run_evac("fleet", "show", tmp_path / "inventory.csv", "--json", **options)


def prepare_fleet(tmp_path, text, *arguments, **options):
    (tmp_path / "inventory.csv").write_text(text)
    return run_evac("fleet", "prepare", tmp_path / "inventory.csv", "--directory", tmp_path / "pki",
                    "--json", *arguments, **options)


def set_up_machine(tmp_path, machine, *arguments, **options):
    bundle = tmp_path / f"pki/bundles/{machine}.json"
    return run_evac("setup", bundle, "--root", tmp_path / "root", "--json", *arguments, **options)


@pytest.mark.parametrize("text", [
    "\ufeff" + INVENTORY.replace("\n", "\r\n"),
    "Machines of the archive\n\n" + INVENTORY.replace(",", ";") + ";;;\n",
    INVENTORY.replace(",", " \t ").replace("etcd controller", "Etcd, Controller"),
    INVENTORY.replace("name,address,rack,roles", "Host name,IP Address,RACK,Role,Notes"),
    INVENTORY.replace("rack-4,storage", "rack-4"),
], ids=["windows", "title", "tabs", "titles", "short-row"])
def test_inventory_is_read_as_users_save_it(tmp_path, text):
    expected = json.loads(show_inventory(tmp_path, INVENTORY).stdout)
    assert expected[3] == {
        "name": "server-4", "address": "127.0.0.14", "rack": "rack-4", "roles": ["storage"],
    }
    assert json.loads(show_inventory(tmp_path, text).stdout) == expected


@pytest.mark.parametrize("text, message", [
    (INVENTORY.replace("rack-4", "Rack 03"), "row 5: the racks 'rack-3' and 'Rack 03'"),
    (INVENTORY.replace("rack-4", ""), "row 5: the rack '' of 'server-4'"),
    (INVENTORY.replace("server-4", "Server-3"), "row 5: the name Server-3"),
    (INVENTORY.replace("server-4", "server-1-etcd"), "row 5: the name server-1-etcd"),
    (INVENTORY.replace("server-4", "../x"), "row 5: invalid machine name"),
    (INVENTORY.replace("127.0.0.14", "127.0.0.13"), "row 5: the address 127.0.0.13"),
    (INVENTORY.replace("127.0.0.14", "127.0.0.014"), "row 5: address '127.0.0.014'"),
    (INVENTORY.replace("storage etcd", "storage,etcd"), "row 2: found 5 fields"),
    (INVENTORY.replace("gateway", "gatway"), "row 6: role 'gatway'"),
    (INVENTORY.replace(" etcd", "", 1), "3 or 5 machines with the role etcd"),
    (INVENTORY.encode("utf-16"), "expected UTF-8 CSV"),
], ids=lambda value: "" if len(value) > len(INVENTORY) / 2 else value)
def test_ambiguous_inventory_is_refused(tmp_path, text, message):
    assert message in show_inventory(tmp_path, text, expected_status=1).stderr


def test_second_preparation_issues_only_what_has_changed(tmp_path):
    result = prepare_fleet(tmp_path, INVENTORY, "--extent-size", "4MiB")
    assert json.loads(result.stdout)["issued_count"] == 13
    bundle = (tmp_path / "pki/bundles/server-1.json").read_text()
    changed = INVENTORY.replace("server-4", "server-7").replace("127.0.0.15", "127.0.0.19")
    assert json.loads(prepare_fleet(tmp_path, changed).stdout)["issued_count"] == 2
    assert (tmp_path / "pki/bundles/server-1.json").read_text() == bundle
    assert not (tmp_path / "pki/bundles/server-4.json").exists()
    assert "127.0.0.19:10809" in (tmp_path / "pki/admin/client.toml").read_text()
    result = prepare_fleet(tmp_path, changed.replace("127.0.0.11", "127.0.0.18"), expected_status=1)
    assert "cannot change its etcd members" in result.stderr
    assert all(path.stat().st_mode & 0o077 == 0 for path in (tmp_path / "pki/bundles").iterdir())


def list_etcd_machines(result):
    return [member.partition("=")[0] for member in json.loads(result.stdout)["etcd_members"]]


@pytest.mark.parametrize("inventory, expected", [
    (INVENTORY.replace("rack-2", "rack-1"), "server-1 server-3 server-4 spare-5 spare-6"),
    (INVENTORY.replace("rack-2", "rack-1").replace("rack-6", "rack-5"),
     "server-1 server-3 spare-5"),
], ids=["five-racks", "four-racks"])
def test_default_etcd_members_are_in_distinct_racks_and_stay(tmp_path, inventory, expected):
    inventory = inventory.replace(" etcd", "")
    result = prepare_fleet(tmp_path, inventory)
    assert list_etcd_machines(result) == expected.split() and "Warning" not in result.stderr
    set_up_machine(tmp_path, "spare-5", "--yes")
    run_evac("run", "--check", tmp_path / "root/etc/evacstore/etcd.toml")
    result = prepare_fleet(tmp_path, inventory + "added,127.0.0.17,rack-7,controller\n")
    assert list_etcd_machines(result) == expected.split()


def test_etcd_members_change_only_from_three_to_five(tmp_path):
    assert "five machines in five of the 6 racks" in prepare_fleet(tmp_path, INVENTORY).stderr
    grown = INVENTORY.replace("gateway", "gateway etcd")
    replaced = grown.replace(" etcd", "", 1).replace("rack-4,storage", "rack-4,storage etcd")
    refusal = "except from three to five"
    assert refusal in prepare_fleet(tmp_path, replaced, expected_status=1).stderr
    assert len(list_etcd_machines(prepare_fleet(tmp_path, grown))) == 5
    assert refusal in prepare_fleet(tmp_path, INVENTORY, expected_status=1).stderr


def test_setup_previews_and_then_selects_only_blank_devices(tmp_path):
    prepare_fleet(tmp_path, INVENTORY)
    blank, used = (create_blank_file(tmp_path / name) for name in ("blank", "used"))
    with used.open("r+b") as file:
        file.write(b"data")
    preview = json.loads(set_up_machine(tmp_path, "server-1", "--device", blank, used).stdout)
    assert [device["is_blank"] for device in preview["devices"]] == [True, False]
    assert not (tmp_path / "root").exists()

    set_up_machine(tmp_path, "server-1", "--device", blank, used, "--yes")
    records = tmp_path / "root/var/lib/evacstore/storage/added-disks"
    assert [path.read_text() for path in records.iterdir()] == [str(blank)]
    for role in ("storage", "etcd", "controller"):
        run_evac("run", "--check", tmp_path / f"root/etc/evacstore/{role}.toml")

    # A renewal keeps the user's settings, and formats nothing.
    configuration = tmp_path / "root/etc/evacstore/storage.toml"
    configuration.write_text(configuration.read_text() + "threads = 2\n")
    run_evac("certificates", "renew", "server-1", "--directory", tmp_path / "pki")
    prepare_fleet(tmp_path, INVENTORY)
    later = create_blank_file(tmp_path / "later")
    result = json.loads(set_up_machine(tmp_path, "server-1", "--device", later, "--yes").stdout)
    assert (result["changed_roles"], result["devices"]) == (["storage"], [])
    assert configuration.read_text().endswith("threads = 2\n")


def test_setup_records_the_flash_device_apart_from_the_disks(tmp_path):
    prepare_fleet(tmp_path, INVENTORY)
    disk, flash, used = (create_blank_file(tmp_path / name) for name in ("disk", "flash", "used"))
    used.write_bytes(b"data" * (16 << 20))
    result = set_up_machine(tmp_path, "server-1", "--device", disk, "--flash", used, "--yes",
                            expected_status=1)
    assert "is not blank" in result.stderr and not (tmp_path / "root").exists()
    result = set_up_machine(tmp_path, "server-1", "--device", disk, flash, "--flash", flash,
                            "--yes")
    assert [(device["path"], device["is_flash"]) for device in json.loads(result.stdout)["devices"]
            ] == [(str(disk), False), (str(flash), True)]
    records = tmp_path / "root/var/lib/evacstore/storage/added-disks"
    assert {path.read_text(): path.name.startswith("flash-") for path in records.iterdir()} == {
        str(disk): False, str(flash): True}


def test_setup_refuses_a_wrong_bundle_and_keeps_foreign_files(tmp_path):
    prepare_fleet(tmp_path, INVENTORY)
    set_up_machine(tmp_path, "spare-5", "--yes")
    configuration = tmp_path / "root/etc/evacstore/gateway.toml"
    installed = configuration.read_text()
    result = set_up_machine(tmp_path, "spare-6", "--yes", expected_status=1)
    assert "has name=spare-5-gateway" in result.stderr and configuration.read_text() == installed
    configuration.write_text("# Written by hand\n")
    result = set_up_machine(tmp_path, "spare-5", "--yes", expected_status=1)
    assert "was not written by `evac setup`" in result.stderr
    bundle = tmp_path / "pki/bundles/spare-5.json"
    bundle.write_text(bundle.read_text().replace("127.0.0.15", "192.0.2.1"))
    result = set_up_machine(tmp_path, "spare-5", "--yes", expected_status=1)
    assert "not an address of this machine" in result.stderr
    bundle.write_text(bundle.read_text().partition("PRIVATE KEY-----\\n")[0] + "SECRET")
    result = set_up_machine(tmp_path, "spare-5", "--yes", expected_status=1)
    assert "expected a complete bundle" in result.stderr and "SECRET" not in result.stderr
