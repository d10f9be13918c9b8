find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)

quorate_add_module(quorate_common quorate_runtime Boost::headers OpenSSL::SSL PkgConfig::isal
                   PkgConfig::libzstd)
