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

# With TALLYCAST_BY_FOLDER, the target's sources in each folder are compiled as one.
function(tallycast_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${TALLYCAST_BY_FOLDER} UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE folder)
    cmake_path(GET folder PARENT_PATH folder)
    string(MAKE_C_IDENTIFIER ${folder} folder)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder})
  endforeach()
  # GCC takes each source for a header then.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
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
  tallycast_by_folder(${name})
  target_link_libraries(${name} PUBLIC ${module_UNPARSED_ARGUMENTS})
  set_property(GLOBAL APPEND PROPERTY TALLYCAST_MODULES ${name})
endfunction()
