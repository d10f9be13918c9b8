#include "storage/tables/run_writer.h"

namespace quorate::tables {

RunWriter::~RunWriter() {
  if (unfinished_number_) {
    files_.delete_file(*unfinished_number_);
  }
}

void RunWriter::add_row(const StoredRow& row) {
  if (!table_) [[unlikely]] {
    unfinished_number_ = files_.allocate_number();
    table_.emplace(files_.get_context(), *unfinished_number_, options_.prefix_rule, options_.pacer,
                   options_.max_version);
  }
  table_->add_row(row);
  if (table_->get_data_size() >= options_.file_size ||
      table_->get_row_count() >= options_.row_count) [[unlikely]] {
    end_file();
  }
}

void RunWriter::end_file() {
  if (table_) {
    Extent& extent = extents_.emplace_back(table_->finish_table(options_.sequence_number));
    extent.run = options_.run;
    files_.add_file(extent.file);
    table_.reset();
    unfinished_number_.reset();
  }
}

std::vector<Extent> RunWriter::finish_run() {
  end_file();
  if (!extents_.empty()) {
    throw_if_error(files_.get_context().file_system.sync_directory());
  }
  return std::move(extents_);
}

}  // namespace quorate::tables
