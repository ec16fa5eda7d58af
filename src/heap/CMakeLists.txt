# A sanitizer has operators of its own.
if(TALLYCAST_SANITIZE)
  add_library(tallycast_heap INTERFACE)
else()
  add_library(tallycast_heap OBJECT operators.cpp)
  tallycast_defaults(tallycast_heap)
  target_link_libraries(tallycast_heap PUBLIC tallycast_library)
endif()
