find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(tomlplusplus REQUIRED)
if(TALLYCAST_PROGRAM)
  find_package(PkgConfig REQUIRED)
endif()

# Gives a target the project's include paths and warnings.
function(tallycast_defaults target)
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                       PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)
endfunction()

# A static library of every source file in the calling folder, or under its FOLDERS.
function(tallycast_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" FOLDERS)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  foreach(folder ${module_FOLDERS})
    file(GLOB_RECURSE more CONFIGURE_DEPENDS ${folder}/*.cpp)
    list(APPEND sources ${more})
  endforeach()
  add_library(${name} STATIC ${sources})
  tallycast_defaults(${name})
  target_link_libraries(${name} PUBLIC ${module_UNPARSED_ARGUMENTS})
  set_property(GLOBAL APPEND PROPERTY TALLYCAST_MODULES ${name})
endfunction()
