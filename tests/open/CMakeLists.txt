# One test for each open bug. They are slow and expected to fail, so only `ctest -C open` runs them.
if(TALLYCAST_SANITIZE)
  return()
endif()

set(prefix ${CMAKE_CURRENT_BINARY_DIR}/installed)
add_test(NAME open.install CONFIGURATIONS open COMMAND ${CMAKE_COMMAND} --install ${PROJECT_BINARY_DIR} --prefix ${prefix})
set_tests_properties(open.install PROPERTIES FIXTURES_SETUP installed)

file(GLOB_RECURSE tables CONFIGURE_DEPENDS cases.tsv)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${tables})
foreach(table ${tables})
  file(STRINGS ${table} lines)
  list(APPEND cases ${lines})
endforeach()
list(TRANSFORM cases REPLACE "\t.*" "" OUTPUT_VARIABLE bugs)
list(REMOVE_DUPLICATES bugs)
foreach(bug ${bugs})
  add_test(NAME open.${bug} CONFIGURATIONS open
           COMMAND pytest-3 -q -rxXs -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_open.py -k bug${bug}-)
  set_tests_properties(open.${bug} PROPERTIES LABELS open TIMEOUT 400 SKIP_REGULAR_EXPRESSION "1 skipped"
                       FIXTURES_REQUIRED installed
                       ENVIRONMENT "TALLYCAST=$<TARGET_FILE:tallycast>;TALLYCAST_PREFIX=${prefix}")
endforeach()

# This script must pass, with and without its argument.
add_test(NAME cluster.split_totals
         COMMAND bash -c "unshare -npf --mount-proc true || exit 77; python3 -B \"$0\" && python3 -B \"$0\" --restart"
                 ${CMAKE_CURRENT_SOURCE_DIR}/cases/two_witnesses_down_split_totals.py)
set_tests_properties(cluster.split_totals PROPERTIES SKIP_RETURN_CODE 77
                     ENVIRONMENT "TALLYCAST=$<TARGET_FILE:tallycast>;PYTHONPATH=${CMAKE_CURRENT_SOURCE_DIR}/lib")

# The scripts compile these against the installed library. This target only tells the linter how.
file(GLOB programs CONFIGURE_DEPENDS cases/*/*.cpp lib/*.cpp)
if(programs)
  add_library(open_bug_programs OBJECT EXCLUDE_FROM_ALL ${programs})
  target_link_libraries(open_bug_programs PRIVATE tallycast::tallycast)
endif()
