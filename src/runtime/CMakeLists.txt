find_package(Boost 1.81 REQUIRED COMPONENTS context)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)

quorate_add_module(quorate_common Boost::headers Boost::context PkgConfig::uring)
