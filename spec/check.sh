#!/usr/bin/env bash
# Runs the searches of checks.txt in parallel; see README.md.
set -euo pipefail

readonly USAGE="usage: check.sh [--deep] [--jobs COUNT] [--only REGEX] [--trace]"
SPEC_DIRECTORY=$(dirname "$(realpath "$0")")
readonly SPEC_DIRECTORY

fail() {
  echo "check.sh: $*" >&2
  exit 2
}

# Prints the lines of checks.txt whose tier matches $1 and whose text matches $2.
list_checks() {
  grep -E "^($1) \|" "$SPEC_DIRECTORY/checks.txt" | grep -E -e "$2" || true
}

# Fails unless checks.txt has a search without each rule of the models.
verify_rule_coverage() {
  local rule
  while read -r rule; do
    [[ -n $(list_checks quick "REMOVED_RULE=$rule( |$)") ]] ||
      fail "checks.txt has no search with REMOVED_RULE=$rule"
  done < <(sed -n '/^  no_rule,$/,/}/p' "$SPEC_DIRECTORY"/{,*/}*.pml |
    grep -Eo '\w+' | grep -vx no_rule)
}

# Builds and runs the verifier in the current directory. $1 is the compiler's optimization option,
# and the other arguments are NAME=VALUE parameters, of which MODEL selects the file.
run_search() {
  local optimization=$1 model=protocol
  shift
  if [[ $* =~ MODEL=([a-z_]+) ]]; then model=${BASH_REMATCH[1]}; fi
  cp -r "$SPEC_DIRECTORY"/. . &&
    spin "${@/#/-D}" -a "$model.pml" &&
    gcc -w "$optimization" -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM="$MEMORY_LIMIT_MIB" -o pan pan.c &&
    ./pan -n -m100000 -w22
}

# Prints why the output in `log` does not show outcome $1 and reach the states $2, if it does not.
find_problem() {
  local expected=$1 state
  if [[ $expected != safe ]]; then
    grep -q '^pan:1: assertion violated' log && ! grep -q 'invalid array index' log ||
      echo "no counterexample"
  elif grep -q '^pan:1:' log; then
    echo "counterexample"
  elif ! grep -q 'errors: 0$' log || grep -Eq 'Search not completed|depth too small' log; then
    echo "incomplete search"
  else
    for state in $2; do
      grep -qx "reached $state" log || echo "unreachable state $state"
    done
  fi
}

# Runs one line of checks.txt in a new directory below WORK_DIRECTORY.
run_check() {
  local expected parameters states problem state_count optimization=-O1
  local -a definitions
  IFS='|' read -r _ expected parameters states <<<"$1"
  expected=${expected// /}
  read -ra definitions <<<"$parameters"
  if [[ $expected != safe ]]; then
    definitions+=("PROPERTY=$expected")
    # Most counterexamples take less time to find than the optimizer takes.
    optimization=-O0
  fi
  cd "$(mktemp -d -p "$WORK_DIRECTORY")" || return 1
  run_search "$optimization" "${definitions[@]}" >log 2>&1 || true
  problem=$(find_problem "$expected" "$states")
  state_count=$(awk '/states, stored/ { print $1 }' log)
  printf '%-4s %-15s %9s states %4d s %s\n' "$([[ -z $problem ]] && echo ok || echo FAIL)" \
    "$expected" "$state_count" "$SECONDS" "$parameters"
  [[ -z $problem ]] || { echo "$problem"; head -n 20 log | cut -c 1-200; } | sed 's/^/     /'
  if [[ $PRINT_TRACE == true ]] && compgen -G '*.trail' >/dev/null; then ./pan -r; fi
  [[ -z $problem ]]
}

tiers=quick
job_count=$(nproc)
pattern=.
export MEMORY_LIMIT_MIB=2000 PRINT_TRACE=false
while (($# > 0)); do
  case $1 in
    --deep) tiers='quick|deep' MEMORY_LIMIT_MIB=6000 ;;
    --jobs) job_count=${2-} && shift ;;
    --only) pattern=${2-} && shift ;;
    --trace) PRINT_TRACE=true ;;
    *) fail "unknown argument '$1'; $USAGE" ;;
  esac
  shift || fail "an option lacks its value; $USAGE"
done
[[ $job_count =~ ^[1-9][0-9]*$ ]] || fail "--jobs=$job_count is not a positive integer"
for program in spin gcc; do
  command -v "$program" >/dev/null || fail "$program is not installed"
done

verify_rule_coverage
checks=$(list_checks "$tiers" "$pattern")
[[ -n $checks ]] || fail "--only=$pattern matches no line of checks.txt"

WORK_DIRECTORY=$(mktemp -d)
trap 'rm -rf "$WORK_DIRECTORY"' EXIT
export WORK_DIRECTORY SPEC_DIRECTORY
export -f run_check run_search find_problem
# shellcheck disable=SC2016 # The inner shell expands $1.
if xargs -d '\n' -n 1 -P "$job_count" bash -c 'run_check "$1"' _ <<<"$checks"; then
  echo "All $(wc -l <<<"$checks") searches had the expected outcome."
else
  echo "Some searches did not have the expected outcome." >&2
  exit 1
fi
