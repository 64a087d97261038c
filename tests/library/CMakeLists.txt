find_package(GTest REQUIRED)

# Programs that see only libevac and its public headers. They need a cluster, so
# tests/integration/test_library.py runs them.
add_executable(library_client_test client_test.cc)
target_link_libraries(library_client_test evac_library GTest::gmock GTest::gtest_main)

add_executable(library_static_handle static_handle.cc)
target_link_libraries(library_static_handle evac_library)

add_executable(library_concurrent_fork concurrent_fork.cc)
target_link_libraries(library_concurrent_fork evac_library)

add_executable(library_c_example c_example.c)
set_target_properties(library_c_example PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF
                      LINKER_LANGUAGE CXX)
target_link_libraries(library_c_example evac_library)
