set(python python3 -B)

add_test(NAME history.checks COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/test_checks.py)

# Small enough for two cores and sanitizers, where time bounds mean nothing. The counters pass 2^32 at once.
set(run ${python} ${CMAKE_CURRENT_SOURCE_DIR}/run.py --tallycast $<TARGET_FILE:tallycast> --no-deadlines
        --replicas 3 --rate 100 --seconds 0 --counters-start 4294967280)
add_test(
  NAME history.faults
  COMMAND ${run} --faults switch_down,every_switch_down,saved_then_disks_lost,replicas_restarted,partition,mixture)
add_test(NAME history.links COMMAND ${run} --leaf-hosts --faults link_lost,narrow_link,leaf_stutters,dead_run_turns_up)
add_test(NAME history.stand_ins COMMAND ${run} --replicas 8 --leaf-hosts --faults
                                        leaf_away,stand_in_down,stand_in_restarted)
set_tests_properties(history.faults history.links history.stand_ins PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 600)
