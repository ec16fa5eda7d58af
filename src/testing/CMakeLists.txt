tallycast_module(tallycast_testing tallycast_library fmt::fmt absl::flat_hash_map)
