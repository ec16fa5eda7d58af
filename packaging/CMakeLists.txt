include(CMakePackageConfigHelpers)

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/tallycast)
write_basic_package_version_file(tallycastConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS tallycast_library EXPORT tallycastTargets ARCHIVE COMPONENT library
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS tallycast_shared EXPORT tallycastTargets LIBRARY COMPONENT library NAMELINK_SKIP
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
if(TALLYCAST_WHOLE_PROGRAM)
  # GCC would compile the library's bytecode again at each link, and another release of it would refuse to link at all.
  set(archive "\$ENV{DESTDIR}$<$<NOT:$<PATH:IS_ABSOLUTE,${CMAKE_INSTALL_LIBDIR}>>:\${CMAKE_INSTALL_PREFIX}/>")
  string(APPEND archive "${CMAKE_INSTALL_LIBDIR}/$<TARGET_FILE_NAME:tallycast_library>")
  install(CODE "execute_process(COMMAND \"${CMAKE_OBJCOPY}\" -R .gnu.lto_* -R .gnu.debuglto_* \"${archive}\"
                                COMMAND_ERROR_IS_FATAL ANY)" COMPONENT library)
endif()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE COMPONENT library)
install(EXPORT tallycastTargets NAMESPACE tallycast:: DESTINATION ${config_dir} COMPONENT library)
install(FILES tallycastConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/tallycastConfigVersion.cmake
        DESTINATION ${config_dir} COMPONENT library)

file(RELATIVE_PATH pc_to_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
set(pc_modules fmt absl_flat_hash_map libcrypto libisal tomlplusplus)
list(JOIN pc_modules " " pc_requires)
set(pc_libraries "-lstdc++ -lm")
if(TALLYCAST_IPSEC_MB)
  string(PREPEND pc_libraries "-lIPSec_MB ")
endif()
configure_file(tallycast.pc.in tallycast.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tallycast.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT library)
find_package(PkgConfig REQUIRED)
pkg_check_modules(needed REQUIRED ${pc_modules})
list(TRANSFORM needed_LIBRARIES PREPEND -l OUTPUT_VARIABLE needed_libraries)
list(JOIN needed_libraries " " needed_libraries)
configure_file(libtallycast.so.in libtallycast.so @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/libtallycast.so TYPE LIB COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${CMAKE_INSTALL_DATAROOTDIR}/doc/libtallycast-dev
        COMPONENT library)

if(NOT TALLYCAST_PROGRAM)
  return()
endif()

install(TARGETS tallycast RUNTIME COMPONENT program)
install(FILES sysctl.conf scripts.conf DESTINATION ${CMAKE_INSTALL_DATADIR}/tallycast COMPONENT program)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/tallycast DESTINATION lib/python3/dist-packages COMPONENT program
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY grafana prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/tallycast COMPONENT program)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC COMPONENT program)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC COMPONENT program)

# A unit names the program by a bare name, which systemd looks for in /usr/local/bin and /usr/bin.
set(roles switch leaf witness aggregator replica)
set(weights 10000 10000 750 750 200)
foreach(role weight IN ZIP_LISTS roles weights)
  set(options "")
  set(capabilities "")
  if(role STREQUAL replica)
    set(options " --back-off /run/tallycast/replica-%i/failures")
    set(capabilities "CAP_NET_RAW CAP_NET_ADMIN CAP_BPF CAP_PERFMON")
  endif()
  configure_file(node.service.in tallycast-${role}@.service @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tallycast-${role}@.service DESTINATION lib/systemd/system COMPONENT program)
endforeach()
install(FILES tallycast-exabgp.service DESTINATION lib/systemd/system COMPONENT program)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Tallycast project")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME tallycast)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SHLIBDEPS ON)
# procps has the kill that reloads a unit, and sysctl.
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS "passwd, procps")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                               ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The program, and systemd units for each kind of node.")

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libtallycast-dev)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_DEPENDS "pkgconf, libabsl-dev, libfmt-dev, libisal-dev, libssl-dev, libtomlplusplus-dev")
if(TALLYCAST_IPSEC_MB)
  string(APPEND CPACK_DEBIAN_LIBRARY_PACKAGE_DEPENDS ", libipsec-mb-dev")
endif()
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_LIBRARY_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/library/triggers)
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The libraries, their headers for C and C++20, and files for CMake and pkg-config.")

include(CPack)
