#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Times a controller's HTTP interface with stand-in disks; takes the options of run.py."""

import json
import tempfile
import time
import urllib.request
from pathlib import Path

from run import ROLE_NAMES, create_map, measure_server_start, parse_options
from service import MapService, measure_wait

HTTP_PORT_OFFSET = 15
REPETITION_COUNT = 3
# Longer than the lifetime of the controller's cached answer.
REQUEST_INTERVAL_SECONDS = 4


def time_request(service: MapService, path: str, body: bytes | None = None) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    time.sleep(REQUEST_INTERVAL_SECONDS)
    start_time = time.monotonic()
    with opener.open(f"http://{service.make_address(HTTP_PORT_OFFSET)}{path}", body) as response:
        byte_count = len(response.read())
    print(f"{path}: {time.monotonic() - start_time:.2f} s, {byte_count} bytes", flush=True)


def measure_requests(service: MapService) -> None:
    disk_ids = [disk["id"] for disk in service.run_json("disk", "list")]
    for repetition in range(REPETITION_COUNT):
        risk = (repetition + 1) / 100
        scores = [{"id": disk_id, "risk": risk} for disk_id in disk_ids]
        time_request(service, "/api/v1/risk", json.dumps(scores).encode())
        stored = {disk["external_risk"] for disk in service.run_json("disk", "list")}
        if stored != {risk}:
            raise RuntimeError(f"pushed {risk=}, but the disks have {stored}")
        time_request(service, "/metrics")
        time_request(service, "/api/v1/overview")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="evac-http-") as directory:
        service = MapService(parse_options(), Path(directory))
        with open(service.directory / "controller-0.toml", "a") as config:
            config.write(f'http_listen = "{service.make_address(HTTP_PORT_OFFSET)}"\n')
        try:
            for role in ROLE_NAMES:
                service.start_role(role)
            measure_wait(lambda: service.run_json("settings", "set", "--rebalancing=off"))
            measure_server_start(service)
            print(create_map(service), flush=True)
            measure_requests(service)
        finally:
            service.kill_processes("")


if __name__ == "__main__":
    main()
