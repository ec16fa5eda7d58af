# Defines tallycast::tallycast, and tallycast::shared for C alone. The first is static and written in C++, so its users
# link what it links, with the C++ compiler.
if(NOT CMAKE_CXX_COMPILER_LOADED)
  enable_language(CXX)
endif()
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(fmt)
find_dependency(absl)
find_dependency(OpenSSL)
find_dependency(tomlplusplus)

include(${CMAKE_CURRENT_LIST_DIR}/tallycastTargets.cmake)
