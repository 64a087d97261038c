#!/usr/bin/env bash
# Usage: tools/lint.sh [format|includes|links|python|shell|javascript|planted_bugs|tidy|standalone]...
# Runs the named linters, or all of them. `tidy` needs build/compile_commands.json.
# shellcheck disable=SC2317 # The linters are called by name.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

# Prints the NUL-terminated paths of the source files that match the `find` expression.
find_sources() {
  find . \( -path './build*/*' -o -path './dist*/*' -o -name '.?*' ! -name .ci \) -prune -o \
    -type f \( "$@" \) -print0 | sort -z
}

lint_format() {
  find_sources -name '*.cc' -o -name '*.h' -o -name '*.c' |
    xargs -0 -P "$(nproc)" -n 16 clang-format-19 --dry-run --Werror
}

lint_includes() { /usr/bin/python3 tools/check_includes.py; }

lint_links() { /usr/bin/python3 tools/check_links.py; }

# mypy checks each directory alone, because scripts in different ones may have the same name.
lint_python() {
  find_sources -name '*.py' | xargs -0 /usr/bin/python3 -m flake8 &&
    find_sources -name '*.py' ! -path './tests/*' | xargs -0 dirname -z | sort -zu |
    xargs -0 -n 1 /usr/bin/python3 -m mypy
}

lint_shell() {
  find_sources -name '*.sh' -o -name '*.bash' -o -path ./.ci/run -o -path './packaging/evac-*' \
    -o -path './packaging/debian/*' | xargs -0 shellcheck
}

lint_javascript() {
  # Debian's eslint has its modules there, which only Debian's own Node.js searches by default.
  find_sources -name '*.js' | NODE_PATH=/usr/share/nodejs xargs -0 eslint --format unix
}

lint_tidy() { tools/check_tidy.py; }

lint_standalone() { tools/check_standalone.py; }

lint_planted_bugs() { tests/simulation/check_planted_bugs.py --patterns-only; }

(($# > 0)) || set -- format includes links python shell javascript planted_bugs tidy standalone
status=0
for linter in "$@"; do
  if ! declare -F "lint_$linter" >/dev/null; then
    echo "unknown linter '$linter'. $(sed -n '2s/^# //p' tools/lint.sh)" >&2
    exit 2
  fi
  if ! "lint_$linter"; then
    echo "linter '$linter' failed" >&2
    status=1
  fi
done
exit "$status"
