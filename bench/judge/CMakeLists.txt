# Turns what a run recorded into its report. It has no I/O, so tests can hand it any record.
tallycast_module(tallycast_bench_judge tallycast_workload fmt::fmt absl::flat_hash_map Threads::Threads)
