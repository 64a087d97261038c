#!/usr/bin/python3
"""Writes client.toml and one ROLE.toml for each role of one machine.

Without --certificates, TLS is off, so the machines must be on a network of their own.
"""

import argparse
import json
from pathlib import Path

ETCD_CLIENT_OFFSET, ETCD_PEER_OFFSET, CONTROLLER_OFFSET, GATEWAY_OFFSET, STORAGE_OFFSET = range(5)
ROLES = ("etcd", "controller", "storage", "gateway")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--roles", nargs="+", choices=ROLES, required=True)
    add("--address", required=True, help="IPv4 address of this machine")
    add("--index", type=int, required=True, help="among the machines with these roles, from 0")
    add("--controllers", nargs=3, required=True, help="addresses of the etcd and controller hosts")
    add("--config-directory", type=Path, required=True)
    add("--data-directory", type=Path, required=True)
    add("--base-port", type=int, default=7000, help="first of 4 ports plus one for each thread")
    add("--rack-count", type=int, default=10)
    add("--certificates", type=Path,
        help="has the credential directory ROLE-INDEX of each process, and `operator`")
    add("--disk-count", type=int, default=20, help="simulated, compact disks of a server")
    add("--disk-model", default="hdd")
    add("--disk-size", default="64GiB")
    add("--extent-size", default="1GiB")
    add("--thread-count", type=int, default=1, help="of a storage server or gateway")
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

    controllers = [format_address(CONTROLLER_OFFSET, host) for host in arguments.controllers]
    members = [
        {
            "name": f"etcd-{index}",
            "client": format_address(ETCD_CLIENT_OFFSET, host),
            "peer": format_address(ETCD_PEER_OFFSET, host),
        }
        for index, host in enumerate(arguments.controllers)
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
            "disks": [
                {"path": f"disk-{index}.img", "size": arguments.disk_size}
                for index in range(arguments.disk_count)
            ],
        },
        "gateway": {
            "listen": format_address(GATEWAY_OFFSET),
            "controllers": controllers,
            "threads": arguments.thread_count,
        },
    }
    configs: dict[str, dict[str, object]] = {
        "client": get_certificate_keys("operator") | {"controllers": controllers}
    }
    if "gateway" in arguments.roles:
        configs["client"]["gateways"] = [format_address(GATEWAY_OFFSET)]
    for role in arguments.roles:
        name = f"{role}-{arguments.index}"
        data_directory = str(arguments.data_directory.resolve() / name)
        common_keys = {"role": role, "name": name, "data_directory": data_directory}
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
