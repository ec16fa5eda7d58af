file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tallycast_simulator STATIC ${sources})
tallycast_defaults(tallycast_simulator)
tallycast_by_folder(tallycast_simulator)
target_include_directories(tallycast_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tallycast_simulator PUBLIC tallycast_testing tallycast_detect tallycast_workload fmt::fmt
                                                 absl::flat_hash_map)
