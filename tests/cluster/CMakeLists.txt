# Tests of the real program, one ctest entry for each file.
find_program(TALLYCAST_PYTEST NAMES pytest-3 pytest)
if(NOT TALLYCAST_PYTEST)
  set(TALLYCAST_PYTEST pytest-3)
endif()

file(GLOB files CONFIGURE_DEPENDS test_*.py)
foreach(file ${files})
  cmake_path(GET file STEM name)
  string(REPLACE test_ cluster. name ${name})
  add_test(NAME ${name} COMMAND ${TALLYCAST_PYTEST} -q -rs -p no:cacheprovider ${file})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT TALLYCAST=$<TARGET_FILE:tallycast> TIMEOUT 900)
endforeach()

# These play a short flood in real time. If other tests starve the replicas, it comes too late to raise an alert.
set_tests_properties(cluster.captures cluster.demo PROPERTIES RUN_SERIAL ON)
