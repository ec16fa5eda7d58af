add_executable(detect_speed main.cpp)
tallycast_defaults(detect_speed)
target_include_directories(detect_speed PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(detect_speed PRIVATE tallycast_detect tallycast_workload)
