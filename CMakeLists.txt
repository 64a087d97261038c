cmake_minimum_required(VERSION 3.25)
project(evacstore VERSION 0.4.1 LANGUAGES C CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/unity.cmake)
include(cmake/components.cmake)

# A component may include headers only from the components that it lists, directly or transitively.
# tools/check_includes.py enforces this.
evac_add_component(base DIRECTORIES base LINKS fmt::fmt spdlog::spdlog Boost::headers
                   PkgConfig::isal PkgConfig::xxhash Threads::Threads nlohmann_json::nlohmann_json)
evac_add_component(runtime DIRECTORIES runtime LINKS evac_base)
evac_add_component(net DIRECTORIES net net/http net/rpc net/tls LINKS evac_runtime OpenSSL::SSL)
evac_add_component(map DIRECTORIES map LINKS evac_runtime)
evac_add_component(protocol DIRECTORIES protocol LINKS evac_map evac_net)
evac_add_component(config DIRECTORIES config LINKS evac_protocol tomlplusplus::tomlplusplus)
evac_add_component(keys DIRECTORIES keys LINKS evac_config PkgConfig::gcrypt)
evac_add_component(etcd DIRECTORIES etcd/client etcd/launcher LINKS evac_config)
evac_add_component(health DIRECTORIES disk/health LINKS evac_config ZLIB::ZLIB ${CSV_LIBRARY}
                   PkgConfig::blkid)
evac_add_component(device DIRECTORIES disk/device LINKS evac_health evac_keys PkgConfig::uring)
evac_add_component(engine DIRECTORIES disk/engine disk/engine/log disk/engine/migration
                   LINKS evac_device)
evac_add_component(server DIRECTORIES server server/copy server/disks server/migration
                   server/replica LINKS evac_engine)
evac_add_component(client DIRECTORIES client LINKS evac_protocol)
evac_add_component(mirror DIRECTORIES mirror LINKS evac_client evac_config)
evac_add_component(nbd DIRECTORIES nbd nbd/kernel LINKS evac_mirror PkgConfig::netlink)
evac_add_component(controller DIRECTORIES controller controller/fleet controller/map
                   controller/moves controller/recovery controller/services controller/snapshots
                   LINKS evac_health evac_keys)
evac_add_component(web DIRECTORIES controller/web LINKS evac_health)
evac_add_component(roles DIRECTORIES roles fleet
                   LINKS evac_controller evac_etcd evac_nbd evac_server evac_web)
evac_add_component(backup DIRECTORIES tools/backup LINKS evac_nbd)
evac_add_component(fsck DIRECTORIES tools/fsck LINKS evac_client)
evac_add_component(loadgen DIRECTORIES tools/loadgen LINKS evac_client evac_config PkgConfig::nbd)

enable_testing()
# Programs, libraries for users and test suites each define their targets in their own directory.
file(GLOB target_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt src/*/*/CMakeLists.txt
     bench/CMakeLists.txt tests/*/CMakeLists.txt)
add_custom_target(test_programs)
foreach(target_list IN LISTS target_lists)
  get_filename_component(target_directory ${target_list} DIRECTORY)
  add_subdirectory(${target_directory})
  get_directory_property(targets DIRECTORY ${target_directory} BUILDSYSTEM_TARGETS)
  if(targets AND target_directory MATCHES "/tests/[^/]+$")
    add_dependencies(test_programs ${targets})
  endif()
endforeach()

include(cmake/package.cmake)
