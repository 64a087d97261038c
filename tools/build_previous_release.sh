#!/usr/bin/env bash
# Builds the previous release from the git history as build-previous/build/bin/evac, from which the
# upgrade tests start.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly commit=896939c directory=build-previous
[[ ! -e $directory/$commit ]] || exit 0
rm -rf "$directory"
mkdir "$directory"
git archive "$commit" | tar -x -C "$directory"
"$directory/build.sh"
touch "$directory/$commit"
