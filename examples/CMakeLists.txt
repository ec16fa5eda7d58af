# A project of its own, built against the installed library. docs/library.md has the commands.
cmake_minimum_required(VERSION 3.25)
project(tallycast_examples LANGUAGES CXX)

if(NOT TARGET tallycast::tallycast)
  find_package(tallycast REQUIRED)
endif()

foreach(example backbone minimal rate_limiter)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE tallycast::tallycast)
endforeach()
