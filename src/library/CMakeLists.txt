# libevac.so exports only the declarations of include/evac/.
add_library(evac_library SHARED c_api.cc client.cc executor.cc process_hooks.cc)
set_target_properties(evac_library PROPERTIES
                      OUTPUT_NAME evac
                      VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}
                      CXX_VISIBILITY_PRESET hidden
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(evac_library PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(evac_library INTERFACE cxx_std_23)
target_link_libraries(evac_library PRIVATE evac_client evac_config)
# nodelete: thread-local buffer pools are destroyed at thread exit, which can follow dlclose.
target_link_options(evac_library PRIVATE LINKER:--as-needed LINKER:-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
