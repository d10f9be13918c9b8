quorate_add_module(quorate_sql_types ${RE2_LIBRARY})
# See library_parser.cc.
target_link_options(quorate_sql_parser INTERFACE LINKER:--wrap=pg_query__parse_result__pack
                    LINKER:--wrap=pg_query__parse_result__get_packed_size)
