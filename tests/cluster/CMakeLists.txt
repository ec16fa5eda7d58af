# Tests of the real program, one ctest entry for each file.
find_program(TALLYCAST_PYTEST NAMES pytest-3 pytest)
if(NOT TALLYCAST_PYTEST)
  set(TALLYCAST_PYTEST pytest-3)
endif()

# A cost makes a long test start before the short ones, in a build folder that has not timed them yet.
function(cluster_test name file)
  add_test(NAME cluster.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/own_network.sh
                                        ${TALLYCAST_PYTEST} -q -rs -p no:cacheprovider ${file} ${ARGN})
  set_tests_properties(cluster.${name} PROPERTIES ENVIRONMENT TALLYCAST=$<TARGET_FILE:tallycast> TIMEOUT 900 COST 10)
endfunction()

# The tests named here play a short flood in real time, and check its flag or its rate. A replica that other tests starve
# rightly reports that it cannot do that, so these run alone.
set(timed_captures flag_a_real_flood)
set(timed_evidence "bursts_and_a_spread_flood or tips_a_long_window or the_victims_own_rate")
set(timed_routers every_rule_matches)

file(GLOB files CONFIGURE_DEPENDS test_*.py)
if(TALLYCAST_SANITIZE)
  list(FILTER files EXCLUDE REGEX "_slow\\.py$")
endif()
foreach(file ${files})
  cmake_path(GET file STEM name)
  string(REGEX REPLACE ^test_ "" name ${name})
  if(DEFINED timed_${name})
    cluster_test(${name} ${file} -k "not (${timed_${name}})")
    cluster_test(${name}_timed ${file} -k "${timed_${name}}")
  else()
    cluster_test(${name} ${file})
  endif()
endforeach()
set_tests_properties(cluster.captures_timed cluster.evidence_timed cluster.routers_timed cluster.demo
                     PROPERTIES RUN_SERIAL ON LABELS alone)

# Under a sanitizer, CI runs these, which between them start most kinds of thread. before_release.sh runs the others.
set(chosen access apply backup demo faults http inputs ipfix orders records sflow sums)
if(TALLYCAST_SANITIZE)
  get_directory_property(others TESTS)
  list(TRANSFORM chosen PREPEND cluster.)
  list(REMOVE_ITEM others ${chosen})
  set_property(TEST ${others} APPEND PROPERTY LABELS before_release)
endif()
