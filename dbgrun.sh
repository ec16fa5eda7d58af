sed 's/at_s = 30.0/at_s = 10.0/; s/for_s = 5.0/for_s = 2.0/' scenarios/kestrel.toml > k.toml; D=$(mktemp -d -p /dev/shm)
DBG=$D/ build/release/tallycast bench k.toml --seconds 15 --verbose > o.txt 2>&1
grep -E '^(wrong|missed|flag_p|apply_p99|fresh_share |read_p99|own_age|converge|replica_cores|switch_c|witness_c|aggregator_c|total_c|wakeups)' o.txt | awk '{printf "%s=%s ",$1,$2}'; echo
grep -E ' reads:' o.txt | cut -c1-90; grep -E '^  read' o.txt | cut -c1-52; cat $D/* > d.log; rm -r $D; python3 dbgsum.py d.log 15
