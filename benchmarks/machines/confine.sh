#!/usr/bin/env bash
# Runs a program that takes its control group to have a limit on memory. serve.sh calls this in a mount namespace of its own.
#
#   confine.sh MIB COMMAND...
#
# Nothing enforces the limit, because the machine's control groups may belong to whatever started us.
set -euo pipefail

mount -t tmpfs none /sys/fs/cgroup
mkdir /sys/fs/cgroup/memory
echo $(($1 << 20)) | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
exec "${@:2}"
