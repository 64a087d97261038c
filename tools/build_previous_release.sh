#!/usr/bin/env bash
# Builds the earlier releases from the git history, from which the upgrade tests start.
set -euo pipefail
cd "$(dirname "$0")/.."

build_release() {
  local commit=$1 directory=$2
  [[ ! -e $directory/$commit ]] || return 0
  rm -rf "$directory"
  mkdir "$directory"
  git archive "$commit" | tar -x -C "$directory"
  "$directory/build.sh"
  touch "$directory/$commit"
}

build_release 896939c build-previous
build_release 9d38269 build-previous-0.2
