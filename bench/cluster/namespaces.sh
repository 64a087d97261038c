#!/bin/bash
# Runs COMMAND on a cluster whose servers have private network namespaces on this machine. Needs root.
#
#   bench/cluster/namespaces.sh DIRECTORY SERVER_COUNT COMMAND
#
# COMMAND is evaluated once the volumes are filled, and can call:
#   cap_links MBIT      caps each server's link, each way
#   cap_uplink MBIT     caps the link that the last two servers share
#   stop_server INDEX
#   measure STEP...     runs the load and the steps of storm.py, and prints the report
set -euo pipefail
[[ -n ${EVAC_IN_NAMESPACE:-} ]] || EVAC_IN_NAMESPACE=1 exec unshare --net "$0" "$@"

programs=$(dirname "$(realpath "$0")")
mkdir "$1"
directory=$(realpath "$1")
server_count=$2
export PYTHONPATH=$programs/../.. EVAC_CLUSTER=$directory/control-0/client.toml
process_ids=() namespaces=() routers=() server_ids=()
trap 'kill -KILL "${process_ids[@]}" 2> /dev/null' EXIT

run_in() { nsenter --target "$1" --net "${@:2}"; }

# create_namespace ROUTER PORT PREFIX sets `namespace`. It is routed, not bridged, so that the
# router's queue exerts no backpressure on the sending socket.
create_namespace() {
  unshare --net sleep infinity &
  namespace=$!
  process_ids+=("$namespace")
  while [[ /proc/$namespace/ns/net -ef /proc/$$/ns/net ]]; do sleep 0.01; done
  run_in "$1" sh -ec "ip link add $2 type veth peer name eth0 netns $namespace
    ip address add $3.1/24 dev $2; ip link set $2 gso_max_size 16384 up
    sysctl -qw net.ipv4.ip_forward=1"
  run_in "$namespace" sh -ec "ip address add $3.2/24 dev eth0; ip link set lo up
    ip link set eth0 gso_max_size 16384 up; ip route add default via $3.1"
}

# start_roles NAMESPACE NAME INDEX ADDRESS ROLE...
start_roles() {
  local role path=$directory/$2-$3
  "$programs/configure.py" --index "$3" --address "$4" --roles "${@:5}" \
    --etcd-hosts 10.9.0.{1,2,3} --config-directory "$path" --data-directory "$path"
  for role in "${@:5}"; do
    nsenter --target "$1" --net evac run "$path/$role.toml" &> "$path/$role.log" &
    process_ids+=($!)
  done
}

# cap_link ROUTER PORT NAMESPACE MBIT
cap_link() {
  run_in "$1" tc qdisc replace dev "$2" root tbf rate "$4mbit" burst 32k limit 4m
  run_in "$3" tc qdisc replace dev eth0 root tbf rate "$4mbit" burst 32k limit 4m
}

cap_links() {
  for index in "${!namespaces[@]}"; do
    cap_link "${routers[index]}" "port$index" "${namespaces[index]}" "$1"
  done
}

cap_uplink() { cap_link $$ uplink "$rack" "$1"; }

stop_server() { kill -KILL "${server_ids[$1]}"; }

run_load() {
  "$programs/load.py" "$@" --index 0 --volume-count $((2 * server_count)) \
    --thread-count 2 --output-directory "$directory" --state-directory "$directory" >&2
}

measure() {
  local step seconds=20
  for step; do seconds=$((seconds + ${step#*:})); done
  rm -f "$directory/status.jsonl"
  run_load mixed --rate $((550 * server_count)) --duration $((seconds + 3)) &
  local load_id=$!
  sleep 20
  "$programs/storm.py" --output-directory "$directory" "$@"
  wait "$load_id"
  "$programs/report.py" "$directory"
}

ip link set lo up
for index in 0 1 2; do
  ip address add "10.9.0.$((index + 1))/32" dev lo
  start_roles $$ control "$index" "10.9.0.$((index + 1))" etcd controller
done
create_namespace $$ uplink 10.7.0
rack=$namespace
for ((index = 0; index < server_count; ++index)); do
  routers+=($((index < server_count - 2 ? $$ : rack)))
  ((routers[index] == $$)) || ip route add "10.8.$index.0/24" via 10.7.0.2
  create_namespace "${routers[index]}" "port$index" "10.8.$index"
  namespaces+=("$namespace")
  start_roles "$namespace" server "$index" "10.8.$index.2" storage
  server_ids+=("${process_ids[-1]}")
done
timeout 90 sh -c "until [ \$(evac disk list --ids | wc -w) = $((20 * server_count)) ]; do sleep 1; done"
evac sim timing off >&2
run_load create
run_load fill
run_load prefill
evac sim timing on >&2
eval "$3"
