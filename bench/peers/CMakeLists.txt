find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tallycast-peers ${sources})
tallycast_defaults(tallycast-peers)
tallycast_by_folder(tallycast-peers)
target_link_libraries(tallycast-peers PRIVATE tallycast_bench_run CLI11::CLI11
                                              nlohmann_json::nlohmann_json absl::flat_hash_map)
