# Adds every directory below `parent` that has a CMakeLists.txt.
function(quorate_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory as the library quorate_<path below src>, such as quorate_sql_types,
# linked to the arguments.
# The arguments after SIBLINGS name directories beside it that are part of the same library.
# Its include path holds only links to those directories, so including a header of a module
# that is not a dependency fails to compile. main.cc, tests, benchmarks and fuzzers are excluded.
function(quorate_add_module)
  cmake_parse_arguments(PARSE_ARGV 0 module "" "" SIBLINGS)
  file(RELATIVE_PATH project_path ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^[^/]+/(.*)" "\\1" include_prefix ${project_path})
  string(REPLACE "/" "_" name ${include_prefix})
  set(include_directory ${PROJECT_BINARY_DIR}/module_include/${name})
  get_filename_component(link_directory ${include_directory}/${include_prefix} DIRECTORY)
  file(MAKE_DIRECTORY ${link_directory})
  get_filename_component(parent_directory ${CMAKE_CURRENT_SOURCE_DIR} DIRECTORY)
  get_filename_component(own_name ${CMAKE_CURRENT_SOURCE_DIR} NAME)
  set(sources)
  foreach(directory_name IN LISTS own_name module_SIBLINGS)
    file(GLOB_RECURSE directory_sources CONFIGURE_DEPENDS ${parent_directory}/${directory_name}/*.cc)
    list(APPEND sources ${directory_sources})
    file(CREATE_LINK ${parent_directory}/${directory_name} ${link_directory}/${directory_name} SYMBOLIC)
  endforeach()
  list(FILTER sources EXCLUDE REGEX "(/main|_test|_benchmark|_fuzzer)\\.cc$")
  if(sources)
    add_library(quorate_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(quorate_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(quorate_${name} ${scope} ${include_directory})
  target_link_libraries(quorate_${name} ${scope} ${module_UNPARSED_ARGUMENTS})
endfunction()

# Builds the current directory's *_test.cc files as <directory>_test, linked to the arguments.
function(quorate_add_tests)
  get_filename_component(name ${CMAKE_CURRENT_SOURCE_DIR} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 1200)
endfunction()

# Builds <name>.cc as a libFuzzer program, linked to the other arguments, with a short seeded run
# as a test. The libraries have coverage instrumentation only under the `fuzz` preset.
function(quorate_add_fuzzer name)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND NOT QUORATE_SANITIZERS STREQUAL "thread")
    add_executable(${name} ${name}.cc)
    target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    target_link_libraries(${name} PRIVATE ${ARGN})
    add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=20000)
  endif()
endfunction()
