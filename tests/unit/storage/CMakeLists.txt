quorate_add_tests(quorate_storage quorate_memory_storage)

find_package(CLI11 REQUIRED)
add_executable(storage_benchmark storage_benchmark.cc)
target_link_libraries(storage_benchmark PRIVATE quorate_certification quorate_storage CLI11::CLI11
                      jemalloc)
