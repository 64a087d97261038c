#!/usr/bin/env bash
# Usage: tools/install_packages.sh LIST...
# Installs the Debian packages of the list files that are missing.
# A line `NAME [ARCHITECTURE]` applies only to that architecture.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system: install the equivalents of the packages in $* yourself." >&2
  exit 0
fi

# shellcheck disable=SC2016 # The format is for dpkg-query, not the shell.
installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p' | sort -u)
listed=$(sed "/^#/d; /^$/d; s/ \[$(dpkg --print-architecture)]$//; /\[/d" "$@" | sort -u)
mapfile -t missing < <(comm -23 <(echo "$listed") <(echo "$installed"))
((${#missing[@]} > 0)) || exit 0

echo "Installing Debian packages: ${missing[*]}" >&2
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo is missing. Run as root: apt-get update && apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
# An unrelated package source can fail to update; the installation reports what matters.
"${apt_get[@]}" update >&2 || echo "apt-get update failed; using the existing package lists" >&2
"${apt_get[@]}" install --yes --no-install-recommends "${missing[@]}" >&2
