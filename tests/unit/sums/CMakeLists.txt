tallycast_test(sums_test tallycast_library absl::flat_hash_map)
