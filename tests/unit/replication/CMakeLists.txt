find_package(CLI11 REQUIRED)

quorate_add_tests(quorate_replication quorate_memory_storage quorate_simulated_file_system)

add_executable(ordering_benchmark ordering_benchmark.cc)
target_link_libraries(ordering_benchmark PRIVATE quorate_replication quorate_memory_storage
                                                 CLI11::CLI11)
