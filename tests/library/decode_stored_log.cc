// Decodes what a log holds, and requires that encoding it again gives the same bytes. Prints the
// C++ type of each structure that occurred.

#include <set>
#include <typeinfo>

#include <absl/strings/escaping.h>
#include <cxxabi.h>
#include <fmt/format.h>

#include "certification/commit_history.h"
#include "common/mutation.h"
#include "group/durable_state.h"
#include "log/log.h"
#include "replication/entry.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_store.h"
#include "sql/table/row_codec.h"
#include "sql/types/storage_encoding.h"
#include "storage/expiry_history.h"
#include "storage/staged_mutations.h"

namespace quorate {
namespace {

std::string get_type_name(const std::type_info& type) {
  const std::unique_ptr<char, decltype(&std::free)> name(
      abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr), std::free);
  return name.get();
}

// An archive that collects the types of the structures within a value.
class StructureCollector {
 public:
  void operator()(const auto&... fields) { (visit_field(fields), ...); }
  static bool has_trailing_fields(bool is_present) { return is_present; }

  std::set<std::string> type_names;

 private:
  template <typename... Alternatives>
  void visit_field(const std::variant<Alternatives...>& variant) {
    std::visit(*this, variant);
  }
  template <typename T>
  void visit_field(const T& field) {
    if constexpr (requires(T value) { value.serialize(*this); }) {
      type_names.insert(get_type_name(typeid(T)));
      const_cast<T&>(field).serialize(*this);
    } else if constexpr (requires { field.second; }) {
      (*this)(field.first, field.second);
    } else if constexpr (requires { field.has_value(); }) {
      if (field) {
        visit_field(*field);
      }
    } else if constexpr (std::ranges::range<T>) {
      for (const auto& element : field) {
        visit_field(element);
      }
    }
  }
};

void serialize_tagged_fields(StructureCollector& collector, auto... fields) {
  ((fields.encode_value().empty() ? void() : collector(fields.value)), ...);
}

void require_same_bytes(std::string_view name, std::string_view stored, std::string_view encoded) {
  if (stored != encoded) {
    throw std::runtime_error(fmt::format("{} was stored as {}, but is encoded as {}", name,
                                         absl::BytesToHexString(std::string(stored)),
                                         absl::BytesToHexString(std::string(encoded))));
  }
}

class LogDecoder {
 public:
  void decode_log(const Log& log) {
    // Releases before 0.3 omitted its trailing fields, which are now always written.
    decode_structure<DurableState>(log.get_recovery().metadata, /*may_gain_fields=*/true);
    const LogState state = log.get_state();
    for (SequenceNumber last = state.base_position.sequence_number;
         last < state.last_position.sequence_number;) {
      for (const Batch& batch : parse_batches(log.read(last + 1, Batch::max_size).value())) {
        decode_batch(batch);
        last = batch.get_last_position().sequence_number;
      }
    }
  }

  [[nodiscard]] const std::set<std::string>& get_type_names() const {
    return collector_.type_names;
  }

 private:
  template <typename T>
  T decode_structure(std::string_view bytes, bool may_gain_fields = false) {
    const std::string name = get_type_name(typeid(T));
    T value{};
    try {
      value = decode<T>(bytes);
    } catch (const DecodeError& error) {
      throw std::runtime_error(fmt::format("cannot decode {} from {}: {}", name,
                                           absl::BytesToHexString(std::string(bytes)),
                                           error.what()));
    }
    require_same_bytes(name, bytes,
                       encode(value).substr(0, may_gain_fields ? bytes.size() : std::string::npos));
    collector_(value);
    return value;
  }

  void decode_batch(const Batch& batch) {
    if (batch.get_header().kind == BatchKind::view) {
      decode_structure<View>(batch.get_payload());
      return;
    }
    std::string payload;
    for (Decoder decoder(batch.get_payload()); !decoder.is_at_end();) {
      const Entry entry = read_entry(decoder);
      append_entry(payload, entry);
      if (entry.kind == EntryKind::staged_commit) {
        decode_structure<StagedMutations>(entry.detail);
      } else if (entry.kind == EntryKind::rejection) {
        decode_structure<Verdict>(entry.detail);
      }
      decode_mutations(entry.mutations);
    }
    require_same_bytes("a batch", batch.get_payload(), payload);
  }

  void decode_mutations(std::string_view bytes) {
    std::string mutations;
    for (Decoder decoder(bytes); !decoder.is_at_end();) {
      const Mutation mutation = read_mutation(decoder);
      append_mutation(mutations, mutation);
      if (mutation.kind == MutationKind::put) {
        decode_row(mutation.key, mutation.value);
      }
    }
    require_same_bytes("a list of mutations", bytes, mutations);
  }

  // See docs/formats/rows.md and docs/formats/storage.md.
  void decode_row(std::string_view key, std::string_view value) {
    if (key == sql::make_descriptor_key(sql::catalog_header_oid)) {
      decode_structure<sql::CatalogHeader>(value);
    } else if (key.starts_with(catalog_key_prefix)) {
      const auto descriptor = decode_structure<sql::StoredDescriptor>(value);
      if (const auto* table = std::get_if<sql::Relation>(&descriptor);
          table != nullptr && !table->indexes.empty()) {
        row_prefixes_.insert(sql::make_storage_prefix(table->get_clustered_index().storage_id));
      }
    } else if (key == sql::recent_changes_key) {
      decode_structure<std::vector<sql::CatalogChange>>(value);
    } else if (key.starts_with(std::string{expiry_history_prefix, 't'})) {
      decode_structure<TtlChange>(value);
    } else if (std::ranges::any_of(row_prefixes_, [&](const std::string& prefix) {
                 return key.starts_with(prefix);
               })) {
      std::string values;
      for (std::string_view input = value; !input.empty();) {
        sql::append_stored_value(values, sql::read_stored_value(input));
      }
      require_same_bytes("a row", value, values);
    }
  }

  StructureCollector collector_;
  std::set<std::string> row_prefixes_;
};

}  // namespace
}  // namespace quorate

int main(int argument_count, char** argument_values) {
  using namespace quorate;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: decode_stored_log LOG_DIRECTORY\n");
    return 2;
  }
  try {
    const auto files = open_posix_file_system(argument_values[1], AccessMode::read_only).value();
    LogDecoder decoder;
    decoder.decode_log(*Log::open(*files, {.access_mode = AccessMode::read_only}).value());
    fmt::print("{}\n", fmt::join(decoder.get_type_names(), "\n"));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
