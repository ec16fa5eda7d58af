# Scenarios and their traffic. It needs only the library's headers, so the simulator and the peers can use it too.
tallycast_module(tallycast_workload fmt::fmt absl::random_distributions absl::flat_hash_set)
target_link_libraries(tallycast_workload PRIVATE tomlplusplus::tomlplusplus)
