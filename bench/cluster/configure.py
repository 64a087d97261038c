#!/usr/bin/python3
"""Writes client.toml and one ROLE.toml for each role of one machine.

Without --certificates, TLS is off, so the machines must be on a network of their own.
"""

import argparse
import json
from pathlib import Path

ETCD_CLIENT_OFFSET, ETCD_PEER_OFFSET, CONTROLLER_OFFSET, STORAGE_OFFSET = range(4)
ROLES = ("etcd", "controller", "storage")
CONTROLLER_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--roles", nargs="+", choices=ROLES, required=True)
    add("--address", required=True, help="IPv4 address of this machine")
    add("--index", type=int, required=True, help="among the machines with these roles, from 0")
    add("--etcd-hosts", nargs="+", required=True,
        help="three or five addresses; the first three also have a controller")
    add("--config-directory", type=Path, required=True)
    add("--data-directory", type=Path, required=True)
    add("--base-port", type=int, default=7000, help="first of 3 ports plus one for each thread")
    add("--rack-count", type=int, default=10)
    add("--certificates", type=Path,
        help="has the credential directory ROLE-INDEX of each process, and `operator`")
    add("--disk-count", type=int, default=20, help="simulated, compact disks of a server")
    add("--disk-model", default="nearline")
    add("--disk-size", default="64GiB")
    add("--extent-size", default="128MiB")
    add("--thread-count", type=int, default=3, help="of a storage server")
    return parser.parse_args()


def format_value(value: object) -> str:
    if isinstance(value, dict):
        fields = ", ".join(f"{key} = {format_value(item)}" for key, item in value.items())
        return f"{{ {fields} }}"
    if isinstance(value, list):
        return f"[{', '.join(map(format_value, value))}]"
    return json.dumps(value)


def make_configs(arguments: argparse.Namespace) -> dict[str, dict[str, object]]:
    """Returns the keys of each file, by the stem of its name."""

    def format_address(offset: int, host: str = arguments.address) -> str:
        return f"{host}:{arguments.base_port + offset}"

    def get_certificate_keys(name: str) -> dict[str, object]:
        directory = arguments.certificates
        return {"certificates": str(directory.resolve() / name)} if directory else {}

    controllers = [
        format_address(CONTROLLER_OFFSET, host) for host in arguments.etcd_hosts[:CONTROLLER_COUNT]
    ]
    members = [
        {
            "name": f"etcd-{index}",
            "client": format_address(ETCD_CLIENT_OFFSET, host),
            "peer": format_address(ETCD_PEER_OFFSET, host),
        }
        for index, host in enumerate(arguments.etcd_hosts)
    ]
    role_keys: dict[str, dict[str, object]] = {
        "etcd": {"members": members},
        "controller": {
            "listen": format_address(CONTROLLER_OFFSET),
            "etcd": [member["client"] for member in members],
            "extent_size": arguments.extent_size,
            "initial_settings": {"rebalancing": False},
        },
        "storage": {
            "rack": f"rack-{arguments.index % arguments.rack_count}",
            "listen": format_address(STORAGE_OFFSET),
            "controllers": controllers,
            "threads": arguments.thread_count,
            "simulated_disk_model": arguments.disk_model,
            "compact_disks": True,
            # The default would hold an unrealistic share of the small working set.
            "read_cache_size": "0",
            "disks": [
                {"path": f"disk-{index}.img", "size": arguments.disk_size}
                for index in range(arguments.disk_count)
            ],
        },
    }
    configs: dict[str, dict[str, object]] = {
        "client": get_certificate_keys("operator") | {"controllers": controllers}
    }
    for role in arguments.roles:
        name = f"{role}-{arguments.index}"
        data_directory = str(arguments.data_directory.resolve() / name)
        common_keys = {
            "role": role, "name": name, "data_directory": data_directory, "log_level": "debug"
        }
        security_keys = get_certificate_keys(name) or {"trusted_network": True}
        configs[role] = common_keys | security_keys | role_keys[role]
    return configs


def write_configs() -> None:
    arguments = parse_arguments()
    arguments.config_directory.mkdir(parents=True, exist_ok=True)
    for stem, keys in make_configs(arguments).items():
        lines = [f"{key} = {format_value(value)}\n" for key, value in keys.items()]
        (arguments.config_directory / f"{stem}.toml").write_text("".join(lines))


if __name__ == "__main__":
    write_configs()
