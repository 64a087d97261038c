if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "evacstore needs clang 19 or later (g++ 12 miscompiles coroutines); found "
                      "${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}. Run ./build.sh.")
endif()

set(EVAC_SANITIZERS "" CACHE STRING "Value of -fsanitize; empty for none")
set(EVAC_OPTIMIZATION -O2 CACHE STRING "Optimization options; -Oz and -O0 compile faster")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON) # Statement expressions implement EVAC_TRY.
set(CMAKE_CXX_FLAGS_RELEASE "${EVAC_OPTIMIZATION} -gline-tables-only -DNDEBUG")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld-19)

if(EVAC_SANITIZERS)
  add_compile_options(-fsanitize=${EVAC_SANITIZERS} -fno-sanitize-recover=all -O1)
  add_compile_definitions(EVAC_SANITIZED _GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${EVAC_SANITIZERS})
endif()

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # With a base directory, the compiler gets relative paths, so that all checkouts share the cache.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1
      ${CCACHE_PROGRAM})
  add_compile_options(-ffile-prefix-map=../= -ffile-compilation-dir=.)
endif()
