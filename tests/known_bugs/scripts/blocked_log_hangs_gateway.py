"""A gateway whose log reader has stalled stops serving at its next log line, and `health` stays ok.

The log line is the warning for a failed read of another volume, which has been purged.
Correct: the requests continue, or `health` is not ok.
Usage: blocked_log_hangs_gateway.py [--control]     (--control: the reader keeps reading)
"""

import re
import time

import nbd
from platform_harness import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    LogPipe,
    VerifiedLoad,
    log_message,
    run_case,
)


def run_test():
    with Cluster() as cluster:
        pipe = LogPipe()
        cluster.cleanups.callback(pipe.reader.kill)
        cluster.edit_configuration("gateway-0", r"^threads = .*\n", "")
        cluster.edit_configuration("gateway-0", r"^role = ", "threads = 1\nrole = ")
        cluster.restart_process("gateway-0", stderr=pipe.write_descriptor)
        time.sleep(1)
        cluster.create_volume("scans", 64)
        cluster.create_volume("other", 1)
        load = VerifiedLoad(cluster, "scans", 64)
        reader = cluster.connect_volume("other:read-only")
        time.sleep(2)
        if not IS_CONTROL:
            pipe.stall_reader()
        payload = nbd.Buffer.from_bytearray(bytearray(BLOCK_SIZE))
        cluster.run_command("volume", "delete", "other", "--purge")
        time.sleep(1)
        reader.aio_pread(payload, 0)
        reader.poll(100)
        time.sleep(30)
        status, summary, metrics = (
            cluster.get_status(),
            load.check_history(),
            cluster.get_metrics(0),
        )
        cluster.log_command("process", "list")
        log_message(
            {
                name: value
                for name, value in metrics.items()
                if re.match("evac_(client_[pw]|health)", name)
            }
        )
        pipe.resume_reader()
        log_message("after the reader resumes:", load.stop_requests())
        return (
            summary["longest_seconds"] < 20 or status["health"] != "ok",
            (
                f"longest request {summary['longest_seconds']} s;"
                f" health={status['health']} checks={status['checks']}"
            ),
        )


run_case(run_test)
