find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc ../local_cluster/*.cc)
add_executable(evac ${sources})
target_compile_definitions(evac PRIVATE EVAC_VERSION="${PROJECT_VERSION}")
evac_enable_unity_build(evac)

# The sanitizers replace the allocator themselves.
if(NOT EVAC_SANITIZERS)
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(evac PRIVATE ${MIMALLOC_LIBRARY})
  target_compile_definitions(evac PRIVATE EVAC_HAS_MIMALLOC)
endif()
target_link_libraries(evac PRIVATE evac_backup evac_fsck evac_loadgen evac_roles CLI11::CLI11)
