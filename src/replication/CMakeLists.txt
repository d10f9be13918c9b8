pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)

quorate_add_module(quorate_group quorate_certification quorate_log quorate_storage quorate_transport
                   PkgConfig::libzstd)
