find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

quorate_add_module(
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::function_ref absl::inlined_vector absl::statusor absl::strings absl::time
  fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
