find_package(CLI11 REQUIRED)

add_library(evac_fake STATIC EXCLUDE_FROM_ALL fake/fake_records.cc fake/fake_shard.cc)
target_include_directories(evac_fake PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(evac_fake PUBLIC evac_engine CLI11::CLI11)
if(NOT EVAC_SANITIZERS)
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(evac_fake PUBLIC ${MIMALLOC_LIBRARY})
endif()

add_executable(map_load EXCLUDE_FROM_ALL map/map_load.cc map/client_load.cc map/map_fill.cc
               map/shard_load.cc)
target_link_libraries(map_load evac_fake evac_client evac_etcd)

add_executable(compare_tables EXCLUDE_FROM_ALL map/compare_tables.cc)
target_link_libraries(compare_tables evac_fake evac_server)

add_library(evac_fleet_model STATIC EXCLUDE_FROM_ALL fleet/disk_model.cc fleet/model_cluster.cc)
target_link_libraries(evac_fleet_model PUBLIC evac_fake evac_simulation)

add_executable(simulate_fleet EXCLUDE_FROM_ALL fleet/simulate_fleet.cc fleet/fleet_setup.cc
               fleet/storm.cc)
target_link_libraries(simulate_fleet evac_fleet_model)

add_executable(estimate_loss EXCLUDE_FROM_ALL fleet/estimate_loss.cc)
target_link_libraries(estimate_loss evac_health CLI11::CLI11)
