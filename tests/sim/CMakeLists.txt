find_package(CLI11 REQUIRED)
add_subdirectory(world)

add_executable(simulate program/main.cpp)
tallycast_defaults(simulate)
target_link_libraries(simulate PRIVATE tallycast_simulator CLI11::CLI11)
