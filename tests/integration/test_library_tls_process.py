"""With TLS, libevac survives the exit and the forks of its process."""

import pytest

from conftest import open_cluster
from harness.cluster import MIB
from harness.programs import EVAC_BINARY, run_program
from test_library_embedding import run_script


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with open_cluster(tmp_path_factory.mktemp("tls"), tls=True) as cluster:
        cluster.create_volume("scans", 16 * MIB)
        yield cluster


def test_static_handle_completes_its_writes_at_exit(tls_cluster):
    run_program(EVAC_BINARY.with_name("library_static_handle"), tls_cluster.directory, "scans")
    assert tls_cluster.run_json("volume", "show", "scans")["owner"] is None
    handle = tls_cluster.connect("scans")
    assert [handle.pread(1, index * MIB) for index in range(16)] == [b"x"] * 16


def test_requests_fail_after_the_cleanup_of_openssl(tls_cluster):
    run_script(tls_cluster.directory, 0, """
assert (open_client(), open_volume(b"scans")) == (0, 0)
ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()
data = ctypes.create_string_buffer(512)
assert library.evac_read(volume, ctypes.c_uint64(0), data, ctypes.c_size_t(512)) != 0
assert b"exiting" in library.evac_get_error_message()
library.evac_close_volume(volume)
library.evac_close_client(client)
signal.alarm(60)
assert open_client() != 0
assert b"cannot open the client: the process is exiting" in library.evac_get_error_message()
""")


@pytest.mark.xfail(reason="the library's threads stop at their next use of OpenSSL", strict=False)
def test_request_in_progress_ends_after_the_cleanup_of_openssl(start_cluster):
    cluster = start_cluster(tls=True, servers=3, racks=3, disks_per_server=1, gateways=1)
    cluster.create_volume("scans", MIB)
    pids = [process["pid"] for process in cluster.list_processes("storage")]
    run_script(cluster.directory, 0, f"""
import threading
assert (open_client(), open_volume(b"scans")) == (0, 0)
data = ctypes.create_string_buffer(512)
reader = threading.Thread(target=library.evac_read, daemon=True,
                          args=(volume, ctypes.c_uint64(0), data, ctypes.c_size_t(512)))
for pid in {pids}:
    os.kill(pid, signal.SIGSTOP)
try:
    reader.start()
    reader.join(0.3)
    ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()
finally:
    for pid in {pids}:
        os.kill(pid, signal.SIGCONT)
reader.join(3)
print(f"is_blocked={{reader.is_alive()}}", flush=True)
os._exit(reader.is_alive())
""")


@pytest.mark.parametrize("action", ["open", "close"])
def test_child_that_is_forked_beside_another_thread_opens_a_client(tls_cluster, action):
    program = EVAC_BINARY.with_name("library_concurrent_fork")
    for index in range(100):
        delay_us = index * (80 if action == "open" else 5)
        run_program(program, tls_cluster.directory, action, delay_us)


def test_child_that_is_forked_during_handshakes_opens_a_client(tls_cluster):
    run_script(tls_cluster.directory, 0, """
import threading, time
def read_with_new_client():
    client, volume = ctypes.c_void_p(), ctypes.c_void_p()
    data = ctypes.create_string_buffer(512)
    status = (library.evac_open_client(sys.argv[2].encode(), 0, 0, ctypes.byref(client))
              or library.evac_open_volume(client, b"scans", ctypes.byref(volume))
              or library.evac_read(volume, ctypes.c_uint64(0), data, ctypes.c_size_t(512)))
    library.evac_close_volume(volume)
    library.evac_close_client(client)
    return status
def connect_repeatedly():
    while not is_stopped.is_set():
        read_with_new_client()
is_stopped = threading.Event()
for _ in range(4):
    threading.Thread(target=connect_repeatedly).start()
for _ in range(100):
    if os.fork() == 0:
        signal.alarm(60)
        os._exit(read_with_new_client())
    time.sleep(0.02)
is_stopped.set()
assert [os.wait()[1] for _ in range(100)] == [0] * 100
""")
