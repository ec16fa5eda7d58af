find_package(GTest REQUIRED)
include(GoogleTest)

# These only compute, on one thread. Other work cannot starve them, and the thread sanitizer has nothing to find in them.
set(clockless_programs detect_test replica_test sim_test state_test sums_test switch_test sync_test wire_test)

# A GoogleTest program of every source file in the calling folder.
function(tallycast_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  tallycast_defaults(${name})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # The time of a test is spent in the libraries.
  target_compile_options(${name} PRIVATE -O1)
  target_compile_definitions(${name} PRIVATE TALLYCAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name} PRIVATE ${ARGN} fmt::fmt GTest::gmock GTest::gtest_main)
  set(label "")
  if(name IN_LIST clockless_programs)
    set(label PROPERTIES LABELS clockless)
  endif()
  # A test that starts a thread takes its program off the list.
  foreach(source ${sources})
    file(STRINGS ${source} threads REGEX "std::(j?thread|async)")
    if(threads)
      set(label "")
    endif()
  endforeach()
  if(label AND TALLYCAST_SANITIZE STREQUAL "thread")
    set_target_properties(${name} PROPERTIES EXCLUDE_FROM_ALL ON)
  else()
    gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 ${label})
  endif()
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt unit/*/CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
