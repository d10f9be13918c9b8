find_package(absl REQUIRED)
find_library(PG_QUERY_LIBRARY libpg_query.a REQUIRED)
find_path(FAST_FLOAT_INCLUDE_DIRECTORY fast_float/fast_float.h REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(IDN REQUIRED IMPORTED_TARGET libidn)
# The shared library does not export the hooks by which a long search is abandoned.
find_library(RE2_LIBRARY libre2.a REQUIRED)

quorate_add_module(
  quorate_runtime
  quorate_transaction
  ${PG_QUERY_LIBRARY}
  absl::btree
  absl::flat_hash_map
  absl::flat_hash_set
  absl::function_ref
  absl::hash
  absl::inlined_vector
  absl::int128
  absl::random_random
  absl::strings
  absl::time
  Boost::headers
  nlohmann_json::nlohmann_json
  OpenSSL::Crypto
  PkgConfig::IDN
  ${RE2_LIBRARY}
  spdlog::spdlog)
set_source_files_properties(session/setting_definitions.cc PROPERTIES COMPILE_DEFINITIONS
                            QUORATE_VERSION="${PROJECT_VERSION}")
