"""The Debian package, unpacked outside the checkout."""

import os
import shlex
import sys

import pytest

from harness.programs import REPOSITORY_ROOT, run_program

CONSUMER_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(consumer C)
find_package(evacstore 0.1 REQUIRED)
add_executable(consumer {source})
target_link_libraries(consumer evacstore::evac)
"""


def complete_command_line(root, line, cluster_directory):
    words = [str(root / "usr/bin/evac"), *line.split(" ")]
    script = (
        f"source {shlex.quote(str(root))}/usr/share/bash-completion/completions/evac;"
        f"COMP_WORDS=({shlex.join(words)}); COMP_CWORD={len(words) - 1};"
        '_evac_complete; echo "${COMPREPLY[@]}"'
    )
    environment = {"EVAC_CLUSTER": str(cluster_directory)}
    return run_program("bash", "-c", script, environment=environment).stdout.split()


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", REPOSITORY_ROOT / "build/CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("evacstore_*.deb")
    assert "etcd-server" in run_program("dpkg-deb", "--field", package, "Depends").stdout
    run_program("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root"


def test_installed_demo_drains_a_disk(package_root, base_port, tmp_path):
    environment = {
        "PATH": f"{package_root / 'usr/bin'}:{os.environ['PATH']}",
        "BASE_PORT": str(base_port),
        "TMPDIR": str(tmp_path),
    }
    result = run_program(package_root / "usr/bin/evac-demo", environment=environment, timeout=600)
    assert "No block was lost" in result.stdout
    assert list(tmp_path.iterdir()) == []


def test_links_of_the_installed_manual_resolve(package_root):
    directory = package_root / "usr/share/doc/evacstore"
    run_program(sys.executable, REPOSITORY_ROOT / "tools/check_links.py", *directory.rglob("*.md"))
    assert "Contributing (`CONTRIBUTING.md` in the" in (directory / "README.md").read_text()


def test_c_program_builds_against_the_cmake_package(package_root, module_cluster, tmp_path):
    source = REPOSITORY_ROOT / "tests/library/c_example.c"
    (tmp_path / "CMakeLists.txt").write_text(CONSUMER_PROJECT.format(source=source))
    run_program("cmake", "-S", tmp_path, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={package_root}/usr",
                "-GNinja", "-DCMAKE_C_COMPILER=clang-19")
    run_program("cmake", "--build", tmp_path)
    run_program(tmp_path / "consumer", module_cluster.directory)


def test_c_program_builds_with_pkg_config(package_root, tmp_path):
    (description,) = package_root.glob("usr/lib/**/evacstore.pc")
    flags = run_program("pkg-config", "--cflags", "--libs", description).stdout.split()
    source = REPOSITORY_ROOT / "tests/library/c_example.c"
    run_program("clang-19", source, *flags, "-o", tmp_path / "consumer")


def test_completion_offers_commands_options_disks_and_volumes(package_root, module_cluster):
    module_cluster.create_volume("completed", "1MiB")
    for line, expected in [
        ("vol", ["volume"]),
        ("disk un", ["undrain"]),
        ("disk drain --w", ["--wait"]),
        ("disk drain disk-12", ["disk-12"]),
        ("volume uri compl", ["completed"]),
    ]:
        assert complete_command_line(package_root, line, module_cluster.directory) == expected


@pytest.mark.parametrize("role, drop_in", [("storage", "disks.conf"), ("gateway", "resets.conf")])
def test_systemd_accepts_the_units(package_root, tmp_path, role, drop_in):
    unit_directory = package_root / "usr/lib/systemd/system"
    unit = (unit_directory / "evacstore@.service").read_text()
    unit += (unit_directory / f"evacstore@{role}.service.d" / drop_in).read_text()
    unit_path = tmp_path / f"evacstore@{role}.service"
    unit_path.write_text(unit.replace("/usr/bin/evac", str(package_root / "usr/bin/evac")))
    assert run_program("systemd-analyze", "verify", "--man=no", unit_path).stderr == ""


def test_removal_stops_attachments_and_then_the_other_units(tmp_path):
    script = (REPOSITORY_ROOT / "packaging/debian/prerm").read_text()
    script = 'systemctl() { echo "$@"; }\n' + script.replace("/run/systemd/system", str(tmp_path))
    assert run_program("sh", "-c", script, "prerm", "upgrade").stdout == ""
    assert run_program("sh", "-c", script, "prerm", "remove").stdout.splitlines() == [
        "stop evacstore-attach@*.service evacstore-iscsi@*.service evacstore-nvme@*.service",
        "stop evacstore@*.service"]
