#pragma once

// Release 0.1 computed index entries under each writer's settings. So an entry of an index that
// depends on settings proves nothing about the rows, and neither does its absence until the index
// is verified. The same holds for CatalogHeader::unverified_index_oids. Queries never read such an
// index; these functions enforce its uniqueness.

#include <optional>
#include <string>
#include <string_view>

#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// Compares the rows of a table with the entries of one index. Not thread-safe.
class InheritedIndex {
 public:
  // The arguments must outlive the object.
  InheritedIndex(const Relation& table, const IndexEntryEncoder& encoder,
                 StatementContext& context);

  // Assigns the correct entry of a stored row to `entry_key`. A row has none if its key could only
  // be computed under the writer's settings.
  EntryKind compute_entry(const Cursor& row, std::string& entry_key);
  // Whether the row exists, and `entry_key` is its correct entry.
  [[nodiscard]] bool is_entry_of_row(std::string_view entry_key, std::string_view clustered_key,
                                     ReadIntent intent = ReadIntent::certified);
  // Records a row whose unique `entry_key` another row has too.
  void record_duplicate(std::string_view entry_key, std::string_view clustered_key);
  // Returns the clustered key of a row, other than `own_clustered_key`, whose correct entry is the
  // unique `entry_key`. While the index is unverified, this scans the table and adds to
  // `scanned_row_count`. Past a limit on that, it waits for the verification and throws
  // ConflictError.
  [[nodiscard]] std::optional<std::string> find_row(std::string_view entry_key,
                                                    std::string_view own_clustered_key,
                                                    std::size_t& scanned_row_count);

 private:
  // Both are for row_.
  EntryKind encode_entry(std::string_view row_key, std::string& entry_key);
  [[nodiscard]] bool has_entry(std::string_view row_key, std::string_view entry_key);
  [[nodiscard]] std::string make_duplicate_prefix(std::string_view entry_key) const;

  const Relation& table_;
  const IndexEntryEncoder& encoder_;
  StatementContext& context_;
  const std::string row_prefix_;
  const RowDecoder decoder_;
  Row row_;
  std::string computed_key_;
};

}  // namespace quorate::sql
