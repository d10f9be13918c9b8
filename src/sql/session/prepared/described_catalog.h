#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/catalog.h"
#include "transaction/transaction.h"

namespace quorate::sql {

[[nodiscard]] bool have_same_binary_format(Type left, Type right);

// The catalog from which a transaction's Describe messages were answered. The client encodes binary
// values from those answers, and PostgreSQL locks the described objects until the transaction ends.
// Here another transaction can change them, which this class detects. Not thread-safe.
class DescribedCatalog {
 public:
  // Moves to `catalog`, which is that of `transaction`, and returns true, unless another
  // transaction has changed a described object.
  bool try_advance(Transaction& transaction, const std::shared_ptr<const Catalog>& catalog);
  // `keys` are the catalog reads of a described statement, and `catalog` is that of `transaction`.
  void add_objects(Transaction& transaction, const std::shared_ptr<const Catalog>& catalog,
                   std::span<const std::string> keys);

  // Oldest first. A statement was described in the first one in which it is valid.
  [[nodiscard]] std::span<const std::shared_ptr<const Catalog>> get_catalogs() const {
    return catalogs_;
  }
  [[nodiscard]] bool contains_objects(std::span<const std::string> keys) const;
  // The described relation that had the name which `table` has in `catalog`, or null.
  [[nodiscard]] const Relation* find_table(const Catalog& catalog, const Relation& table) const;

  // A table description may lack a schema change that was acknowledged before its Describe.
  bool may_be_outdated = false;

 private:
  std::vector<std::shared_ptr<const Catalog>> catalogs_;
  // By catalog key: the commit that had last written it at its first description.
  absl::flat_hash_map<std::string, SequenceNumber> versions_;
};

}  // namespace quorate::sql
