add_executable(check_scheduling EXCLUDE_FROM_ALL check_scheduling.cc move_checker.cc)
target_link_libraries(check_scheduling evac_fleet_model)

add_test(NAME simulation_seeds_of_moves COMMAND check_scheduling --count 300)
