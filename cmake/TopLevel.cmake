# Choices that belong to whoever owns the build, and so are left alone when Tallycast is part of another project.
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Without optimization a node misses its 20 ms bound.
if(NOT CMAKE_BUILD_TYPE AND NOT CMAKE_CONFIGURATION_TYPES)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "The kind of build" FORCE)
endif()

find_program(TALLYCAST_CCACHE ccache)
if(TALLYCAST_CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${TALLYCAST_CCACHE})
endif()

if(TALLYCAST_SANITIZE)
  add_compile_options(-fsanitize=${TALLYCAST_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${TALLYCAST_SANITIZE})
endif()
