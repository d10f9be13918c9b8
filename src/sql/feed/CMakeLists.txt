pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
quorate_add_module(quorate_sql_table PkgConfig::libpq)
