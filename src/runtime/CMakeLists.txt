find_package(Boost 1.81 REQUIRED COMPONENTS context)

quorate_add_module(quorate_common Boost::headers Boost::context)
