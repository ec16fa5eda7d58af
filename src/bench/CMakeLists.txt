add_subdirectory(workload)

tallycast_module(tallycast_bench tallycast_workload tallycast::tallycast fmt::fmt)

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/peers/CMakeLists.txt)
  add_subdirectory(peers)
endif()
