# Defines tallycast::tallycast. The library is static, so its users link what it links.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(fmt)
find_dependency(absl)
find_dependency(OpenSSL)
find_dependency(tomlplusplus)

include(${CMAKE_CURRENT_LIST_DIR}/tallycastTargets.cmake)
