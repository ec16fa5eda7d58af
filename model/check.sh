#!/usr/bin/env bash
# Searches every state of one of the models in this folder.
#
#   check.sh witnesses holds -DUPDATES=1 -DFAULTS=2                     passes if no property can be broken
#   check.sh witnesses durable -DUPDATES=1 -DFAULTS=2 -DNO_BOTH_PEERS   passes if that one can, and prints how
#
# SHORTEST=1 searches breadth first, for the shortest counterexample. MEMORY_MIB raises the limit of 4096.
set -euo pipefail

model=$1.pml
expected=$2
shift 2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/$model" "$work"
cd "$work"

spin "$@" -a "$model"
search=(-DSAFETY -DNOREDUCE -DNOFAIR "-DMEMLIM=${MEMORY_MIB:-4096}")
[[ -z ${SHORTEST:-} ]] || search+=(-DBFS)
gcc -O1 -w "${search[@]}" -o pan pan.c
./pan -E -b -m1000000 -w24 >result || true
grep -E 'assertion violated|errors:|states, stored|MEMLIM|not completed|elapsed' result

if [[ $expected == holds ]]; then
  grep -q 'errors: 0$' result
  if grep -qE 'not completed|too small' result; then
    echo "The search was cut short, so it proves nothing." >&2
    exit 1
  fi
else
  spin "$@" -t -T -B "$model" | grep -v '^spin:' || true
  grep -qE "assertion violated $expected " result
fi
