#include "storage/rocks/table_partitioner.h"

#include <cstdint>
#include <string>

namespace quorate {
namespace {

using PrefixFunction = decltype(KeyPrefixRule::get_table_prefix_size);

// Small tables share a file, so that their number does not determine the number of files.
constexpr std::uint64_t min_file_size = std::uint64_t{1} << 20U;

class TablePartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit TablePartitioner(PrefixFunction get_prefix_size) : get_prefix_size_(get_prefix_size) {}

  [[nodiscard]] const char* Name() const override { return "QuorateTablePartitioner"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const std::string_view key = request.current_user_key->ToStringView();
    if (!table_prefix_.empty() && key.starts_with(table_prefix_)) {
      return rocksdb::kNotRequired;
    }
    table_prefix_ = key.substr(0, get_prefix_size_(key));
    return request.current_output_file_size >= min_file_size &&
                   !request.prev_user_key->starts_with(table_prefix_)
               ? rocksdb::kRequired
               : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }

 private:
  PrefixFunction get_prefix_size_;
  // Of the latest key. Empty if that belongs to no table.
  std::string table_prefix_;
};

class TablePartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  explicit TablePartitionerFactory(PrefixFunction get_prefix_size)
      : get_prefix_size_(get_prefix_size) {}

  [[nodiscard]] const char* Name() const override { return "QuorateTablePartitionerFactory"; }
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context&) const override {
    return std::make_unique<TablePartitioner>(get_prefix_size_);
  }

 private:
  PrefixFunction get_prefix_size_;
};

}  // namespace

std::shared_ptr<rocksdb::SstPartitionerFactory> make_table_partitioner(const KeyPrefixRule& rule) {
  return rule.get_table_prefix_size == nullptr
             ? nullptr
             : std::make_shared<TablePartitionerFactory>(rule.get_table_prefix_size);
}

}  // namespace quorate
