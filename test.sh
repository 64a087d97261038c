#!/usr/bin/env bash
# Usage: ./test.sh [STEP...]
# Installs the missing Debian packages, builds, and runs the steps:
#   lint         clang-format, component dependencies, links, flake8, mypy, shellcheck and eslint
#   unit         the C++ unit tests and the deterministic simulation
#   spec         the Spin model of the protocol
#   smoke        black-box tests of the main paths, with real processes
#   integration  all black-box tests and the quick known_bugs; PYTEST_ADDOPTS has pytest's options
#   known_bugs   a script for each open bug, which is expected to fail
#   tidy         clang-tidy
#   standalone   each source file compiles alone, without a warning
#   asan, tsan   the C++ tests and a cluster test under ASan with UBSan, or under TSan
#   fuzz         each libFuzzer target for FUZZ_SECONDS (default: 20)
#   all          every test, as in CI
# The default is lint, unit and smoke. Spin, clang-tidy and the other builds start early, and use
# the cores that other steps leave idle.
# shellcheck disable=SC2317 # The steps are called by name.
set -euo pipefail
cd "$(dirname "$0")"

core_count=$(nproc)

# The programs whose tests run with each preset.
declare -A test_targets=(
  [release]="evac test_programs" [asan]="evac test_programs" [tsan]="evac unit_tests simulate"
)

# Arguments: preset, build directory, options of ctest.
run_ctest() {
  local targets
  read -ra targets <<<"${test_targets[$1]}"
  ./build.sh "$1" "${targets[@]}"
  ctest --test-dir "$2" --parallel "$core_count" --output-on-failure --no-tests=error \
    --timeout 900 "${@:3}"
}

# Each worker runs a cluster of 14 processes. With less than two cores for each, late heartbeats add
# faults that the tests did not inject.
run_pytest() {
  local worker_count=$((core_count / 2))
  ((worker_count >= 1)) || worker_count=1
  ((worker_count <= 16)) || worker_count=16
  # A stall of the machine's drive, as during a build, would make the clusters' disks slow.
  local parent_directory=${TMPDIR:-/tmp} directory
  if (($(df --block-size=1G --output=avail /dev/shm | tail -1) >= 32)) &&
    [[ $(findmnt --noheadings --output OPTIONS /dev/shm) != *noexec* ]]; then
    parent_directory=/dev/shm
  fi
  directory=$(mktemp --directory --tmpdir="$parent_directory" evac-tests-XXXX)
  # loadgroup assigns the tests one by one, so no worker ends with a batch of long ones.
  /usr/bin/python3 -m pytest --numprocesses "$worker_count" --dist loadgroup --durations 25 \
    --basetemp "$directory" "$@"
  rm -rf "$directory"
}

# The simulation is 20 times slower here, so only its determinism test runs a few seeds.
# Arguments: preset, pattern of the tests to omit.
run_sanitizer() {
  run_ctest "$1" "build-$1" --exclude-regex "$2"
  EVAC_BINARY=build-$1/bin/evac run_pytest tests/integration/test_cli_lifecycle.py
}

step_lint() { tools/lint.sh format includes links python shell javascript planted_bugs; }
step_unit() { run_ctest release build; }
step_smoke() { run_pytest tests/integration/test_{cli_lifecycle,drain,nbd}.py; }
step_integration() {
  ./build.sh release test_programs
  bench/fio/build.sh
  run_pytest -rfEsxX tests/known_bugs tests/integration tests/history
}
step_known_bugs() {
  ./build.sh release evac_library
  EVAC_ALL_KNOWN_BUGS=1 run_pytest -rfEsxX tests/known_bugs
}
step_asan() { UBSAN_OPTIONS=print_stacktrace=1 run_sanitizer asan simulation_seeds; }
# The simulation has one thread.
step_tsan() {
  TSAN_OPTIONS="suppressions='$PWD/tools/tsan_suppressions.txt'" \
    run_sanitizer tsan 'simulation_(seeds|harness)'
}
step_fuzz() { tools/fuzz.sh "${FUZZ_SECONDS:-20}"; }

# The part of each step that runs in the background. Some steps have no other part.
declare -A preparations=(
  [asan]="./build.sh asan ${test_targets[asan]}"
  [tsan]="./build.sh tsan ${test_targets[tsan]}"
  [fuzz]="./build.sh fuzz fuzz_targets"
  [spec]="spec/check.sh"
  [tidy]="tools/lint.sh tidy"
  [standalone]="tools/lint.sh standalone"
)
# Without the git history, the tests that need the previous release are skipped.
if [[ $(git rev-parse --is-shallow-repository 2>/dev/null) == false ]]; then
  preparations[integration]=tools/build_previous_release.sh
fi

steps=("$@")
if [[ $* == all ]]; then
  # The clusters' timeouts need an idle machine, so their tests follow all background work.
  steps=(lint unit asan tsan fuzz spec tidy standalone integration)
elif (($# == 0)); then
  steps=(lint unit smoke)
fi
for step in "${steps[@]}"; do
  if [[ ! -v preparations[$step] && $(type -t "step_$step") != function ]]; then
    sed -n '/^# shellcheck/q; s/^# //p' test.sh >&2
    exit 2
  fi
done

tools/install_packages.sh tools/packages.txt tools/packages-test.txt
./build.sh release build.ninja

declare -A preparation_pids=()
stop_preparations() {
  for pid in "${preparation_pids[@]}"; do kill -- "-$pid"; done
}
trap stop_preparations EXIT
# Job control gives each a process group, so that an interrupted run can end all its processes.
set -m
for step in "${steps[@]}"; do
  [[ -v preparations[$step] ]] || continue
  # The variable limits the result of nproc, and so the memory that all steps need together.
  OMP_NUM_THREADS=$(((core_count + 2) / 3)) \
    chrt --idle 0 bash -c "${preparations[$step]}" </dev/null >"build/$step.log" 2>&1 &
  preparation_pids[$step]=$!
done
set +m
./build.sh

summary=()
status=0
for step in "${steps[@]}"; do
  echo "==> $step"
  start_seconds=$SECONDS
  # In a condition, the shell would ignore `set -e` inside the step.
  set +e
  preparation_status=0
  if [[ -v preparation_pids[$step] ]]; then
    wait "${preparation_pids[$step]}"
    preparation_status=$?
    unset "preparation_pids[$step]"
    grep -v '^\[[0-9/]*\] ' "build/$step.log"
  fi
  (
    set -e
    ((preparation_status == 0))
    [[ $(type -t "step_$step") != function ]] || "step_$step"
  )
  step_status=$?
  set -e
  outcome=passed
  ((step_status == 0)) || outcome=FAILED status=1
  summary+=("$(printf '%-12s %s in %d s' "$step" "$outcome" $((SECONDS - start_seconds)))")
done
printf '%s\n' "==> summary" "${summary[@]}" "total        $SECONDS s"
exit "$status"
