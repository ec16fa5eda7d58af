# Its sources are built into the library, whose C functions keep flags.
add_library(tallycast_detect INTERFACE)
target_link_libraries(tallycast_detect INTERFACE tallycast::tallycast absl::flat_hash_map fmt::fmt)
