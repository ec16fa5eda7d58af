# What runs inside each node's process, and the files that it shares with the run.
tallycast_module(tallycast_bench_node tallycast_bench_judge tallycast_service tallycast::tallycast fmt::fmt)
