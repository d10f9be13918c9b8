quorate_add_module(
  quorate_runtime
  ${PG_QUERY_LIBRARY}
  absl::btree
  absl::flat_hash_map
  absl::flat_hash_set
  absl::function_ref
  absl::hash
  absl::inlined_vector
  absl::int128
  absl::strings
  absl::time
  Boost::headers
  ICU::i18n
  ICU::uc
  nlohmann_json::nlohmann_json)
set_source_files_properties(collation.cc PROPERTIES COMPILE_DEFINITIONS
                                                    QUORATE_STEMMER_VERSION="${STEMMER_VERSION}")
