# Each public header compiles alone, without the private include path.
file(GLOB headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/include/tallycast/*)
add_library(public_headers OBJECT)
target_include_directories(public_headers PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_options(public_headers PRIVATE -Wall -Wextra -Wpedantic -Werror)
foreach(header ${headers})
  file(CONFIGURE OUTPUT ${header}.cpp CONTENT "#include <${header}>\n")
  target_sources(public_headers PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${header}.cpp)
endforeach()

# The examples are built here too, so that the linters and sanitizers see them.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
add_subdirectory(${PROJECT_SOURCE_DIR}/examples examples)
# The project has no C compiler, and this example is C++ as well.
add_executable(drop_floods ${PROJECT_SOURCE_DIR}/examples/drop_floods.c)
set_source_files_properties(${PROJECT_SOURCE_DIR}/examples/drop_floods.c PROPERTIES LANGUAGE CXX)
set_target_properties(drop_floods PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_link_libraries(drop_floods PRIVATE tallycast::tallycast)

if(NOT TALLYCAST_INSTALL)
  add_test(NAME examples COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_examples.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  # The two rate limiters run for four seconds, and must start together.
  set_tests_properties(examples PROPERTIES RUN_SERIAL ON LABELS alone)
  return()
endif()

foreach(way demo find_package fetch_content)
  add_test(NAME install.${way} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/install_test.sh ${way} ${PROJECT_BINARY_DIR})
endforeach()
set_tests_properties(install.demo install.find_package PROPERTIES RUN_SERIAL ON LABELS alone)
set_tests_properties(install.fetch_content PROPERTIES COST 100)
