# It has one thread.
if(TALLYCAST_SANITIZE STREQUAL "thread")
  return()
endif()

find_package(CLI11 REQUIRED)
add_subdirectory(world)

add_executable(simulate program/main.cpp)
tallycast_defaults(simulate)
target_link_libraries(simulate PRIVATE tallycast_simulator CLI11::CLI11)

tallycast_test(sim_test tallycast_simulator)
if(TALLYCAST_SANITIZE)
  target_compile_definitions(sim_test PRIVATE TALLYCAST_SEEDS=400)
else()
  target_compile_definitions(sim_test PRIVATE TALLYCAST_SEEDS=2400)
endif()

# Addresses, and so the order of some hash tables, differ between two processes.
add_test(NAME Runs.ASeedReplaysInAnotherProcess
         COMMAND bash -c "a=$(\"$0\" --count 20) && b=$(\"$0\" --count 20) && [[ $a == \"$b\" ]]"
                 $<TARGET_FILE:simulate>)

if(NOT TALLYCAST_SANITIZE)
  add_subdirectory(mutants)
endif()
