find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
pkg_check_modules(mariadb REQUIRED IMPORTED_TARGET libmariadb)

quorate_add_module(PkgConfig::mariadb quorate_common nlohmann_json::nlohmann_json PkgConfig::libpq
  Boost::headers)

add_executable(quorate-bench main.cc)
target_link_libraries(quorate-bench PRIVATE quorate_bench CLI11::CLI11)
if(NOT QUORATE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(quorate-bench PRIVATE PkgConfig::jemalloc)
endif()
install(TARGETS quorate-bench)
