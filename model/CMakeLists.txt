# model_test(NAME EXPECTED PARAMETERS...): EXPECTED is "holds", or the property that must break.
function(model_test name expected)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${expected} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES LABELS model)
endfunction()

model_test(recovery holds UPDATES=1 FAULTS=3)
model_test(power_loss holds UPDATES=1 FAULTS=1 POWER_LOSS)
model_test(power_loss_after_restart holds UPDATES=1 FAULTS=2 POWER_LOSS CALM)
model_test(trimming holds UPDATES=2 FAULTS=1 TRIMMING)
model_test(publisher_lives holds UPDATES=2 FAULTS=1 SUCCESSOR)

# needs(RULE PROPERTY PARAMETERS...): without the rule, the property breaks.
function(needs rule property)
  string(TOLOWER ${rule} name)
  model_test(needs_${name} ${property} NO_${rule} ${ARGN})
endfunction()

needs(SECOND_RECEIPT durable UPDATES=1 FAULTS=0)
needs(DISK_VECTOR durable UPDATES=1 FAULTS=0)
needs(WHOLE_VECTOR fresh UPDATES=1 FAULTS=0)

needs(BOTH_PEERS durable UPDATES=1 FAULTS=1)
needs(LEARNING durable UPDATES=1 FAULTS=2)
needs(SYNC_BEFORE_REPLY durable UPDATES=1 FAULTS=2 POWER_LOSS CALM)
needs(MERGING durable UPDATES=1 FAULTS=1)
needs(MERGING_LIVES durable UPDATES=1 FAULTS=2)
needs(NAMED_LIVES durable UPDATES=1 FAULTS=1)

needs(SECOND_DISK mergeable UPDATES=2 FAULTS=0 TRIMMING)
needs(COVERING mergeable UPDATES=2 FAULTS=0 TRIMMING)
needs(NAMED_LIVES_IN_TRIM mergeable UPDATES=2 FAULTS=1 TRIMMING CALM)
needs(SNAPSHOT_CHECK fresh UPDATES=2 FAULTS=0 TRIMMING)

needs(REGISTRATION ordered UPDATES=2 FAULTS=0 SUCCESSOR)
needs(SAME_END durable UPDATES=2 FAULTS=0 SUCCESSOR)
needs(SUPERSEDED_STOP ordered UPDATES=2 FAULTS=0 SUCCESSOR)
