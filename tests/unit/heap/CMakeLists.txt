tallycast_test(heap_test tallycast_heap tallycast_process tallycast_testing)
# They count through the program's operators, which a sanitizer's build lacks.
if(TALLYCAST_SANITIZE)
  set_source_files_properties(allocations_test.cpp crossings_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
