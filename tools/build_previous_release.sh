#!/usr/bin/env bash
# Builds releases 0.3 and 0.4 from the git history in build-previous, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

# Arguments: commit, name of the program.
build_release() (
  [[ ! -e build-previous/$1 ]] || exit 0
  rm -rf build-previous/source
  mkdir -p build-previous/source
  git archive "$1" | tar -x -C build-previous/source
  cd build-previous/source
  # The tests need no speed, and relative paths let another checkout use the compiler cache.
  sed -i 's/[^"]* -gline-tables-only/-O0/; s/-ffile-prefix-map=[^)]*//' cmake/compiler.cmake
  cmake --preset release --log-level=WARNING
  CCACHE_BASEDIR=$PWD cmake --build build --parallel "$(nproc)" --target evac
  cd ..
  mv source/build/bin/evac "$2"
  rm -rf source
  touch "$1"
)

build_release b08da44 evac
build_release 5fb9a57c evac-0.4
