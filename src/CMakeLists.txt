# The library: the state machines, the runtime that drives them, the keeping of flags, and the C functions.
file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS protocol/*.cpp migrations/ledger/*.cpp runtime/*.cpp
                                                    detector/alerts/*.cpp detector/police/*.cpp c/*.cpp)
add_library(tallycast_library STATIC ${library_sources})
add_library(tallycast::tallycast ALIAS tallycast_library)
set_target_properties(tallycast_library PROPERTIES OUTPUT_NAME tallycast EXPORT_NAME tallycast
                                                   POSITION_INDEPENDENT_CODE ON)
tallycast_defaults(tallycast_library)
tallycast_by_folder(tallycast_library)
# These have macros, one name for several instruction sets, or a false warning from GCC 12 among their neighbours.
# The shared library has its own copy of the last.
file(GLOB apart protocol/wire/*_avx*.cpp protocol/wire/gcm.cpp protocol/wire/sha256.cpp
                protocol/control/cell_store.cpp c/c_api.cpp)
set_source_files_properties(${apart} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_compile_features(tallycast_library PUBLIC cxx_std_20)
# Position-independent code would otherwise forbid inlining the library's own functions.
target_compile_options(tallycast_library PRIVATE -fno-semantic-interposition)
target_link_libraries(tallycast_library PUBLIC Threads::Threads
                                        PRIVATE fmt::fmt absl::flat_hash_map OpenSSL::Crypto isal
                                                tomlplusplus::tomlplusplus)

if(TALLYCAST_IPSEC_MB)
  target_compile_definitions(tallycast_library PRIVATE TALLYCAST_IPSEC_MB)
  target_link_libraries(tallycast_library PRIVATE IPSec_MB)
endif()

# The C functions alone, for Python and other languages that load a library. Once installed, the plain .so name is
# a linker script, so -ltallycast still finds the static one.
add_library(tallycast_shared SHARED c/c_api.cpp)
add_library(tallycast::shared ALIAS tallycast_shared)
set_target_properties(tallycast_shared PROPERTIES OUTPUT_NAME tallycast EXPORT_NAME shared SOVERSION 0
                                                  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/c/c_api.map)
tallycast_defaults(tallycast_shared)
target_link_libraries(tallycast_shared PRIVATE tallycast_library fmt::fmt)
# It stays loaded, since a thread that waits for a hung disk outlives its replica.
target_link_options(tallycast_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/c/c_api.map
                                             LINKER:-z,nodelete)

if(TALLYCAST_PROGRAM)
  foreach(module process testing detector heap cli)
    add_subdirectory(${module})
  endforeach()
endif()

if(TALLYCAST_PROGRAM AND TALLYCAST_WHOLE_PROGRAM)
  target_compile_options(tallycast_library PRIVATE -flto -ffat-lto-objects --param=max-inline-insns-auto=120
                                                   --param=max-inline-insns-single=400 --param=inline-unit-growth=150)
endif()
