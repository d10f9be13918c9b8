pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)

quorate_add_tests(quorate_pgwire quorate_local_database PkgConfig::libpq)
quorate_add_fuzzer(protocol_fuzzer quorate_pgwire quorate_local_database)

find_package(CLI11 REQUIRED)
add_executable(echo_benchmark echo_benchmark.cc)
target_link_libraries(echo_benchmark PRIVATE quorate_pgwire CLI11::CLI11)
