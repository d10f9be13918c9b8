find_package(CLI11 REQUIRED)

quorate_add_module(quorate_backup quorate_sql_salvage)

add_executable(quorate main.cc)
target_link_libraries(quorate PRIVATE quorate_cli CLI11::CLI11)
# Sanitizers bring their own allocator.
if(NOT QUORATE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(quorate PRIVATE PkgConfig::jemalloc)
endif()
install(TARGETS quorate)
