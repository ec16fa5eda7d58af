# Tests of the real program, one ctest entry for each file.
find_program(TALLYCAST_PYTEST NAMES pytest-3 pytest)
if(NOT TALLYCAST_PYTEST)
  set(TALLYCAST_PYTEST pytest-3)
endif()

function(cluster_test name file)
  add_test(NAME cluster.${name} COMMAND ${TALLYCAST_PYTEST} -q -rs -p no:cacheprovider ${file} ${ARGN})
  set_tests_properties(cluster.${name} PROPERTIES ENVIRONMENT TALLYCAST=$<TARGET_FILE:tallycast> TIMEOUT 900)
endfunction()

set(captures ${CMAKE_CURRENT_SOURCE_DIR}/test_captures.py)
cluster_test(captures ${captures} -k "not flag_a_real_flood")
cluster_test(captures_flagged ${captures} -k flag_a_real_flood)

file(GLOB files CONFIGURE_DEPENDS test_*.py)
list(REMOVE_ITEM files ${captures})
foreach(file ${files})
  cmake_path(GET file STEM name)
  string(REGEX REPLACE ^test_ "" name ${name})
  cluster_test(${name} ${file})
endforeach()

# These play a short flood in real time. If other tests starve the replicas, it comes too late to raise an alert.
set_tests_properties(cluster.captures_flagged cluster.demo PROPERTIES RUN_SERIAL ON LABELS alone)
