quorate_add_tests(quorate_pgwire)
target_include_directories(sql_schema_test PRIVATE ../pgwire)
quorate_add_fuzzer(copy_fuzzer quorate_sql)
