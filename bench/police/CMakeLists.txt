add_executable(police_traffic traffic.cpp)
tallycast_defaults(police_traffic)
target_link_libraries(police_traffic PRIVATE tallycast::tallycast)
