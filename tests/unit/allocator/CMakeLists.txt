# Sanitizers bring their own allocator.
if(NOT QUORATE_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  quorate_add_tests(quorate_server PkgConfig::jemalloc)
endif()
