#!/usr/bin/env bash
# Searches every state of witnesses.pml.
#
#   check.sh holds -DUPDATES=1 -DFAULTS=2                     passes if no property can be broken
#   check.sh durable -DUPDATES=1 -DFAULTS=2 -DNO_BOTH_PEERS   passes if that one can, and prints how
#
# SHORTEST=1 searches breadth first, for the shortest counterexample. MEMORY_MIB raises the limit of 4096.
set -euo pipefail

expected=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/witnesses.pml" "$work"
cd "$work"

spin "$@" -a witnesses.pml
search=(-DSAFETY -DNOREDUCE -DNOFAIR "-DMEMLIM=${MEMORY_MIB:-4096}")
[[ -z ${SHORTEST:-} ]] || search+=(-DBFS)
gcc -O1 -w "${search[@]}" -o pan pan.c
./pan -E -b -m10000 -w24 >result || true
grep -E 'assertion violated|errors:|states, stored|MEMLIM|not completed|elapsed' result

if [[ $expected == holds ]]; then
  grep -q 'errors: 0$' result
  if grep -qE 'not completed|too small' result; then
    echo "The search was cut short, so it proves nothing." >&2
    exit 1
  fi
else
  spin "$@" -t -T -B witnesses.pml | grep -v '^spin:' || true
  grep -q "assertion violated $expected " result
fi
