# Each mutant is the scripted tests linked with an edited copy of a source file, which takes the place of the library's
# own. Its test passes only if a checker then reports the named promise as broken.

# The same files are in the list of compile commands already.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)

# A file can be replaced only in a library that has an object for each.
get_target_property(sources tallycast_library SOURCES)
list(FILTER sources EXCLUDE REGEX "/src/c/")
add_library(library_by_file STATIC EXCLUDE_FROM_ALL ${sources})
tallycast_defaults(library_by_file)
target_compile_options(library_by_file PRIVATE -O1 -w)
target_link_libraries(library_by_file PUBLIC Threads::Threads fmt::fmt absl::flat_hash_set absl::flat_hash_map
                                             absl::random_distributions OpenSSL::Crypto isal tomlplusplus::tomlplusplus)

file(GLOB scripts CONFIGURE_DEPENDS ../*rules_test.cpp)
add_library(mutant_scripts OBJECT EXCLUDE_FROM_ALL ${scripts} ../signals_test.cpp)
tallycast_defaults(mutant_scripts)
target_compile_options(mutant_scripts PRIVATE -O1)
target_include_directories(mutant_scripts PRIVATE ${PROJECT_SOURCE_DIR}/tests)
# As files, since the targets would bring the usual library with them.
foreach(module tallycast_simulator tallycast_testing tallycast_workload)
  target_link_libraries(mutant_scripts PUBLIC $<TARGET_FILE:${module}>)
endforeach()
target_link_libraries(mutant_scripts PUBLIC library_by_file GTest::gtest_main)

add_custom_target(mutants)
add_test(NAME mutants.build COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target mutants)
set_tests_properties(mutants.build PROPERTIES FIXTURES_SETUP mutants LABELS mutants RUN_SERIAL ON TIMEOUT 900)

function(edit name file old new)
  string(MAKE_C_IDENTIFIER ${name}_${file} stem)
  set(stem ${CMAKE_CURRENT_BINARY_DIR}/${stem})
  set(source ${PROJECT_SOURCE_DIR}/src/protocol/${file})
  # A second edit of a file is made to the first one's copy, and takes its place.
  get_target_property(sources mutant_${name} SOURCES)
  if(${stem}.cpp IN_LIST sources)
    set(source ${stem}.cpp)
    set_source_files_properties(${source} PROPERTIES HEADER_FILE_ONLY ON)
    set(stem ${stem}_again)
  endif()
  file(CONFIGURE OUTPUT ${stem}.cmake @ONLY CONTENT [==[
set(source [[@source@]])
set(copy [[@stem@.cpp]])
set(old [=[@old@]=])
set(new [=[@new@]=])
include([[@CMAKE_CURRENT_SOURCE_DIR@/edit.cmake]])
]==])
  add_custom_command(OUTPUT ${stem}.cpp COMMAND ${CMAKE_COMMAND} -P ${stem}.cmake DEPENDS ${source} ${stem}.cmake)
  target_sources(mutant_${name} PRIVATE ${stem}.cpp)
endfunction()

function(mutant name test promise file old new)
  add_executable(mutant_${name} EXCLUDE_FROM_ALL)
  tallycast_defaults(mutant_${name})
  target_compile_options(mutant_${name} PRIVATE -O0 -w)
  target_link_libraries(mutant_${name} PRIVATE mutant_scripts)
  set_target_properties(mutant_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  edit(${name} ${file} "${old}" "${new}")
  add_dependencies(mutants mutant_${name})
  add_test(NAME mutants.${name} COMMAND mutant_${name} --gtest_filter=*Rules.${test}/*)
  set_tests_properties(mutants.${name} PROPERTIES FIXTURES_REQUIRED mutants LABELS mutants
                                                  PASS_REGULAR_EXPRESSION "exception with description \"${promise}: ")
endfunction()

mutant(no_deduplication ADoubledUpdateCountsOnce P1 exact/ledger/ledger.cpp
       "if (header.id.number <= stream.through) {"
       "if (header.id.number <= stream.through) { merge(stream, update.frame.bytes(), now);")

# The other mutants, a file for each topic.
file(GLOB topics CONFIGURE_DEPENDS *.cmake)
list(FILTER topics EXCLUDE REGEX "/edit\\.cmake$")
foreach(topic ${topics})
  include(${topic})
endforeach()
