# Stands for a project that takes Tallycast in with FetchContent and has none of the program's dependencies.
cmake_minimum_required(VERSION 3.25)
project(embedded LANGUAGES CXX)

foreach(package GTest benchmark CLI11 nlohmann_json ZLIB)
  set(CMAKE_DISABLE_FIND_PACKAGE_${package} ON)
endforeach()

include(FetchContent)
FetchContent_Declare(tallycast SOURCE_DIR ${CMAKE_CURRENT_SOURCE_DIR}/../../..)
FetchContent_MakeAvailable(tallycast)

add_subdirectory(../../../examples examples)
