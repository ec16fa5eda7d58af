# Stands for a project that is written in C alone.
cmake_minimum_required(VERSION 3.25)
project(c_alone LANGUAGES C)

find_package(tallycast REQUIRED)

add_executable(static ../../../examples/count_packets.c)
target_link_libraries(static PRIVATE tallycast::tallycast)
add_executable(shared ../../../examples/count_packets.c)
target_link_libraries(shared PRIVATE tallycast::shared)
