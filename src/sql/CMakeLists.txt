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
find_package(ICU REQUIRED COMPONENTS i18n uc)
# The library does not report its version, which indexes record, so it is linked statically.
find_library(STEMMER_LIBRARY libstemmer.a REQUIRED)
execute_process(COMMAND dpkg-query -W "-f=\${source:Upstream-Version}" libstemmer-dev
                OUTPUT_VARIABLE STEMMER_VERSION COMMAND_ERROR_IS_FATAL ANY)

quorate_add_subdirectories(${CMAKE_CURRENT_SOURCE_DIR})
add_library(quorate_sql ALIAS quorate_sql_session)
