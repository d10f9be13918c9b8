quorate_add_module(quorate_sql_context PkgConfig::IDN)
