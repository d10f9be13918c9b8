quorate_add_module(quorate_sql_types ${RE2_LIBRARY})
