#!/usr/bin/env bash
# The runs that are too long for ctest. Run it as root from the repository's root, on 32 cores that do nothing else.
# usage: tests/history/before_release.sh [PROGRAM_OF_AN_EARLIER_RELEASE...]
set -uo pipefail

logs=build/before-release
rm -rf "$logs"
mkdir -p "$logs"

check() {
  local name=$1 script=$2 verdict=passed
  shift 2
  python3 -B "tests/history/$script.py" "$@" >"$logs/$name.log" 2>&1 || verdict=FAILED
  echo "$name $verdict at $SECONDS s" | tee -a "$logs/verdicts"
}

faults=site_replaced,mixture,actors_down,saved_then_disks_lost
check features-sums features --replicas 4 --rate 100 --aggregators 1 --shards 2 --faults "$faults,restored,three_empty" &
check features-updates features --replicas 3 --rate 100 --seed 2 --faults "$faults,heavy_loss,two_old_all_killed" &
check flags flags --replicas 3 --aggregators 1 --faults one_of_a_role,stutters,partition,saved_then_disks_lost,mixture &
for old in "$@"; do
  check "upgrade-$("$old" --version)" upgrade "$old" &
done
wait

# With the default of 6 registers, every replica would get every digest.
large=(--replicas 100 --leaves 4 --aggregators 3 --registers 1024 --rate 300 --seconds 0)
check 100-sums run "${large[@]}" --shards 2 --faults mixture,saved_then_disks_lost,switch_down,replicas_restarted
check 100-updates run "${large[@]}" --takes updates --faults site_lost,mixture

# The cluster tests that CI leaves out under the sanitizers.
for preset in asan tsan; do
  verdict=passed
  ./dev "$preset" -L before_release >"$logs/$preset.log" 2>&1 || verdict=FAILED
  echo "$preset $verdict at $SECONDS s" | tee -a "$logs/verdicts"
done

echo "The logs are in $logs."
! grep -q FAILED "$logs/verdicts"
