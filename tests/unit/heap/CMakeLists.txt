tallycast_test(heap_test tallycast_heap tallycast_process tallycast_testing)
# It counts through the program's operators, which a sanitizer's build lacks.
if(TALLYCAST_SANITIZE)
  set_source_files_properties(crossings_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
