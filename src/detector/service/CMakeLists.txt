find_package(nlohmann_json REQUIRED)
pkg_check_modules(MICROHTTPD REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
pkg_check_modules(HTTP_CLIENT REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

tallycast_module(tallycast_service tallycast_library tallycast_ingest tallycast_detect tallycast_act fmt::fmt
                 nlohmann_json::nlohmann_json absl::strings absl::cleanup OpenSSL::SSL)
file(GLOB more_sources CONFIGURE_DEPENDS access/*.cpp apply/*.cpp)
target_sources(tallycast_service PRIVATE ${more_sources})
target_link_libraries(tallycast_service PRIVATE absl::time PkgConfig::MICROHTTPD PkgConfig::HTTP_CLIENT)
target_compile_definitions(tallycast_service PUBLIC TALLYCAST_VERSION="${PROJECT_VERSION}")

# The page is compiled in, so that the program is one file.
foreach(kind html css js)
  file(READ page/page.${kind} page_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/page.${kind})
endforeach()
configure_file(page/page_files.hpp.in page_files.hpp @ONLY)
target_include_directories(tallycast_service SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
