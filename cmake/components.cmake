# Defines the library evac_NAME from the sources in DIRECTORIES, which are relative to src/ and do
# not include their subdirectories, and links it to LINKS.
function(evac_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "" "DIRECTORIES;LINKS")
  list(TRANSFORM component_DIRECTORIES REPLACE ".+" "${PROJECT_SOURCE_DIR}/src/\\0/*.cc"
       OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  add_library(evac_${name} STATIC ${sources})
  target_include_directories(evac_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(evac_${name} PUBLIC ${component_LINKS})
  evac_enable_unity_build(evac_${name})
endfunction()

# Runs the GoogleTest program `target` as `shard_count` tests, NAME_0 and up.
function(add_sharded_test name target shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${target})
    set_tests_properties(${name}_${index} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
