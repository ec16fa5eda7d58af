# It replaces the functions that give memory and threads, as a sanitizer does too.
if(NOT TALLYCAST_SANITIZE)
  tallycast_test(shortage_test tallycast_process tallycast_testing ${CMAKE_DL_LIBS})
endif()
