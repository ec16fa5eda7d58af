include(CMakePackageConfigHelpers)

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/tallycast)
write_basic_package_version_file(tallycastConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS tallycast_library EXPORT tallycastTargets ARCHIVE COMPONENT library
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE COMPONENT library)
install(EXPORT tallycastTargets NAMESPACE tallycast:: DESTINATION ${config_dir} COMPONENT library)
install(FILES tallycastConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/tallycastConfigVersion.cmake
        DESTINATION ${config_dir} COMPONENT library)
