cmake_minimum_required(VERSION 3.25)
project(quorate VERSION 0.6.0 LANGUAGES CXX)

option(QUORATE_BUILD_TESTS "Build the tests and microbenchmarks" OFF)
set(QUORATE_SANITIZERS "" CACHE STRING "Value of -fsanitize, or empty")
set(QUORATE_PROFILE "" CACHE STRING "Profile-guided optimization: use, generate, or empty")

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

# See journal/profile-guided-optimization.md.
if(QUORATE_PROFILE STREQUAL "use")
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  set(profile_path ${PROJECT_SOURCE_DIR}/cmake/quorate.profdata)
  # A function that has changed since the training is compiled without a profile.
  add_compile_options(-fprofile-use=${profile_path} -Wno-backend-plugin)
  # Objects of different profiles do not link, so a new profile must change every command.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_path})
  file(SHA256 ${profile_path} profile_hash)
  add_compile_definitions(QUORATE_PROFILE_HASH=${profile_hash})
elseif(QUORATE_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(QUORATE_PROFILE)
  message(FATAL_ERROR "QUORATE_PROFILE=${QUORATE_PROFILE} is not use, generate, or empty")
endif()
if(QUORATE_PROFILE)
  # Keeps the checkout's path out of the profile's function names.
  add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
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
