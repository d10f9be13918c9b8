find_package(OpenSSL 3 REQUIRED)

quorate_add_module(quorate_common OpenSSL::SSL)
