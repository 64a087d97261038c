"""The controller's web page in headless Chromium."""

import json
import os
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from http_interface import HttpInterface
from harness.cluster import MIB
from harness.polling import wait_until

CHROMIUM_FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--window-size=1440,1000",
]
MARKUP = '<img src="x"><b>&amp;'
DISK_COUNT = 12000
PHONE_METRICS = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": False}
OLD_TIME = "2020-01-01T00:00:00Z"


@pytest.fixture(scope="module")
def module_browser(tmp_path_factory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = [*CHROMIUM_FLAGS, f"--user-data-dir={tmp_path_factory.mktemp('chromium')}"]
    for flag in flags + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def browser(module_browser):
    """Fails the test after a script error or a violation of the content security policy."""
    yield module_browser
    module_browser.get("about:blank")
    assert [row for row in module_browser.get_log("browser") if row["source"] != "network"] == []


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def wait_for_count(browser, selector, expected_count):
    description = f"{selector=} {expected_count=}"
    wait_until(lambda: count_elements(browser, selector) == expected_count, description)


def wait_for_text(browser, selector, expected_text):
    script = "const e = document.querySelector(arguments[0]); return e.hidden ? '' : e.innerText"
    wait_until(
        lambda: expected_text in browser.execute_script(script, selector),
        f"{selector=} {expected_text=}",
    )


def click_disk(browser, disk_id):
    browser.find_element(By.CSS_SELECTOR, f'#racks [data-disk="{disk_id}"]').click()


def test_page_follows_a_drain(browser, start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    config_path = Path(cluster.get_process("storage-0")["config_path"])
    cluster.kill_processes("storage-0")
    config_path.write_text(config_path.read_text().replace('"rack-0"', json.dumps(MARKUP)))
    cluster.start_process("storage-0")
    cluster.create_volume("data", "4MiB")
    handle = cluster.connect("data")
    browser.get(HttpInterface(cluster).url)

    def has_write_latency():
        handle.pwrite(b"x" * 4 * MIB, 0)
        return count_elements(browser, '#chart path.write[d*="L"]')

    wait_until(has_write_latency, "a line of the write p99")
    wait_for_text(browser, "#health", "ok")
    wait_for_text(browser, "#racks", MARKUP)
    wait_for_count(browser, "#chart line.write.limit", 1)
    wait_for_text(browser, "#baseline", "Limit during moves (1.25×): read –, write ")
    wait_for_text(browser, "#volumes tbody", "4 MiB of 4 MiB")

    (disk_id,) = cluster.list_disk_ids("storage-0")
    cluster.run("disk", "set-risk", disk_id, 0.9)
    wait_for_count(browser, "#racks .draining", 1)
    wait_for_text(browser, "#blocked-moves strong", "4")
    wait_for_text(browser, "#blocked", cluster.get_status()["blocked_reason"])
    wait_for_text(browser, "#remaining", "0% done, 4 extents left")
    wait_for_text(browser, "#remaining strong", "blocked")
    wait_for_text(browser, "#drains", "blocked")
    wait_for_text(browser, "#batches", f"firmware {cluster.get_disk(disk_id)['firmware']}")
    wait_for_text(browser, "#racks", f"{MARKUP} · 0 B free")
    click_disk(browser, disk_id)
    wait_for_text(browser, "#reasons", "external score 0.90")
    wait_for_text(browser, "#properties", f"storage-0 in {MARKUP}")
    wait_for_text(browser, "#properties", "Last scrub")
    assert count_elements(browser, "img, b") == 0

    cluster.run("disk", "add", "--server", "storage-0")
    wait_for_count(browser, "#racks .drained", 1)
    wait_for_text(browser, "#drains", "100%")
    wait_for_text(browser, "#events", "drained")
    wait_for_text(browser, "#pullable", disk_id)
    wait_for_count(browser, "#blocked[hidden]", 1)

    cluster.pause_processes("controller-0")
    wait_for_text(browser, "#error", "the controller does not answer")
    cluster.resume_processes("controller-0")
    wait_for_count(browser, "#error[hidden]", 1)
    cluster.kill_processes("storage-1")
    wait_for_text(browser, "#checks", "fewer than 3 copies")
    cluster.kill_processes("storage-2")
    wait_for_count(browser, "#exposure.high", 1)
    cluster.kill_processes("controller-0")
    wait_for_text(browser, "#error", "Cannot update this page: the controller does not answer")
    wait_for_text(browser, "#health", "unknown")
    cluster.start_process("controller-0")
    wait_for_count(browser, "#error[hidden]", 1)


def get_visible_text(browser):
    return browser.execute_script("return document.body.innerText")


def test_page_advises_pulling_only_with_current_data_and_after_the_removal(browser, start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, racks=4)
    disk = cluster.get_disk("disk-1")
    cluster.run("disk", "drain", "disk-1", "--wait")
    browser.get(HttpInterface(cluster).url)
    steps = "Run evac disk remove disk-1, and pull it only if that succeeds"
    wait_for_text(browser, "#pullable", steps)
    click_disk(browser, "disk-1")
    wait_for_text(browser, "#details", steps)

    cluster.pause_processes("controller-0")
    wait_for_text(browser, "#error", "the controller does not answer")
    text = get_visible_text(browser)
    assert "These details are outdated" in text and " pull" not in text.lower()
    cluster.resume_processes("controller-0")
    wait_for_text(browser, "#details", steps)

    cluster.run("disk", "remove", "disk-1")
    wait_for_text(browser, "#pullable", "Removed: pull it")
    wait_for_text(browser, "#pullable", "0 to remove, 1 removed")
    wait_for_text(browser, "#pullable", f"{disk['rack']} {disk['server']}")
    wait_for_text(browser, "#pullable", disk["serial"])
    wait_for_text(browser, "#details", "Removed: pull it")
    wait_for_text(browser, "#properties", disk["serial"])


def test_page_lists_flash_devices(browser, start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3, flash_size="64MiB")
    browser.get(HttpInterface(cluster).url)
    wait_for_text(browser, "#flash .muted", "3 of 3 active")
    device = cluster.run_json("flash", "list")[-1]
    cluster.run("sim", "fail", device["id"])
    wait_for_text(browser, "#flash .muted", "2 of 3 active")
    wait_for_text(browser, "#flash tbody tr", f"{device['id']}\t{device['server']}\tfailed")


def create_large_overview(overview):
    """Replaces the disks of a real document by 100 racks of 10 servers; a tenth is draining."""
    drain = {"total_extents": 4000, "remaining_extents": 1000, "remaining_seconds": 5400}
    disks = []
    for index in range(DISK_COUNT):
        disk = overview["disks"][0] | {
            "id": f"disk-{index + 1}",
            "server": f"server-{index // 12}",
            "rack": f"rack-{index // 120}",
        }
        if index % 10 == 0:
            disk |= {"state": "draining", "risk": 0.8, "drain": drain}
        disks.append(disk)
    return overview | {
        "disks": disks,
        "drain": drain | {"total_extents": 4800000, "remaining_extents": 1200000},
        "status": overview["status"] | {"extents_blocked": 5, "blocked_reason": MARKUP,
                                        "blocked_bytes": MIB, "moves_active": 1,
                                        "rack_shortfalls": [{"rack": "rack-7", "bytes": MIB}]},
        "events": [overview["events"][0] | {"time": OLD_TIME, "message": MARKUP}] * 100,
        "baseline": {"read_p99_seconds": 0.02, "write_p99_seconds": 0.04},
        "volume_count": 5000,
        "volumes": [overview["volumes"][0] | {"name": MARKUP, "stalled_requests": 1}] * 100,
    }


@pytest.fixture
def large_cluster_mock(start_cluster):
    """Serves a controller's page with the mutable document `overview`."""
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    cluster.create_volume("data", "1MiB")
    interface = HttpInterface(cluster)
    wait_until(lambda: interface.wait_for_overview(disk_count=3)["volumes"], "a volume")
    overview = create_large_overview(interface.wait_for_overview(disk_count=3))

    class MockHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            path = "/api/v1/disks/disk-1" if self.path.startswith("/api/v1/disks/") else self.path
            response = interface.send_request("GET", path)
            text = json.dumps(overview) if self.path == "/api/v1/overview" else response.text
            self.send_response(response.status)
            self.send_header("Content-Type", response.headers["Content-Type"])
            self.end_headers()
            self.wfile.write(text.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), MockHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/", overview
        server.shutdown()


def test_page_shows_12000_disks(browser, large_cluster_mock):
    url, overview = large_cluster_mock
    browser.get(url)
    wait_for_count(browser, "#racks .disk", DISK_COUNT)
    assert count_elements(browser, ".rack") == 100
    assert count_elements(browser, "#drains tr") == 200
    wait_for_text(browser, "#drain-count", "1,200 running")
    wait_for_text(browser, "#drains tr", "1 h 30 min")
    wait_for_text(browser, "#blocked", f"{MARKUP}. Capacity to add: 1 MiB in rack-7.")
    wait_for_text(browser, "#events", MARKUP)
    wait_for_text(browser, "#volumes", "the 100 busiest of 5,000")
    wait_for_text(browser, "#volumes tbody", f"{MARKUP} stalled")
    wait_for_text(browser, "#baseline", "(1.25×): read 25 ms, write 50 ms")
    assert count_elements(browser, "img, b") == 0

    browser.execute_script("document.querySelector('#drains button').focus()")
    overview["drain"]["remaining_seconds"] = 60
    overview["status"] |= {"read_p99_seconds": 0.03, "waiting_request_count": 7}
    wait_for_text(browser, "#latency", "read 30 ms, write –; 7 waiting; over the limit")
    wait_for_text(browser, "#drains tr", "1 min 0 s")
    assert browser.switch_to.active_element.text == "disk-1"

    # An update keeps the cell; a replaced element would raise StaleElementReferenceException.
    cell = browser.find_element(By.CSS_SELECTOR, f'#racks [data-disk="disk-{DISK_COUNT}"]')
    overview["disks"][-1]["state"] = "failed"
    wait_until(lambda: "failed" in cell.get_attribute("class"), "the failed state")
    cell.click()
    wait_for_text(browser, "#details", f"disk-{DISK_COUNT}")
    cell.send_keys(Keys.ESCAPE)
    wait_for_count(browser, "#details[hidden]", 1)

    browser.find_element(By.ID, "filter").send_keys("RACK-42 draining")
    wait_for_count(browser, "#racks .disk", 12)

    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE_METRICS)
    get_width = "return document.querySelector(arguments[0]).scrollWidth"
    page_width = browser.execute_script(get_width, "html")
    message_width = browser.execute_script(get_width, "#events td:last-child")
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert 250 < message_width < page_width <= PHONE_METRICS["width"]


def test_filter_selects_and_labels_single_disks(browser, large_cluster_mock):
    url, overview = large_cluster_mock
    overview["disks"][6] |= {"serial": "ZL2ABC"}
    overview["disks"][10] |= {"flagged": True}
    browser.get(url)
    wait_for_count(browser, "#racks .disk", DISK_COUNT)
    field = browser.find_element(By.ID, "filter")
    for text, expected_id in [("disk-1", "disk-1"), ("zl2a", "disk-7"), ("flagged", "disk-11")]:
        field.clear()
        field.send_keys(text)
        servers = browser.find_elements(By.CSS_SELECTOR, ".server")
        assert [server.text for server in servers] == [expected_id]


def test_details_take_the_focus_and_return_it(browser, large_cluster_mock):
    browser.get(large_cluster_mock[0])
    wait_for_count(browser, "#racks .disk", DISK_COUNT)
    cell = browser.find_element(By.CSS_SELECTOR, '#racks [data-disk="disk-2"]')
    cell.send_keys(Keys.ENTER)
    assert browser.switch_to.active_element.text == "Close"
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    assert browser.switch_to.active_element == cell


def test_back_closes_the_details_and_focuses_an_updated_row(browser, large_cluster_mock):
    url, overview = large_cluster_mock
    browser.get(url)
    wait_for_text(browser, "#drains", "1 h 30 min")
    browser.execute_script("document.querySelector('#drains button').click()")
    overview["drain"]["remaining_seconds"] = 3599
    wait_for_text(browser, "#drains tr", "59 min 59 s")
    browser.back()
    wait_for_count(browser, "#details[hidden]", 1)
    assert browser.switch_to.active_element.text == "disk-1"

    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE_METRICS | {"width": 320})
    overflow_width = browser.execute_script(
        "const e = document.querySelector('#drains').parentNode;"
        "return e.scrollWidth - e.clientWidth")
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert overflow_width == 0


def test_page_shows_forecast_blocked_drain_and_offline_flagged_disks(browser, large_cluster_mock):
    url, overview = large_cluster_mock
    overview["status"]["capacity"] |= {
        "stored_bytes": MIB, "limit_bytes": 2 * MIB, "seconds_until_full": 108.6}
    overview["disks"][1] |= {"state": "offline", "flagged": True, "firmware": "single"}
    browser.get(url)
    wait_for_text(browser, "#capacity", "1 MiB of 2 MiB stored; full in 1 min 49 s")
    wait_for_text(browser, "#remaining strong", "partly blocked")
    wait_for_text(browser, "#batches", "1 of 1\t")


def test_paused_page_shows_repair_time_and_notices_below_the_tiles(browser, large_cluster_mock):
    url, overview = large_cluster_mock
    notice = {"code": "uniform_fleet", "severity": "info", "message": "Notice " * 40, "action": ""}
    overview["status"] |= {"evacuation_paused": True, "extents_blocked": 0, "checks": [notice] * 5}
    browser.get(url)
    wait_for_text(browser, "#remaining strong", "paused")
    for disk in overview["disks"][1:3]:
        disk |= {"state": "failed",
                 "drain": {"total_extents": 40, "remaining_extents": 10, "remaining_seconds": 20}}
    wait_for_text(browser, "#remaining strong", "20 s")
    wait_for_text(browser, "#remaining", "repair: 75% done, 20 extents left")

    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE_METRICS)
    tile = browser.find_element(By.ID, "copies").rect
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert tile["y"] + tile["height"] < PHONE_METRICS["height"]
    assert count_elements(browser, ".banner.info:not([hidden])") == 5
