find_package(GTest REQUIRED)

# The virtual clock, network, map store and cluster, for any test or benchmark in virtual time.
file(GLOB environment_sources CONFIGURE_DEPENDS environment/*.cc)
add_library(evac_simulation STATIC EXCLUDE_FROM_ALL ${environment_sources})
target_include_directories(evac_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(evac_simulation PUBLIC evac_controller evac_fsck evac_server)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenario/*.cc)
add_library(evac_scenario STATIC EXCLUDE_FROM_ALL ${scenario_sources})
target_link_libraries(evac_scenario PUBLIC evac_simulation)

add_executable(simulate EXCLUDE_FROM_ALL simulate.cc)
target_link_libraries(simulate evac_scenario)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test EXCLUDE_FROM_ALL ${test_sources})
target_link_libraries(simulation_test evac_etcd evac_fleet_model evac_scenario GTest::gmock
                      GTest::gtest_main)

evac_enable_unity_build(evac_simulation)
evac_enable_unity_build(evac_scenario)
evac_enable_unity_build(simulation_test 8)

add_sharded_test(simulation_harness simulation_test 96)
add_test(NAME simulation_seeds COMMAND simulate --count 1000)
add_test(NAME simulation_seeds_unexpected_pass COMMAND simulate --seed 1 --expect-failure 1 timeout)
add_test(NAME simulation_seeds_unexpected_message
         COMMAND simulate --seed 375 --expect-failure 375 "not linearizable")
set_tests_properties(simulation_seeds_unexpected_pass simulation_seeds_unexpected_message
                     PROPERTIES PASS_REGULAR_EXPRESSION "FAILED seed=[0-9]+ expected a failure")
add_test(NAME simulation_seeds_long_outages COMMAND simulate --seed 1000000000 --count 100)
add_test(NAME simulation_seeds_size_limits COMMAND simulate --seed 250000000 --count 20)
add_test(NAME simulation_seeds_write_log COMMAND simulate --seed 500000000 --count 200)
add_test(NAME simulation_seeds_flash COMMAND simulate --seed 750000000 --count 100)
add_test(NAME simulation_seeds_returning_disks COMMAND simulate --seed 125000000 --count 60)
add_test(NAME simulation_seeds_large_rings COMMAND simulate --seed 625000000 --count 40)
add_test(NAME simulation_seeds_large_flash_rings COMMAND simulate --seed 875000000 --count 20)
add_test(NAME simulation_determinism_write_log
         COMMAND simulate --seed 500000000 --count 3 --check-determinism)
add_test(NAME simulation_determinism COMMAND simulate --count 10 --check-determinism)
