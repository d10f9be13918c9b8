#pragma once

#include <optional>
#include <vector>

#include "storage/tables/file_set.h"
#include "storage/tables/table_writer.h"

namespace quorate::tables {

// Writes ascending rows to as many table files as they need. Throws TableError.
class RunWriter {
 public:
  struct Options {
    const KeyPrefixRule& prefix_rule;
    // May be null.
    WritePacer* pacer;
    RunNumber run;
    // No row is newer.
    SequenceNumber sequence_number;
    // A file ends when it reaches either.
    std::uint64_t file_size;
    std::uint64_t row_count;
    FormatVersion max_version = FormatVersion::v1;
  };

  RunWriter(FileSet& files, const Options& options) : files_(files), options_(options) {}
  // Deletes an unfinished file.
  ~RunWriter();

  void add_row(const StoredRow& row);
  // Makes the next row start a new file.
  void end_file();
  // The files and their names are durable on return.
  std::vector<Extent> finish_run();

 private:
  FileSet& files_;
  const Options options_;
  std::optional<FileNumber> unfinished_number_;
  std::optional<TableWriter> table_;
  std::vector<Extent> extents_;
};

}  // namespace quorate::tables
