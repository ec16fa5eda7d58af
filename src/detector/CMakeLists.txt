find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)
pkg_check_modules(XDP REQUIRED IMPORTED_TARGET GLOBAL libxdp libbpf)
pkg_check_modules(MICROHTTPD REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)

add_subdirectory(kernel)
tallycast_module(tallycast_ingest tallycast_library fmt::fmt absl::flat_hash_map absl::strings ZLIB::ZLIB
                 PkgConfig::PCAP OpenSSL::Crypto
                 FOLDERS prefixes packets inputs)
target_link_libraries(tallycast_ingest PRIVATE tallycast_kernel PkgConfig::XDP)
# libbpf and libpcap each define `bpf_insn`.
set_source_files_properties(packets/kernel_hook.cpp packets/record_buffers.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# The sources of alerts/ are built into the library, whose C functions keep flags.
add_library(tallycast_detect INTERFACE)
target_link_libraries(tallycast_detect INTERFACE tallycast::tallycast absl::flat_hash_map fmt::fmt)

tallycast_module(tallycast_act tallycast_detect tallycast_ingest fmt::fmt absl::strings nlohmann_json::nlohmann_json
                 FOLDERS policy proof bans ../migrations/bans routes actor)

tallycast_module(tallycast_service tallycast_testing tallycast_ingest tallycast_detect tallycast_act fmt::fmt
                 nlohmann_json::nlohmann_json absl::strings absl::cleanup OpenSSL::SSL
                 FOLDERS config ../migrations/config http revisions attacks prefix_map intake reports owners drops api
                         page node)
target_link_libraries(tallycast_service PRIVATE absl::time PkgConfig::MICROHTTPD tomlplusplus::tomlplusplus)
target_compile_definitions(tallycast_service PUBLIC TALLYCAST_VERSION="${PROJECT_VERSION}")

# The page is compiled in, so that the program is one file.
foreach(file page.html page.css page.js parts.js attacks.js)
  string(MAKE_C_IDENTIFIER ${file} variable)
  file(READ page/${file} ${variable})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${file})
endforeach()
configure_file(page/page_files.hpp.in page_files.hpp @ONLY)
target_include_directories(tallycast_service SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
