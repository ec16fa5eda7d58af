# Only clang compiles C++ for the kernel's BPF machine. The result is built into the program.
find_program(TALLYCAST_BPF_COMPILER NAMES clang++-19 clang++ REQUIRED)
list(TRANSFORM CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES PREPEND -idirafter OUTPUT_VARIABLE system_headers)
add_custom_command(
  OUTPUT object.cpp
  COMMAND ${TALLYCAST_BPF_COMPILER} -std=c++20 -target bpf -mcpu=v3 -O2 -g -fstandalone-debug -fno-exceptions -Wall -Wextra -Wshadow
          -Wno-missing-field-initializers -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -fdebug-compilation-dir=.
          $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-DTALLYCAST_STORES_KEEP_ORDER> -I${PROJECT_SOURCE_DIR}/src
          ${system_headers} -c ${CMAKE_CURRENT_SOURCE_DIR}/program.cpp -o program.o
  COMMAND ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  DEPENDS program.cpp headers.hpp helpers.hpp layout.hpp link_headers.hpp embed.cmake
  COMMAND_EXPAND_LISTS VERBATIM)
add_library(tallycast_kernel STATIC ${CMAKE_CURRENT_BINARY_DIR}/object.cpp)
tallycast_defaults(tallycast_kernel)

# It is never built. It gives the linter a command for the file.
add_library(tallycast_kernel_lint OBJECT EXCLUDE_FROM_ALL program.cpp)
tallycast_defaults(tallycast_kernel_lint)
