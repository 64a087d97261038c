#!/usr/bin/env bash
# Usage: ./build.sh [PRESET [TARGET...]]
# Installs the missing Debian packages and builds build/bin/evac.
# PRESET is release (the default), asan, tsan or fuzz; the last three build in build-PRESET.
set -euo pipefail
cd "$(dirname "$0")"

preset=${1:-release}
targets=("${@:2}")
case $preset in
  release) build_directory=build ;;
  asan | tsan | fuzz) build_directory=build-$preset ;;
  *)
    sed -n '2,4s/^# //p' build.sh >&2
    exit 2
    ;;
esac

tools/install_packages.sh tools/packages.txt
# A build directory that was copied from another path must be configured from scratch.
if [[ ! -f $build_directory/build.ninja ]] ||
  ! [[ $(sed -n 's/^CMAKE_HOME_DIRECTORY:INTERNAL=//p' "$build_directory/CMakeCache.txt") -ef . ]]; then
  cmake --preset "$preset" --fresh --log-level=WARNING
fi
cmake --build "$build_directory" --parallel "$(nproc)" --target "${targets[@]:-evac}"
