#!/usr/bin/env bash
# Runs box-400's traffic at other sizes and distances, and prints one line for each. See docs/performance.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
program=${1:-build/release/tallycast}
scenario=$(mktemp --suffix .toml)
trap 'rm -f "$scenario"' EXIT

# run REPLICAS PREFIXES DELAY_MS
run() {
  sed -e "s/^replicas = .*/replicas = $1/" -e "s/^prefixes = 2_000_000/prefixes = $2/" \
    -e "s/^total_gbps = .*/total_gbps = $(($1 / 5))/" -e "s/^ingresses = 100/ingresses = $(($1 / 4))/" \
    -e "s/^ingresses = 400/ingresses = $1/" -e '/^\[expect\]/,$d' scenarios/box-400.toml >"$scenario"
  printf '[network]\ndelay_ms = %s\n' "$3" >>"$scenario"
  printf 'replicas %s, prefixes %s, delay %s ms:' "$@"
  "$program" bench "$scenario" --seconds 4 |
    awk '/^(wrong_totals|missed_floods|flag_p99_ms|apply_p99_ms|fresh_share|replica_[a-z]+|switch_cores) / {
           printf " %s=%s", $1, $2
         }' || true
  echo
}

for replicas in 50 100 200 300; do
  run "$replicas" 2_000_000 0
done
run 50 20_000_000 0
for delay in 2 3 4 5; do
  run 20 2_000_000 "$delay"
done
