#!/usr/bin/env bash
# Runs a command in new network, mount and process namespaces, in an empty folder. It can reach no real network, its
# mounts are its own, and whatever it starts ends with it.
set -euo pipefail

isolate=(unshare --net --mount --pid --fork --kill-child --mount-proc)
if ! "${isolate[@]}" nft add table ip probe; then
  echo "Skipped: this test needs nftables, and the privilege to make network namespaces. Run it as root."
  exit 77
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
"${isolate[@]}" "$@"
