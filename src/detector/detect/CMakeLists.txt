tallycast_module(tallycast_detect tallycast::tallycast absl::flat_hash_map fmt::fmt)
