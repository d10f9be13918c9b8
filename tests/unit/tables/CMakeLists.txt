add_library(quorate_sample_tables STATIC sample_tables.cc)
target_link_libraries(quorate_sample_tables PUBLIC quorate_storage PRIVATE quorate_sql_types)

quorate_add_tests(quorate_sample_tables quorate_sql_types quorate_simulated_file_system)

add_executable(block_benchmark block_benchmark.cc)
target_link_libraries(block_benchmark PRIVATE quorate_sample_tables jemalloc)

add_executable(layout_benchmark layout_benchmark.cc)
target_link_libraries(layout_benchmark PRIVATE quorate_simulated_file_system quorate_storage
                      GTest::gmock_main jemalloc)
