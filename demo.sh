#!/usr/bin/env bash
# Usage: ./demo.sh
# Builds evacstore and drains a failing disk of a temporary local cluster under verified traffic.
# The cluster needs 3 GiB in TMPDIR (default: /var/tmp) and 500 ports from BASE_PORT (11300).
set -euo pipefail
cd "$(dirname "$0")"
./build.sh
PATH=$PWD/build/bin:$PATH

readonly disk=disk-1
work_directory=$(mktemp -d "${TMPDIR:-/var/tmp}/evacstore-demo.XXXXXX")
export EVAC_CLUSTER=$work_directory/cluster
readonly bench=(evac bench --volume-size 384MiB --via nbd --state "$work_directory/bench.state" --quiet)
traffic_pid=

clean_up() {
  if [[ -n $traffic_pid ]]; then
    kill "$traffic_pid" 2>/dev/null || true
    wait "$traffic_pid" || true
  fi
  [[ ! -f $EVAC_CLUSTER/cluster.toml ]] || evac cluster down >/dev/null
  rm -rf "$work_directory"
}
trap clean_up EXIT

print_step() { printf '\n==> %s\n' "$*"; }

wait_until_flagged() {
  local deadline=$((SECONDS + 30))
  until [[ $(evac disk show "$disk" --json) == *'"state": "drain'* ]]; do
    if ((SECONDS > deadline)); then
      echo "$disk was not flagged within 30 s" >&2
      return 1
    fi
    sleep 0.1
  done
}

start_seconds=$SECONDS
print_step "Starting 6 servers with 2 simulated hard disks each, 3 controllers, etcd and a gateway"
evac cluster up --disk-model hdd --disk-size 192MiB --gateways 1 --base-port "${BASE_PORT:-11300}"

print_step "Filling a volume through NBD"
"${bench[@]}" --mode prefill --request-size 1MiB

print_step "Starting client traffic: 200 requests a second, every read verified"
"${bench[@]}" --rate 200 --duration 1h >"$work_directory/traffic.txt" &
traffic_pid=$!
sleep 5
evac status

print_step "The SMART telemetry of $disk starts to show a failing drive"
evac sim degrade "$disk"
wait_until_flagged
evac disk show "$disk"

print_step "The risk score has started a drain"
evac disk wait "$disk"
evac disk list

print_step "What the client saw"
kill "$traffic_pid"
traffic_status=0
wait "$traffic_pid" || traffic_status=$?
traffic_pid=
cat "$work_directory/traffic.txt"
((traffic_status == 0)) || exit "$traffic_status"

print_step "$disk dies. Verifying every block, then every copy"
evac sim fail "$disk"
"${bench[@]}" --mode verify --request-size 1MiB --prefilled
evac fsck

print_step "No block was lost. The demo took $((SECONDS - start_seconds)) s after the build."
