# Defines the library evac_NAME from src/NAME/*.cc, linked to the remaining arguments.
function(evac_add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  if(sources)
    add_library(evac_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(evac_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(evac_${name} ${scope} ${PROJECT_SOURCE_DIR}/src
                             ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(evac_${name} ${scope} ${ARGN})
endfunction()
