#!/usr/bin/env bash
# Runs a command with a loopback interface of its own, if there is the privilege to make one. Otherwise another test
# could take the ports of a cluster that is stopped, or run the same stored cluster at the same time.
set -eu

unshare --net ip link set lo up 2>/dev/null || exec "$@"
exec unshare --net bash -c 'ip link set lo up && exec "$@"' - "$@"
