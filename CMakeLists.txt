cmake_minimum_required(VERSION 3.25)
project(tallycast VERSION 0.14.0 LANGUAGES CXX
        DESCRIPTION "Exact network-wide counters, replicated through a sequencing switch")

# A project that embeds Tallycast gets the library alone, and needs none of the other parts' dependencies.
include(CMakeDependentOption)
option(TALLYCAST_PROGRAM "Build the tallycast program" ${PROJECT_IS_TOP_LEVEL})
option(TALLYCAST_INSTALL "Make install rules" ${PROJECT_IS_TOP_LEVEL})
cmake_dependent_option(TALLYCAST_TESTS "Build the tests and benchmarks" ${PROJECT_IS_TOP_LEVEL} TALLYCAST_PROGRAM OFF)
# This saves over half of a whole build's time, so the presets turn it on. It is off otherwise, since each edit then
# compiles a whole folder, and the linter needs a command for each file. See journal/ci-rounds.md.
option(TALLYCAST_BY_FOLDER "Compile the sources of each folder as one" OFF)
set(TALLYCAST_SANITIZE "" CACHE STRING "A value for -fsanitize, such as address,undefined")
# Sanitizers cannot see into that library's assembly, so their builds test the other way.
cmake_dependent_option(TALLYCAST_IPSEC_MB "Encrypt with intel-ipsec-mb, which is three times as fast as OpenSSL" ON
                       "CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64;NOT TALLYCAST_SANITIZE" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)

if(PROJECT_IS_TOP_LEVEL)
  include(cmake/TopLevel.cmake)
endif()
include(GNUInstallDirs)
include(cmake/Targets.cmake)

add_subdirectory(src)
if(TALLYCAST_PROGRAM)
  add_subdirectory(bench)
endif()

if(TALLYCAST_INSTALL)
  add_subdirectory(packaging)
endif()

if(TALLYCAST_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(model)
  add_subdirectory(bench/capture)
  add_subdirectory(bench/micro)
  add_subdirectory(bench/peers)
endif()
