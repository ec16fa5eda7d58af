#!/usr/bin/env bash
# Runs the example programs in the folder given, as docs/library.md does, and checks what they print.
set -euo pipefail

bin=$(realpath "$1")
work=$(mktemp -d)
# A loopback address of its own keeps this run's fixed ports apart from any other's.
sed "s/127\.0\.0\.1/127.$((RANDOM % 250 + 1)).$((RANDOM % 250)).1/" "$(dirname "$0")/../../examples/cluster.toml" \
  >"$work/cluster.toml"
cd "$work"
openssl rand -hex 32 >cluster.key

"$bin/backbone" cluster.toml &
backbone=$!
trap 'kill $backbone; wait $backbone; rm -rf "$work"' EXIT

run() { timeout 60 "$bin/$1" cluster.toml "${@:2}"; }
expect() { (("$1")) || { echo "Expected $1" >&2 && exit 1; }; }
number_after() { grep --only-matching --perl-regexp "$1: \K[0-9]+"; }

# Each run is a new life of the same replica, and the total goes on from the last.
for total in 1 2 3; do
  expect "$(run minimal | number_after greetings) == $total"
done

# Only a test of the installed library builds the examples in C. The first adds more than an adder's queue holds.
if [[ -e $bin/count_packets ]]; then
  for total in 1000000 2000000; do
    expect "$(run count_packets 1000000 | number_after packets) == $total"
  done
  expect "$(run drop_floods | number_after under) == 999"
fi

run rate_limiter 1 4000 >first &
run rate_limiter 2 4000 >second
wait $!
cat first second
# A gateway that knew nothing of the other would admit all 4,000, and a perfect limiter 2,000.
for output in first second; do
  admitted=$(number_after here <$output)
  expect "1000 < $admitted && $admitted < 3000"
done
expect "$(run rate_limiter 1 0 | number_after gateways) == 8000"

# By default one gateway of three gives stale answers. It must open again all the same when the other's second is over.
sed --in-place /^max_silent_share/d cluster.toml
run rate_limiter 2 1000 >second &
admitted=$(run rate_limiter 1 4000 | number_after here)
wait $!
expect "$admitted > 2600"
