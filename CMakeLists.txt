cmake_minimum_required(VERSION 3.25)
project(evacstore VERSION 0.1.2 LANGUAGES C CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/components.cmake)

# A component may include headers only from the components that it lists, directly or transitively.
# tools/check_includes.py enforces this.
evac_add_component(base fmt::fmt spdlog::spdlog Boost::headers PkgConfig::isal Threads::Threads
                   nlohmann_json::nlohmann_json)
evac_add_component(net evac_base OpenSSL::SSL)
evac_add_component(health evac_base nlohmann_json::nlohmann_json ZLIB::ZLIB ${CSV_LIBRARY})
evac_add_component(device evac_health PkgConfig::uring)
evac_add_component(store evac_device)
evac_add_component(map evac_health)
evac_add_component(etcd evac_map evac_net)
evac_add_component(protocol evac_map evac_net evac_store)
evac_add_component(storage evac_protocol)
evac_add_component(client evac_protocol)
evac_add_component(controller evac_protocol)
evac_add_component(nbd evac_client)
evac_add_component(config evac_protocol tomlplusplus::tomlplusplus)
evac_add_component(web evac_config)
evac_add_component(role evac_controller evac_etcd evac_nbd evac_storage evac_web)
evac_add_component(bench evac_client evac_config PkgConfig::nbd)

enable_testing()
# Programs, libraries for users and test suites each define their targets in their own directory.
file(GLOB target_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt bench/CMakeLists.txt
     tests/*/CMakeLists.txt)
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
