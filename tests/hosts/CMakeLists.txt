# A Python script that runs in namespaces of its own, and is skipped without the privilege to make them.
function(tallycast_hosts_test name)
  string(JOIN _ test hosts.${name} ${ARGN})
  add_test(NAME ${test} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/isolated.sh
                                python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py $<TARGET_FILE:tallycast> ${ARGN})
  set_tests_properties(${test} PROPERTIES SKIP_RETURN_CODE 77 COST 100)
endfunction()

tallycast_hosts_test(partitions)
tallycast_hosts_test(partitions sums)
tallycast_hosts_test(regions)
if(TALLYCAST_INSTALL)
  tallycast_hosts_test(deploy_guide)
endif()
