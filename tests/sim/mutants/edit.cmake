# Run with -P, after a script that sets `source`, `copy`, `old` and `new`. Writes a copy with that one edit.
file(READ ${source} text)
string(FIND "${text}" "${old}" first)
string(FIND "${text}" "${old}" last REVERSE)
if(first EQUAL -1 OR NOT first EQUAL last)
  message(FATAL_ERROR "${source} does not have this text exactly once. Update tests/sim/mutants/CMakeLists.txt.\n${old}")
endif()
string(REPLACE "${old}" "${new}" text "${text}")
file(WRITE ${copy} "${text}")
