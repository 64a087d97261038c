#!/usr/bin/env bash
# Builds release 0.3 from the git history as build-previous/evac, from which the upgrade tests start.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=b08da44
[[ ! -e build-previous/$commit ]] || exit 0
rm -rf build-previous
mkdir -p build-previous/source
git archive "$commit" | tar -x -C build-previous/source
cd build-previous/source
# The tests need no speed, and relative paths let another checkout use the compiler cache.
sed -i 's/-O2 -gline-tables-only/-O0/; s/-ffile-prefix-map=[^)]*//' cmake/compiler.cmake
cmake --preset release --log-level=WARNING
CCACHE_BASEDIR=$PWD cmake --build build --parallel "$(nproc)" --target evac
cd ..
mv source/build/bin/evac evac
rm -rf source
touch "$commit"
