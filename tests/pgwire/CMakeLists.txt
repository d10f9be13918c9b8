pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)

quorate_add_tests(quorate_pgwire PkgConfig::libpq)
quorate_add_fuzzer(protocol_fuzzer quorate_pgwire)
