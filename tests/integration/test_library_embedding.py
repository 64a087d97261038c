"""libevac must not harm the process that it is loaded into."""

import sys

import pytest

from conftest import open_cluster
from harness.programs import EVAC_BINARY, run_program

PROLOGUE = """
import ctypes, os, resource, signal, sys
library, client, volume = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
library.evac_get_error_message.restype = ctypes.c_char_p
def open_client(timeout_ms=0):
    flags = int(sys.argv[3])
    return library.evac_open_client(sys.argv[2].encode(), flags, timeout_ms, ctypes.byref(client))
def open_volume(name):
    return library.evac_open_volume(client, name, ctypes.byref(volume))
def create_volume(name, size=1 << 20):
    return library.evac_create_volume(client, name, ctypes.c_uint64(size), False)
"""

pytestmark = pytest.mark.parametrize("flags", [0, 1], ids=["threaded", "polled"])


def run_script(cluster_path, flags, source):
    library_path = EVAC_BINARY.parents[1] / "lib/libevac.so"
    run_program(sys.executable, "-c", PROLOGUE + source, library_path, cluster_path, flags)


def test_open_fails_without_file_descriptors(module_cluster, flags):
    run_script(module_cluster.directory, flags, """
for limit in (3, 4):
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, 64))
    assert open_client() != 0
assert b"Too many open files" in library.evac_get_error_message()
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
assert open_client() == 0
""")


def test_forked_child_closes_its_handles_and_leaves_the_parent_alone(module_cluster, flags):
    run_script(module_cluster.directory, flags, """
def write_sector():
    return library.evac_write(volume, ctypes.c_uint64(0), b"x" * 512, ctypes.c_size_t(512))
name = b"forked-" + sys.argv[3].encode()
assert (open_client(), create_volume(name), open_volume(name), write_sector()) == (0, 0, 0, 0)
if os.fork() == 0:
    signal.alarm(60)
    is_refused = write_sector() != 0 and b"fork" in library.evac_get_error_message()
    library.evac_close_volume(volume)
    library.evac_close_client(client)
    os._exit(0 if is_refused and (open_client(), open_volume(name)) == (0, 0) else 1)
assert os.wait()[1] == 0
assert write_sector() == 0
""")


def test_child_that_returns_from_a_completion_runs_no_request_of_the_parent(module_cluster, flags):
    run_script(module_cluster.directory, flags, """
import time
# The child of a thread must not wait for the interpreter lock.
sys.setswitchinterval(1000)
name, buffer, child_pids = b"completion-" + sys.argv[3].encode(), ctypes.c_buffer(512), []
assert (open_client(), create_volume(name), open_volume(name)) == (0, 0, 0)
@ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p)
def complete_read(context, status, message):
    if child_pids == [0]:
        os._exit(1)
    child_pids.append(-1 if child_pids else ctypes.PyDLL(None).fork())
for _ in range(2):
    library.evac_submit_read(volume, ctypes.c_uint64(0), buffer, ctypes.c_size_t(512),
                             complete_read, None)
while len(child_pids) < 2:
    if sys.argv[3] == "0":
        time.sleep(0.01)
        continue
    status = library.evac_poll(client, ctypes.c_uint64(10**7), ctypes.byref(ctypes.c_size_t()))
    if child_pids == [0]:
        os._exit(0 if status != 0 and b"fork" in library.evac_get_error_message() else 2)
assert os.wait()[1] == 0
assert library.evac_read(volume, ctypes.c_uint64(0), buffer, ctypes.c_size_t(512)) == 0
""")


def test_signal_stays_pending_for_the_application(module_cluster, flags):
    run_script(module_cluster.directory, flags, """
assert open_client() == 0
assert signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]) == set()
os.kill(os.getpid(), signal.SIGTERM)
assert open_volume(b"absent") != 0
assert signal.sigpending() == {signal.SIGTERM}
""")


def test_forked_child_keeps_no_connection_open(module_cluster, flags):
    run_script(module_cluster.directory, flags, """
def count_sockets():
    return sum(os.path.exists(path) and os.readlink(path).startswith("socket:")
               for path in map("/proc/self/fd/{}".format, range(3, 1024)))
assert open_client() == 0 and open_volume(b"absent") != 0 and count_sockets() > 0
if os.fork() == 0:
    os._exit(count_sockets())
assert os.wait()[1] == 0
""")


def test_opening_is_repeated_until_io_timeout(tmp_path, base_port, flags):
    config_path = tmp_path / "client.toml"
    config_path.write_text(f'controllers = ["127.0.0.1:{base_port}"]\n')
    run_script(config_path, flags, """
assert open_client(timeout_ms=11000) == 0 and open_volume(b"scans") != 0
assert b"timeout=11s" in library.evac_get_error_message(), library.evac_get_error_message()
""")


def test_opening_and_creating_honour_io_timeout(tmp_path, base_port, flags):
    config_path = tmp_path / "client.toml"
    config_path.write_text(f'controllers = ["127.0.0.1:{base_port}"]\n')
    run_script(config_path, flags, """
assert open_client(timeout_ms=300) == 0
for call in (open_volume, create_volume):
    assert call(b"scans") != 0
    assert b"timeout=0.3s" in library.evac_get_error_message(), library.evac_get_error_message()
""")


def test_host_name_lookup_fails_at_the_thread_limit(tmp_path, base_port, flags):
    config_path = tmp_path / "client.toml"
    config_path.write_text(f'controllers = ["localhost:{base_port}"]\n')
    run_script(config_path, flags, """
assert open_client(timeout_ms=300) == 0
resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
if os.getuid() == 0:
    os.setuid(65534)  # The limit does not apply to root.
assert open_volume(b"scans") != 0
""")


@pytest.fixture(scope="module")
def cluster_with_24_shards(tmp_path_factory):
    with open_cluster(tmp_path_factory.mktemp("shards"), disks_per_server=4, threads=4,
                      extent_size="64KiB", tls=True) as cluster:
        yield cluster


# The limits allow connections to all 6 servers, and to 4.
@pytest.mark.parametrize("limit", [24, 18])
def test_leaves_a_third_of_the_file_descriptors(cluster_with_24_shards, flags, limit):
    run_script(cluster_with_24_shards.directory, flags, f"limit = {limit}\n" + """
def list_descriptors():
    paths = (f"/proc/self/fd/{number}" for number in range(limit))
    return {(path, os.readlink(path)) for path in paths if os.path.lexists(path)}
def transfer_blocks():
    data, copy = os.urandom(size), ctypes.create_string_buffer(size)
    assert library.evac_write(volume, ctypes.c_uint64(0), data, ctypes.c_size_t(size)) == 0
    assert library.evac_read(volume, ctypes.c_uint64(0), copy, ctypes.c_size_t(size)) == 0
    assert copy.raw == data
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
while len(list_descriptors()) < limit // 3:
    os.dup(1)
name, size = f"limit-{limit}-{sys.argv[3]}".encode(), 8 << 20
assert (open_client(), create_volume(name, size), open_volume(name)) == (0, 0, 0)
for _ in range(3):
    transfer_blocks()
    assert len(list_descriptors()) < limit
descriptors = list_descriptors()
transfer_blocks()
assert (list_descriptors() <= descriptors) == (limit == 24)
""")


def test_write_needs_no_copy_of_its_whole_source(tmp_path, flags):
    with open_cluster(tmp_path, disks_per_server=1, disk_size="256MiB") as cluster:
        run_script(cluster.directory, flags, """
import mmap
def write_bytes(offset, source):
    length = ctypes.c_size_t(len(source))
    return library.evac_write(volume, ctypes.c_uint64(offset), source, length)
assert (open_client(), create_volume(b"scans", 66 << 20), open_volume(b"scans")) == (0, 0, 0)
data = os.urandom(65 << 20)
assert write_bytes(512, data) == 0, library.evac_get_error_message()
image = (ctypes.c_char * (1 << 30)).from_buffer(mmap.mmap(-1, 1 << 30))
used_size = int(open("/proc/self/statm").read().split()[0]) * mmap.PAGESIZE
resource.setrlimit(resource.RLIMIT_AS, (used_size + (512 << 20), resource.RLIM_INFINITY))
assert write_bytes(0, image) != 0 and b"is outside volume" in library.evac_get_error_message()
assert library.evac_read(volume, ctypes.c_uint64(512), image, ctypes.c_size_t(len(data))) == 0
assert image[:len(data)] == data
""")


def test_submitted_writes_share_a_bounded_memory(tmp_path, flags):
    with open_cluster(tmp_path, disks_per_server=1, disk_size="256MiB") as cluster:
        run_script(cluster.directory, flags, """
import time
def get_peak_size():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
assert (open_client(), create_volume(b"scans", 16 << 20), open_volume(b"scans")) == (0, 0, 0)
data, statuses, first_peak_size = os.urandom(16 << 20), [], get_peak_size()
completion_type = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p)
completion = completion_type(lambda context, status, message: statuses.append(status))
length = ctypes.c_size_t(len(data))
for _ in range(64):
    library.evac_submit_write(volume, ctypes.c_uint64(0), data, length, completion, None)
while len(statuses) < 64:
    if sys.argv[3] == "1":
        library.evac_poll(client, ctypes.c_uint64(10**8), ctypes.byref(ctypes.c_size_t()))
    else:
        time.sleep(0.1)
assert statuses == [0] * 64 and get_peak_size() - first_peak_size < 640 << 20, get_peak_size()
image = ctypes.create_string_buffer(len(data))
assert library.evac_read(volume, ctypes.c_uint64(0), image, length) == 0 and image.raw == data
""")


def test_clients_that_read_once_stay_within_the_volume_limit(module_cluster, flags):
    name = f"limited-{flags}"
    module_cluster.create_volume(name, "1MiB")
    module_cluster.run("volume", "limit", name, "--bandwidth=2MiB")
    run_script(module_cluster.directory, flags, f"""
import time
start_time, buffer = time.monotonic(), ctypes.create_string_buffer(1 << 20)
for _ in range(4):
    assert open_client() == 0 and open_volume(b"{name}") == 0
    assert library.evac_read(volume, ctypes.c_uint64(0), buffer, ctypes.c_size_t(1 << 20)) == 0
    library.evac_close_volume(volume)
    library.evac_close_client(client)
assert time.monotonic() - start_time >= 1.5
""")
