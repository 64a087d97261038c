# Install script. The package omits the sources and the journal, so each link from the manual to one
# of them becomes its text and the path in the source tree.
file(GLOB_RECURSE pages "$ENV{DESTDIR}${documentation_directory}/*.md")
set(source_path "(include|journal|spec|src|tests)/[^)#]*|CONTRIBUTING\\.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*(${source_path})(#[^)]*)?\\)"
         "\\1 (`\\3` in the source tree)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
