#include "storage/tables/table_writer.h"

#include <array>
#include <utility>

#include <fcntl.h>

#include "common/assert.h"
#include "storage/expiry_history.h"

namespace quorate::tables {

SectionWriter::SectionWriter(TableContext& context, FileNumber number, WritePacer* pacer)
    : context_(context),
      number_(number),
      pacer_(pacer),
      file_(context.file_system.open_file(format_table_name(number), OpenMode::create_if_missing)
                .value()),
      uses_direct_io_(set_direct_io(*file_, context.uses_direct_io)) {}

Section SectionWriter::append_pieces(std::span<const std::string_view> pieces) {
  const std::uint64_t offset = get_size();
  const std::uint64_t checksum = compute_section_checksum(number_, offset, pieces);
  for (const std::string_view piece : pieces) {
    append_bytes(piece);
  }
  append_bytes({reinterpret_cast<const char*>(&checksum), sizeof(checksum)});
  return {offset, get_size()};
}

void SectionWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (buffered_size_ == buffer_.get_bytes().size()) {
      write_buffer();
    }
    const std::span<char> unused = buffer_.get_bytes().subspan(buffered_size_);
    const std::size_t copied_size = bytes.copy(unused.data(), unused.size());
    buffered_size_ += copied_size;
    bytes.remove_prefix(copied_size);
  }
}

void SectionWriter::write_buffer() {
  if (pacer_ != nullptr) {
    pacer_->wait_before_write(buffered_size_);
  }
  throw_if_error(file_->write_bytes(written_size_, {buffer_.get_bytes().data(), buffered_size_}));
  // Waits for the previous write and starts this one, so that no queue of dirty pages builds up in
  // front of the log's syncs. A write-back error is reported only once, possibly here.
  if (const int descriptor = file_->get_descriptor();
      descriptor >= 0 && !uses_direct_io_ &&
      sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0) {
    const int error_number = errno;
    throw TableError(absl::ErrnoToStatus(
        error_number, "write " + context_.file_system.get_path(format_table_name(number_))));
  }
  context_.written_byte_count += buffered_size_;
  written_size_ += std::exchange(buffered_size_, 0);
}

std::shared_ptr<File> SectionWriter::finish_file(TableDescriptor& descriptor) {
  constexpr std::size_t ending_size = sizeof(std::uint32_t) + checksum_size;
  descriptor.file_size = 0;
  std::string footer = encode(descriptor.get_format_version(), descriptor);
  const std::uint64_t offset = get_size();
  descriptor.file_size = round_up_to_page(offset + footer.size() + ending_size);
  footer.resize(descriptor.file_size - offset - ending_size);
  Encoder(footer).write_fixed(static_cast<std::uint32_t>(descriptor.file_size - offset));
  append_section(footer);
  write_buffer();
  throw_if_error(file_->sync());
  return std::move(file_);
}

TableDescriptor copy_table_file(const TableFile& source, TableContext& destination,
                                FileNumber number) {
  SectionWriter sections(destination, number, /*pacer=*/nullptr);
  source.read_sections([&](std::string_view contents) { sections.append_section(contents); });
  TableDescriptor descriptor = source.get_descriptor();
  descriptor.number = number;
  sections.finish_file(descriptor);
  return descriptor;
}

TableWriter::TableWriter(TableContext& context, FileNumber number, const KeyPrefixRule& prefix_rule,
                         WritePacer* pacer, FormatVersion max_version)
    : context_(context),
      prefix_rule_(prefix_rule),
      descriptor_{.number = number, .prefix_rule_id = compute_prefix_rule_id(prefix_rule)},
      sections_(context, number, pacer),
      block_(prefix_rule, max_version >= FormatVersion::v2) {}

void TableWriter::add_row(const StoredRow& row) {
  const std::size_t shared_size = count_shared_bytes(last_key_, row.key);
  QUORATE_ASSERT(shared_size < row.key.size() &&
                     (shared_size == last_key_.size() ||
                      std::char_traits<char>::lt(last_key_[shared_size], row.key[shared_size])),
                 "row_index={} of file number={} does not follow its predecessor", get_row_count(),
                 descriptor_.number);
  if (key_hashes_.empty()) {
    first_key_ = row.key;
  }
  key_hashes_.emplace_back(row.key);
  add_prefixes(row.key, shared_size);
  // A wide value is written at once, in a block of its own, instead of being copied.
  constexpr std::size_t max_copied_value_size = std::size_t{1} << 20U;
  const bool is_wide = row.version.is_present() && row.value.size() > max_copied_value_size;
  if (is_wide || !has_open_block_ || !block_.try_add_row(row, shared_size)) {
    write_block();
    if (key_hashes_.size() > 1) {
      separators_.emplace_back(row.key.substr(0, shared_size + 1));
    }
    block_.begin_block(sections_.get_size(), row, shared_size, is_wide);
    has_open_block_ = true;
    if (is_wide) {
      write_block(row.value);
    }
  }
  descriptor_.removal_count += row.version.is_present() ? 0 : 1;
  add_samples(row);
  last_key_ = row.key;
}

void TableWriter::write_block(std::string_view omitted_value) {
  if (!std::exchange(has_open_block_, false)) {
    return;
  }
  const std::size_t rows_size = block_.get_size();
  const std::string_view contents = block_.finish_block();
  const Section section =
      omitted_value.empty()
          ? sections_.append_section(contents)
          : sections_.append_pieces(std::array{contents.substr(0, rows_size), omitted_value,
                                               contents.substr(rows_size)});
  const std::uint64_t uncompressed_end =
      uncompressed_offsets_.back() + (block_.is_compressed() ? rows_size : section.get_size());
  QUORATE_ASSERT(std::in_range<std::uint32_t>(std::max(section.end, uncompressed_end)),
                 "end_offset={} uncompressed_end={}", section.end, uncompressed_end);
  block_offsets_.push_back(static_cast<std::uint32_t>(section.end));
  uncompressed_offsets_.push_back(static_cast<std::uint32_t>(uncompressed_end));
  has_compressed_block_ |= block_.is_compressed();
}

void TableWriter::add_prefixes(std::string_view key, std::size_t shared_size) {
  if (prefix_rule_.get_prefix_size != nullptr &&
      (prefix_size_ == 0 || shared_size < prefix_size_)) {
    prefix_size_ = prefix_rule_.get_prefix_size(key);
    if (prefix_size_ == key.size()) {
      descriptor_.has_keys_equal_to_prefix = true;
    } else if (prefix_size_ > 0) {
      prefix_hashes_.emplace_back(key.substr(0, prefix_size_));
    }
  }
  if (prefix_rule_.get_table_prefix_size != nullptr &&
      (table_prefix_size_ == 0 || shared_size < table_prefix_size_)) {
    end_current_table();
    table_prefix_size_ = prefix_rule_.get_table_prefix_size(key);
  }
}

void TableWriter::end_current_table() {
  const std::uint64_t size = get_data_size() - std::exchange(table_offset_, get_data_size());
  if (table_prefix_size_ > 0 && size > descriptor_.largest_table_size) {
    descriptor_.largest_table_prefix.assign(last_key_, 0, table_prefix_size_);
    descriptor_.largest_table_size = size;
  }
}

void TableWriter::add_samples(const StoredRow& row) {
  constexpr std::size_t max_sample_count = 64;
  while (samples_.size() * sample_interval_ < get_data_size()) {
    if (samples_.size() == max_sample_count) {
      for (std::size_t index = 1; index < max_sample_count / 2; ++index) {
        samples_[index] = std::move(samples_[2 * index]);
      }
      samples_.resize(max_sample_count / 2);
      sample_interval_ *= 2;
    }
    samples_.push_back({std::string(row.key.substr(0, max_ttl_prefix_size)), row.version});
  }
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): frees the hashes before the next filter.
RibbonFilter TableWriter::write_filter(std::vector<KeyHash> hashes, FilterLocation& location) {
  RibbonFilter filter(hashes);
  location = {sections_.get_size(), filter.get_word_count()};
  for (std::size_t index = 0; index < filter.get_plane_count(); ++index) {
    sections_.append_section(filter.get_plane_bytes(index));
  }
  return filter;
}

Extent TableWriter::finish_table(SequenceNumber sequence_number) {
  write_block();
  end_current_table();
  descriptor_.sequence_number = sequence_number;
  descriptor_.row_count = get_row_count();
  descriptor_.uncompressed_size = has_compressed_block_ ? get_data_size() : 0;
  auto index = std::make_shared<BlockIndex>(
      std::exchange(separators_, {}), std::move(block_offsets_), std::move(uncompressed_offsets_));
  descriptor_.index = sections_.append_section(encode(*index));
  descriptor_.samples = sections_.append_section(encode(samples_));
  RibbonFilter key_filter = write_filter(std::move(key_hashes_), descriptor_.key_filter);
  RibbonFilter prefix_filter = write_filter(std::move(prefix_hashes_), descriptor_.prefix_filter);
  std::shared_ptr<File> written_file = sections_.finish_file(descriptor_);

  auto file = std::make_shared<TableFile>(context_, descriptor_, std::move(written_file));
  file->key_filter.planes = std::move(key_filter);
  file->prefix_filter.planes = std::move(prefix_filter);
  context_.index_cache.insert(descriptor_.number, std::move(index));
  return {.begin = first_key_,
          .end = make_successor(last_key_),
          .file = std::move(file),
          .size = descriptor_.get_data_size()};
}

}  // namespace quorate::tables
