#!/usr/bin/env bash
# Usage: ./test.sh [STEP...]
# Installs the missing Debian packages, builds, and runs the steps:
#   lint         clang-format, component dependencies, flake8, mypy, shellcheck and eslint
#   unit         the C++ unit tests and the deterministic simulation
#   spec         the Spin model of the protocol
#   integration  black-box tests of real processes; PYTEST_ADDOPTS passes options to pytest
#   tidy         clang-tidy, which starts early and uses the cores that other steps leave idle
#   asan, tsan   the C++ tests and a cluster test under ASan with UBSan, or under TSan
#   fuzz         each libFuzzer target for FUZZ_SECONDS (default: 20)
#   all          all of the above
# The default is all. With fewer than 8 cores it is the first four steps, because each of the
# others compiles the whole project again.
# shellcheck disable=SC2317 # The steps are called by name.
set -euo pipefail
cd "$(dirname "$0")"

readonly basic_steps=(lint unit spec integration)
readonly recompiling_steps=(asan tsan fuzz tidy)
core_count=$(nproc)

# Arguments: preset, build directory, options of ctest.
run_ctest() {
  ./build.sh "$1" evac test_programs
  ctest --test-dir "$2" --parallel "$core_count" --output-on-failure --no-tests=error \
    --timeout 900 "${@:3}"
}

# Each worker runs a cluster of 14 processes.
run_pytest() {
  local worker_count=$((core_count / 4))
  ((worker_count >= 1)) || worker_count=1
  ((worker_count <= 8)) || worker_count=8
  /usr/bin/python3 -m pytest --numprocesses "$worker_count" --durations 10 "$@"
}

# The simulation is 20 times slower here, so only its determinism test runs a few seeds.
run_sanitizer() {
  run_ctest "$1" "build-$1" --exclude-regex simulation_seeds
  EVAC_BINARY=build-$1/bin/evac run_pytest tests/integration/test_cli_lifecycle.py
}

step_lint() { tools/lint.sh format includes python shell javascript; }
step_unit() { run_ctest release build; }
step_spec() { [[ ! -f spec/check.sh ]] || spec/check.sh; }
step_integration() { run_pytest tests/integration tests/history; }
step_tidy() {
  cat build/tidy.log
  return "$tidy_status"
}
step_asan() { UBSAN_OPTIONS=print_stacktrace=1 run_sanitizer asan; }
step_tsan() { TSAN_OPTIONS="suppressions='$PWD/tools/tsan_suppressions.txt'" run_sanitizer tsan; }
step_fuzz() {
  ./build.sh fuzz fuzz_targets
  tools/fuzz.sh "${FUZZ_SECONDS:-20}"
}

steps=("$@")
if [[ $* == all ]] || (($# == 0 && core_count >= 8)); then
  steps=("${basic_steps[@]}" "${recompiling_steps[@]}")
elif (($# == 0)); then
  steps=("${basic_steps[@]}")
  echo "Omitting ${recompiling_steps[*]} on $core_count cores; ./test.sh all includes them."
fi
for step in "${steps[@]}"; do
  if ! declare -F "step_$step" >/dev/null; then
    sed -n '/^# shellcheck/q; s/^# //p' test.sh >&2
    exit 2
  fi
done

tools/install_packages.sh tools/packages.txt tools/packages-test.txt
./build.sh

if [[ " ${steps[*]} " == *" tidy "* ]]; then
  # Job control gives it a process group, so that an interrupted run can end all its processes.
  set -m
  chrt --idle 0 tools/lint.sh tidy </dev/null >build/tidy.log 2>&1 &
  tidy_pid=$!
  set +m
  trap '[[ -v tidy_status ]] || kill -- "-$tidy_pid"' EXIT
fi

summary=()
status=0
for step in "${steps[@]}"; do
  echo "==> $step"
  start_seconds=$SECONDS
  # In a condition, the shell would ignore `set -e` inside the step.
  set +e
  if [[ $step == tidy && ! -v tidy_status ]]; then
    wait "$tidy_pid"
    tidy_status=$?
  fi
  (
    set -e
    "step_$step"
  )
  step_status=$?
  set -e
  outcome=passed
  ((step_status == 0)) || outcome=FAILED status=1
  summary+=("$(printf '%-12s %s in %d s' "$step" "$outcome" $((SECONDS - start_seconds)))")
done
printf '%s\n' "==> summary" "${summary[@]}"
exit "$status"
