// Makes a stopped node's newest table huge, without the log. That table must have no secondary
// index and one row, whose bigint primary key is 0. It gets copies of that row with the keys from 1
// on.
//
// Pages of zeros become holes. Create many such files only on tmpfs: on ext4, 4,700 of them gave
// ENOSPC with 44 GiB free.

#include <thread>

#include <CLI/CLI.hpp>

#include "sql/table/row_codec.h"
#include "sql/types/key_encoding.h"
#include "storage/tables/merging_cursor.h"
#include "storage/tables/recovery.h"
#include "storage/tables/run_writer.h"

namespace quorate::tables {
namespace {

class SparseFile final : public File {
 public:
  explicit SparseFile(std::shared_ptr<File> base) : base_(std::move(base)) {}

  absl::Status write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    static const std::string zero_page(page_size, '\0');
    for (std::string_view part : parts) {
      while (!part.empty()) {
        std::size_t size = 0;
        while (size < part.size() && !part.substr(size).starts_with(zero_page)) {
          size += page_size;
        }
        if (size > 0) {
          throw_if_error(base_->write_bytes(offset, part.substr(0, size)));
        }
        size = std::min(size + page_size, part.size());
        offset += size;
        part.remove_prefix(size);
      }
    }
    return absl::OkStatus();
  }
  absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t size) override {
    return base_->read(offset, size);
  }
  absl::Status resize(std::uint64_t size) override { return base_->resize(size); }
  absl::Status sync() override { return base_->sync(); }
  absl::StatusOr<std::uint64_t> get_size() override { return base_->get_size(); }
  absl::StatusOr<std::uint64_t> get_link_count() override { return base_->get_link_count(); }
  absl::StatusOr<std::uint64_t> get_identity() override { return base_->get_identity(); }
  void drop_cache(std::uint64_t /*offset*/, std::uint64_t /*size*/) override {}

 private:
  std::shared_ptr<File> base_;
};

class SparseFileSystem final : public FileSystem {
 public:
  explicit SparseFileSystem(FileSystem& base) : base_(base) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view name, OpenMode mode) override {
    return std::make_shared<SparseFile>(base_.open_file(name, mode).value());
  }
  absl::Status rename_file(std::string_view old_name, std::string_view new_name) override {
    return base_.rename_file(old_name, new_name);
  }
  absl::Status remove_file(std::string_view name) override { return base_.remove_file(name); }
  absl::Status sync_directory() override { return base_.sync_directory(); }
  absl::StatusOr<std::vector<DirectoryEntry>> list_files() override { return base_.list_files(); }
  absl::StatusOr<DiskSpace> get_disk_space() override { return base_.get_disk_space(); }
  [[nodiscard]] std::string get_path(std::string_view name) const override {
    return base_.get_path(name);
  }

 private:
  FileSystem& base_;
};

struct Options {
  std::string directory;
  std::int64_t file_count = 0;
  std::int64_t rows_per_file = 0;
  unsigned thread_count = 4;
};

Extent write_file(FileSet& files, const StoredRow& original, RunNumber run, std::int64_t first_id,
                  std::int64_t row_count) {
  static const KeyPrefixRule rule{
      sql::first_column_rule_name, sql::get_first_column_prefix_size,
      [](std::string_view key) { return key.size() - sql::strip_storage_prefix(key).size(); }};
  RunWriter writer(files, {rule, nullptr, run, original.version.sequence_number, UINT32_MAX,
                           UINT32_MAX, FormatVersion::v2});
  const std::size_t prefix_size = rule.get_table_prefix_size(original.key);
  std::string key(original.key);
  for (std::int64_t id = first_id; id < first_id + row_count; ++id) {
    sql::append_key(key.erase(prefix_size), sql::Value::from_integer(id));
    writer.add_row({key, original.value, original.version});
  }
  Extent extent = writer.finish_run().front();
  extent.file->key_filter.planes = RibbonFilter();  // Frees their memory.
  return extent;
}

void add_filler_rows(const Options& options) {
  const auto file_system = open_posix_file_system(options.directory).value();
  SparseFileSystem sparse_file_system(*file_system);
  TableContext context(sparse_file_system);
  FileSet files(context, nullptr);
  ManifestFiles manifest_files(*file_system);
  const Manifest manifest = manifest_files.load_manifest();
  const auto layout = recover_layout(manifest, {}, files).layout;
  const Region tables{"", std::string(1, fragment_key_prefix)};
  MergingCursor cursor(layout->find_runs(tables), tables.get_range(), ScanDirection::reverse, {});
  const StoredRow& original = *cursor.read_next();

  std::vector<Extent> extents = layout->list_extents();
  const RunNumber run = std::ranges::max(extents, {}, &Extent::run).run + 1;
  extents.resize(extents.size() + options.file_count);
  const std::span new_extents = std::span(extents).last(options.file_count);
  std::atomic<std::int64_t> next_index = 0;
  for (std::vector<std::jthread> threads; threads.size() < options.thread_count;) {
    threads.emplace_back([&] {
      for (std::int64_t index = next_index++; index < options.file_count; index = next_index++) {
        new_extents[index] = write_file(files, original, run, 1 + index * options.rows_per_file,
                                        options.rows_per_file);
      }
    });
  }
  const Layout new_layout(extents, choose_boundaries({extents, {""}}, 0));
  manifest_files.store_manifest(make_manifest(new_layout, manifest.state));
}

}  // namespace
}  // namespace quorate::tables

int main(int argument_count, char** arguments) {
  quorate::tables::Options options;
  CLI::App app;
  app.add_option("database-directory", options.directory)->required();
  app.add_option("--file-count", options.file_count)->required();
  app.add_option("--rows-per-file", options.rows_per_file)->required();
  app.add_option("--thread-count", options.thread_count);
  CLI11_PARSE(app, argument_count, arguments);
  quorate::tables::add_filler_rows(options);
}
