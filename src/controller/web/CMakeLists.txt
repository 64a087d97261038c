# Embeds the files of the page in the binary.
foreach(extension html css js)
  set(path ${CMAKE_CURRENT_SOURCE_DIR}/assets/dashboard.${extension})
  file(READ ${path} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(assets.cc.in assets.cc @ONLY)
target_sources(evac_web PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cc)
