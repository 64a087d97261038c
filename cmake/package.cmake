# Installation rules, the CMake package of the client library, and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/evacstore)
set_target_properties(evac_library PROPERTIES EXPORT_NAME evac)
write_basic_package_version_file(evacstoreConfigVersion.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS evac)
install(TARGETS evac_library EXPORT evacstore INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT evacstore NAMESPACE evacstore:: FILE evacstoreConfig.cmake
        DESTINATION ${cmake_package_directory})
install(FILES ${CMAKE_BINARY_DIR}/evacstoreConfigVersion.cmake
        DESTINATION ${cmake_package_directory})
file(RELATIVE_PATH relative_include_directory /${CMAKE_INSTALL_LIBDIR} /${CMAKE_INSTALL_INCLUDEDIR})
configure_file(packaging/evacstore.pc.in evacstore.pc @ONLY)
install(FILES ${CMAKE_BINARY_DIR}/evacstore.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY include/evac TYPE INCLUDE)
install(PROGRAMS packaging/evac-demo packaging/evac-target TYPE BIN)
install(FILES packaging/evac.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME evac)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME evacstore.conf)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY docs TYPE DOC)
install(CODE "cmake_path(APPEND CMAKE_INSTALL_PREFIX \"${CMAKE_INSTALL_DOCDIR}\"
                         OUTPUT_VARIABLE documentation_directory)")
install(SCRIPT cmake/unlink_source_files.cmake)
install(DIRECTORY packaging/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/evacstore OPTIONAL)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "evacstore maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated block store that drains disks before they fail")
set(CPACK_PACKAGE_DESCRIPTION "The evac command, all server roles, and the C and C++ client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "etcd-server (>= 3.4.17), systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "bash-completion, etcd-client, libipsec-mb1, smartmontools")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "iproute2, iputils-arping, kmod")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
include(CPack)
