#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Finds the entries of rows whose index keys cannot be computed, by reading the whole secondary
// index. One such scan serves a range of clustered keys. Not thread-safe.
class IndexEntrySearch {
 public:
  // `index` must outlive the object.
  explicit IndexEntrySearch(const Index& index) : index_(&index) {}

  // The keys of the entries that refer to the row. The reads are not certified: whoever changes
  // those entries also writes the row.
  [[nodiscard]] std::vector<std::string> find_entry_keys(std::string_view clustered_key,
                                                         StatementContext& context);

 private:
  [[nodiscard]] bool is_loaded(std::string_view clustered_key) const;
  void load_entries(std::string_view first_clustered_key, StatementContext& context);

  const Index* index_;
  // By clustered key, for all of those from first_key_ on and before end_key_, if that is set.
  std::multimap<std::string, std::string, std::less<>> entry_keys_;
  std::optional<std::string> first_key_;
  std::optional<std::string> end_key_;
};

}  // namespace quorate::sql
