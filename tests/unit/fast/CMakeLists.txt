tallycast_test(fast_test tallycast::tallycast absl::flat_hash_map)
