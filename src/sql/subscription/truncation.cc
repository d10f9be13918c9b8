#include "sql/subscription/truncation.h"

#include "sql/catalog/schema_session.h"
#include "sql/ddl/utility.h"
#include "sql/definitions/definition_text.h"

namespace quorate::sql {
namespace {

class AbsentClient final : public UtilityClient {
 public:
  void send_notice(const SqlError& /*notice*/) override {}
  void begin_copy_in(const Relation& /*table*/, std::span<const ColumnIndex> /*columns*/,
                     bool /*is_binary*/) override {
    refuse_copy();
  }
  std::optional<std::string_view> read_copy_data() override { refuse_copy(); }
  void begin_copy_out(std::size_t /*column_count*/, bool /*is_binary*/) override { refuse_copy(); }
  void write_copy_data(std::string_view /*line*/) override { refuse_copy(); }
  void finish_copy_out() override { refuse_copy(); }

 private:
  [[noreturn]] static void refuse_copy() { throw_unsupported("COPY without a client"); }
};

}  // namespace

void truncate_target_tables(const TruncationRecord& truncation, StatementContext& context) {
  std::vector<std::string> names;
  names.reserve(truncation.table_oids.size());
  for (const Oid oid : truncation.table_oids) {
    names.push_back(quote_relation_name(*context.catalog, context.catalog->get_relation(oid)));
  }
  // As in PostgreSQL, it does not cascade: the source lists the published tables that it reached.
  const std::string text = fmt::format("TRUNCATE {}{}", fmt::join(names, ", "),
                                       truncation.restarts_identity ? " RESTART IDENTITY" : "");
  AbsentClient client;
  std::ignore = execute_utility_statement(parse_statements(text).at(0), context, client, {});
  SchemaSession::from_context(context).refresh_catalog();
}

}  // namespace quorate::sql
