# Scenarios and their traffic, which the simulator and the comparison with brokers use too.
tallycast_module(tallycast_workload tallycast::tallycast fmt::fmt absl::random_distributions absl::flat_hash_set)
