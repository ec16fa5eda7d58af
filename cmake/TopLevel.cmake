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

# An update passes through many small functions in several libraries, so the program is optimized as a whole.
# The objects also hold ordinary code, which the tests and the installed library link without the wait.
if(CMAKE_BUILD_TYPE STREQUAL "Release" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  set(TALLYCAST_WHOLE_PROGRAM ON)
  add_link_options($<IF:$<STREQUAL:$<TARGET_PROPERTY:NAME>,tallycast>,-flto=auto,-fno-lto>)
endif()
