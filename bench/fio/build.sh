#!/bin/bash
# Builds the fio engines libevac_fio.so and libverify_fio.so in BUILD_DIRECTORY/lib. The first needs
# libevac, which `./build.sh release evac_library` builds.
# Usage: bench/fio/build.sh [BUILD_DIRECTORY]
#
# Debian ships no fio headers, so this downloads the source package of the installed fio from the
# configured mirrors into BUILD_DIRECTORY/fio. It does not change the system's apt configuration.
set -euo pipefail

repository_root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
build_directory=$(realpath "${1:-$repository_root/build}")
work_directory=$build_directory/fio
source_directory=$work_directory/source

download_source() {
  local apt_options=(
    -qq -o "Dir::Etc::SourceList=$work_directory/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$work_directory/lists" -o "Dir::Cache=$work_directory/cache"
    -o "APT::Sandbox::User=$(id -un)"
  )
  mkdir -p "$work_directory/lists/partial" "$work_directory/cache" "$source_directory"
  # shellcheck disable=SC2016 # apt expands these fields itself.
  apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' \
    'Origin: Debian' 'Component: main' | sort -u >"$work_directory/sources.list"
  if [[ ! -s $work_directory/sources.list ]]; then
    echo "apt knows no Debian mirror; run apt-get update first" >&2
    exit 1
  fi
  apt-get "${apt_options[@]}" update
  local version
  version=$(dpkg-query --show --showformat='${source:Version}' fio)
  (cd "$work_directory" && apt-get "${apt_options[@]}" source --download-only "fio=$version")
  tar -xf "$work_directory"/fio_*.orig.tar.gz -C "$source_directory" --strip-components=1
  (cd "$source_directory" && ./configure --cc=clang-19 --disable-native >/dev/null)
}

[[ -f $source_directory/config-host.h ]] || download_source

# Usage: compile_engine SOURCE_NAME LIBRARY_NAME [OPTION...]
compile_engine() {
  clang-19 -O2 -Wall -Wextra -Werror -shared -fPIC -D_GNU_SOURCE -DBITS_PER_LONG=64 \
    -isystem "$source_directory" -include "$source_directory/config-host.h" \
    "$repository_root/bench/fio/$1" "${@:3}" -o "$build_directory/lib/$2"
  echo "$build_directory/lib/$2"
}

# shellcheck disable=SC2016 # The dynamic loader expands $ORIGIN.
compile_engine engine.c libevac_fio.so -I "$repository_root/include" -L "$build_directory/lib" \
  -levac -Wl,-rpath,'$ORIGIN'
compile_engine verify_engine.c libverify_fio.so
