#!/usr/bin/env bash
# Usage: ./demo.sh
# Builds evacstore and drains a failing disk of a temporary local cluster under verified traffic.
set -euo pipefail
cd "$(dirname "$0")"
./build.sh
PATH=$PWD/build/bin:$PATH exec packaging/evac-demo
