#!/usr/bin/env bash
# Usage: tools/fuzz.sh SECONDS
# Runs the targets of `./build.sh fuzz fuzz_targets` in parallel. The corpus, log and crashing
# inputs of the target NAME are kept in build-fuzz/runs/NAME.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:?usage: tools/fuzz.sh SECONDS}
declare -A pids
for source in tests/fuzz/*.cc; do
  name=$(basename "$source" .cc)
  run_directory=build-fuzz/runs/$name
  mkdir -p "$run_directory/corpus"
  "build-fuzz/bin/$name" -max_total_time="$seconds" -artifact_prefix="$run_directory/" \
    "$run_directory/corpus" >"$run_directory/log" 2>&1 &
  pids[$name]=$!
done

status=0
for name in "${!pids[@]}"; do
  if wait "${pids[$name]}"; then
    echo "$name: $(tail -n 1 "build-fuzz/runs/$name/log")"
  else
    echo "$name FAILED:"
    tail -n 80 "build-fuzz/runs/$name/log"
    status=1
  fi
done
exit "$status"
