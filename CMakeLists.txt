cmake_minimum_required(VERSION 3.25)
project(quorate VERSION 0.5.0 LANGUAGES CXX)

option(QUORATE_BUILD_TESTS "Build the tests and microbenchmarks" OFF)
set(QUORATE_SANITIZERS "" CACHE STRING "Value of -fsanitize, or empty")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wimplicit-fallthrough)
if(QUORATE_SANITIZERS)
  add_compile_options(-fsanitize=${QUORATE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${QUORATE_SANITIZERS})
endif()

set_property(GLOBAL PROPERTY GLOBAL_DEPENDS_NO_CYCLES ON)

find_package(PkgConfig REQUIRED)
include(cmake/Modules.cmake)

quorate_add_subdirectories(src)
quorate_add_subdirectories(tools)
add_subdirectory(packaging)
if(QUORATE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  quorate_add_subdirectories(tests)
endif()
