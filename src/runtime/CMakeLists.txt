find_package(Boost 1.81 REQUIRED COMPONENTS context)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)

find_package(absl REQUIRED)

quorate_add_module(quorate_common absl::failure_signal_handler absl::stacktrace Boost::headers Boost::context PkgConfig::uring)
