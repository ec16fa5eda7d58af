#!/usr/bin/env bash
# Runs a range of seeds on many cores, and prints each failure and the counts of all runs added up.
#
#   seeds.sh FIRST COUNT [OPTIONS OF simulate]
#
# JOBS is the number of cores to use, and SIMULATE the program, if it is not build/release/simulate.
set -euo pipefail

first=$1
last=$((first + $2 - 1))
shift 2
jobs=${JOBS:-$(nproc)}
simulate=${SIMULATE:-$(dirname "$0")/../../build/release/simulate}
batch=$(((last - first) / (jobs * 16) + 1))

for ((seed = first; seed <= last; seed += batch)); do
  echo "--seed $seed --count $((last - seed < batch ? last - seed + 1 : batch))"
done | { xargs -L1 -P"$jobs" "$simulate" "$@" || true; } | awk -v wanted=$((last - first + 1)) '
  /^FAILED/ { print; fflush(); next }
  $1 != "trace" { sums[$1] += $2 }
  END {
    for (name in sums) printf "%s %.0f\n", name, sums[name] | "sort"
    close("sort")
    if (sums["runs"] != wanted) print "FAILED: " wanted - sums["runs"] " seeds were in batches that crashed"
    exit sums["failures"] > 0 || sums["runs"] != wanted
  }'
