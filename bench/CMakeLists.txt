add_subdirectory(workload)
add_subdirectory(judge)
add_subdirectory(node)
add_subdirectory(run)
add_subdirectory(police)

tallycast_module(tallycast_bench tallycast_bench_run fmt::fmt)
