# Starts the nodes, makes the faults, and collects the evidence from every host.
tallycast_module(tallycast_bench_run tallycast_bench_node tallycast_process OpenSSL::Crypto fmt::fmt)
