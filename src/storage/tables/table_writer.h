#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/storage_options.h"
#include "storage/tables/block.h"
#include "storage/tables/layout.h"
#include "storage/write_pacer.h"

namespace quorate::tables {

// Appends checksummed sections to a file, in paced writes of whole pages. Throws TableError.
class SectionWriter {
 public:
  // `pacer` may be null.
  SectionWriter(TableContext& context, FileNumber number, WritePacer* pacer);

  Section append_section(std::string_view contents) { return append_pieces({&contents, 1}); }
  // Appends one section.
  Section append_pieces(std::span<const std::string_view> pieces);
  [[nodiscard]] std::uint64_t get_size() const { return written_size_ + buffered_size_; }
  // Appends the footer, and sets descriptor.file_size. Syncs the contents, but not the name.
  std::shared_ptr<File> finish_file(TableDescriptor& descriptor);

 private:
  void append_bytes(std::string_view bytes);
  void write_buffer();

  TableContext& context_;
  FileNumber number_;
  WritePacer* pacer_;
  std::shared_ptr<File> file_;
  bool uses_direct_io_;
  // A direct write costs a virtual machine about as much CPU time for 1 MiB as for a quarter.
  PageBuffer buffer_{(uses_direct_io_ ? 4 : 1) * WritePacer::piece_size};
  std::size_t buffered_size_ = 0;
  std::uint64_t written_size_ = 0;
};

// Writes `source` under another number, which every checksum includes. Throws TableError.
TableDescriptor copy_table_file(const TableFile& source, TableContext& destination,
                                FileNumber number);

// Writes one table file. Throws TableError, and then leaves the file to the caller.
class TableWriter {
 public:
  // `prefix_rule` must outlive the writer.
  TableWriter(TableContext& context, FileNumber number, const KeyPrefixRule& prefix_rule,
              WritePacer* pacer, FormatVersion max_version);

  // Precondition: keys strictly ascend.
  void add_row(const StoredRow& row);
  [[nodiscard]] std::uint64_t get_data_size() const {
    return uncompressed_offsets_.back() + (has_open_block_ ? block_.get_size() : 0);
  }
  [[nodiscard]] std::uint64_t get_row_count() const { return key_hashes_.size(); }
  // Returns the whole file, with its index and filters in memory. No row is newer than
  // `sequence_number`. Precondition: there is a row.
  Extent finish_table(SequenceNumber sequence_number);

 private:
  // `omitted_value` is that of the block's only row.
  void write_block(std::string_view omitted_value = {});
  void add_prefixes(std::string_view key, std::size_t shared_size);
  void end_current_table();
  void add_samples(const StoredRow& row);
  RibbonFilter write_filter(std::vector<KeyHash> hashes, FilterLocation& location);

  TableContext& context_;
  const KeyPrefixRule& prefix_rule_;
  TableDescriptor descriptor_;
  SectionWriter sections_;
  BlockBuilder block_;
  bool has_open_block_ = false;
  bool has_compressed_block_ = false;
  std::string first_key_;
  std::string last_key_;
  std::vector<std::string> separators_;
  std::vector<std::uint32_t> block_offsets_{0};
  std::vector<std::uint32_t> uncompressed_offsets_{0};
  std::vector<KeyHash> key_hashes_;
  std::vector<KeyHash> prefix_hashes_;
  // Of last_key_, by the two functions of prefix_rule_.
  std::size_t prefix_size_ = 0;
  std::size_t table_prefix_size_ = 0;
  std::uint64_t table_offset_ = 0;
  // The rows at the multiples of sample_interval_ bytes.
  std::vector<RowSample> samples_;
  std::uint64_t sample_interval_ = 16;
};

}  // namespace quorate::tables
