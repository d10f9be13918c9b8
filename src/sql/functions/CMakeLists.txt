quorate_add_module(quorate_sql_parser absl::random_random OpenSSL::Crypto ${RE2_LIBRARY}
                   ${STEMMER_LIBRARY})
