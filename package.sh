#!/usr/bin/env bash
# Usage: ./package.sh [OUTPUT_DIRECTORY]
# Builds the Debian package in OUTPUT_DIRECTORY (default: dist) and prints its path.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:-$(dirname "$0")/dist}")
cd "$(dirname "$0")"
tools/install_packages.sh <(printf '%s\n' dpkg-dev file)
./build.sh release evac evac_library >&2
cpack --config build/CPackConfig.cmake -B "$output_directory" >&2
rm -rf "$output_directory/_CPack_Packages"
find "$output_directory" -maxdepth 1 -name 'evacstore_*.deb' -printf '%T@ %p\n' | sort -n | tail -n 1 |
  cut -d ' ' -f 2-
