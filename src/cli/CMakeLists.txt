find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tallycast ${sources})
tallycast_defaults(tallycast)
tallycast_by_folder(tallycast)
target_link_libraries(tallycast PRIVATE tallycast_service tallycast_heap tallycast_process tallycast_bench CLI11::CLI11
                                        tomlplusplus::tomlplusplus absl::time csv)
# For huge_code.cpp.
target_link_options(tallycast PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)
