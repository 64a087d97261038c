add_executable(restart_benchmark EXCLUDE_FROM_ALL restart_benchmark.cc)
target_include_directories(restart_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(restart_benchmark evac_engine)
if(NOT EVAC_SANITIZERS)
  # The allocator of `evac`, whose size classes determine the memory of the index.
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(restart_benchmark ${MIMALLOC_LIBRARY})
endif()

add_executable(scrub_benchmark EXCLUDE_FROM_ALL scrub_benchmark.cc)
target_include_directories(scrub_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scrub_benchmark evac_server)
