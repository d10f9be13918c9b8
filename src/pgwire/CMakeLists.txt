find_package(OpenSSL REQUIRED)

quorate_add_module(quorate_sql quorate_runtime OpenSSL::SSL)
