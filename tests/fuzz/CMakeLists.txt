# Each NAME.cpp here is a libFuzzer target, with optional seeds in corpus/NAME/. Only the fuzz preset links and runs
# them. The other presets compile them, so that they keep up with the code.
if(TALLYCAST_SANITIZE STREQUAL "thread")
  return()
endif()

set(TALLYCAST_FUZZ_SECONDS 20 CACHE STRING "How long ctest runs each fuzzer")
get_property(modules GLOBAL PROPERTY TALLYCAST_MODULES)
add_custom_target(fuzzers)

# Recorded frames go stale with each change of the wire format, so these seeds are written afresh for each run.
add_executable(fuzz_seeds seeds/main.cpp)
tallycast_defaults(fuzz_seeds)
target_include_directories(fuzz_seeds PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_seeds PRIVATE tallycast::tallycast fmt::fmt absl::flat_hash_map)
add_dependencies(fuzzers fuzz_seeds)
add_test(NAME fuzz.seeds COMMAND fuzz_seeds ${CMAKE_CURRENT_BINARY_DIR}/corpus)
set_tests_properties(fuzz.seeds PROPERTIES FIXTURES_SETUP fuzz_seeds LABELS fuzz)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  if(TALLYCAST_SANITIZE MATCHES fuzzer)
    add_executable(fuzz_${name} ${source})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers fuzz_${name})

    # libFuzzer writes what it finds into the first folder only.
    set(found ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${found})
    file(GLOB seeds CONFIGURE_DEPENDS corpus/${name})
    add_test(NAME fuzz.${name} COMMAND fuzz_${name} -max_total_time=${TALLYCAST_FUZZ_SECONDS} ${found} ${seeds})
    set_tests_properties(fuzz.${name} PROPERTIES FIXTURES_REQUIRED fuzz_seeds LABELS fuzz)
  else()
    add_library(fuzz_${name} OBJECT ${source})
  endif()
  tallycast_defaults(fuzz_${name})
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_${name} PRIVATE ${modules} tallycast::tallycast fmt::fmt absl::flat_hash_map)
endforeach()
