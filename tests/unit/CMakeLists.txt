find_package(GTest REQUIRED)

# Each subdirectory NAME holds the tests of the component evac_NAME and builds NAME_test.
file(GLOB components CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM components CMakeLists.txt)
foreach(component IN LISTS components)
  file(GLOB sources CONFIGURE_DEPENDS ${component}/*.cc)
  if(sources)
    add_executable(${component}_test EXCLUDE_FROM_ALL ${sources})
    target_include_directories(${component}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${component}_test PRIVATE
                               EVAC_TEST_DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/data")
    target_link_libraries(${component}_test evac_${component} GTest::gmock GTest::gtest_main)
    # The engine's tests take minutes under ThreadSanitizer.
    if(component STREQUAL "engine")
      add_sharded_test(unit_engine engine_test 8)
    else()
      add_test(NAME unit_${component} COMMAND ${component}_test)
    endif()
    list(APPEND unit_test_targets ${component}_test)
  endif()
endforeach()
target_link_libraries(loadgen_test ZLIB::ZLIB)
add_custom_target(unit_tests DEPENDS ${unit_test_targets})
