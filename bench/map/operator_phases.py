"""The phases of run.py that time an operator's commands and HTTP requests."""

import json
import time

from harness.cluster import JsonObject
from service import MapService

# Longer than the lifetime of the controller's cached answer.
REQUEST_INTERVAL_SECONDS = 5


def time_command(service: MapService, *arguments: str) -> float:
    start_time = time.monotonic()
    if service.run_json(*arguments) is None:
        raise RuntimeError(f"`evac {' '.join(arguments)}` failed")
    return round(time.monotonic() - start_time, 2)


def measure_commands(service: MapService) -> JsonObject:
    commands = ["status", "disk list", "volume list", "volume show volume-0", "events"]
    return {command: time_command(service, *command.split()) for command in commands}


def measure_large_volume(service: MapService) -> JsonObject:
    """Creates, shows and purges a volume of 1 PiB, and asks for one above the limit."""
    result = {
        "create_seconds": time_command(service, "volume", "create", "large", "--size=1024TiB"),
        "show_seconds": time_command(service, "volume", "show", "large"),
        "purge_seconds": time_command(service, "volume", "delete", "large", "--purge", "--force"),
    }
    start_time = time.monotonic()
    if service.run_json("volume", "create", "huge", "--size=32768TiB") is not None:
        raise RuntimeError("a volume of 32 PiB was created")
    return result | {"refusal_seconds": round(time.monotonic() - start_time, 2)}


def time_request(service: MapService, path: str, body: bytes | None = None) -> JsonObject:
    time.sleep(REQUEST_INTERVAL_SECONDS)
    start_time = time.monotonic()
    byte_count = len(service.fetch_page(path, body))
    return {"seconds": round(time.monotonic() - start_time, 2), "bytes": byte_count}


def measure_http(service: MapService) -> JsonObject:
    """Pushes a low risk score for every disk, and fetches the metrics and the web page's data."""
    disks = service.run_json("disk", "list")
    risk = 0.02 if disks[0]["external_risk"] == 0.01 else 0.01
    scores = json.dumps([{"id": disk["id"], "risk": risk} for disk in disks]).encode()
    result = {"/api/v1/risk": time_request(service, "/api/v1/risk", scores)}
    stored = {disk["external_risk"] for disk in service.run_json("disk", "list")}
    if stored != {risk}:
        raise RuntimeError(f"pushed {risk=}, but the disks have {stored}")
    return result | {path: time_request(service, path) for path in ("/metrics", "/api/v1/overview")}
