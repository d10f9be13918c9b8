#pragma once

// Converts between resolved trees and what descriptors hold. See docs/formats/definitions.md.

#include "sql/analysis/analysis.h"
#include "sql/definitions/definition_site.h"
#include "sql/definitions/references.h"

namespace quorate::sql {

// For the analysis of a definition that context.transaction will store.
[[nodiscard]] AnalysisOptions make_definition_options(const StatementContext& context,
                                                      std::string_view source_text);

[[nodiscard]] StoredDefinition store_expression(const ResolvedExpression& expression,
                                                const Relation& table, StatementContext& context);
// A definition without a tree, which serves only list_references().
[[nodiscard]] StoredDefinition store_references(std::vector<ObjectReference> references);
// Both need cluster version 4.
[[nodiscard]] StoredDefinition store_query(const ResolvedQuery& query, StatementContext& context);
[[nodiscard]] QueryPtr load_query(const StoredDefinition& definition, StatementContext& context);
// Precondition: `view` has its columns.
void store_view_query(Relation& view, const ResolvedQuery& query, StatementContext& context);

// Both throw an error that names the definition if an earlier release left it invalid.
// `target_type` is that of the DefinitionSite.
[[nodiscard]] ResolvedPtr load_expression(const StoredDefinition& definition, const Relation& table,
                                          std::optional<Type> target_type,
                                          StatementContext& context);
// The column's own default or generation, or else the default of its domain. Null means NULL.
[[nodiscard]] ResolvedPtr load_default_value(const Column& column, const Relation& table,
                                             StatementContext& context);
[[nodiscard]] QueryPtr load_view_query(const Relation& view, StatementContext& context);

// Whether a definition causes `error`, and not a limit or a cancellation of this statement.
[[nodiscard]] bool is_definition_error(const SqlError& error);

// What a definition means in one catalog. One field is set, or none for DefinitionForm::references.
struct LoadedDefinition {
  ResolvedPtr expression;
  QueryPtr query;
  std::optional<SqlError> error;
};

[[nodiscard]] LoadedDefinition load_definition(const Relation& relation,
                                               const StoredDefinition& definition,
                                               const DefinitionSite& site,
                                               StatementContext& context);

[[nodiscard]] inline LoadedDefinition try_load_expression(const StoredDefinition& definition,
                                                          const Relation& table,
                                                          std::optional<Type> target_type,
                                                          StatementContext& context) {
  return load_definition(table, definition,
                         {.kind = DefinitionSite::Kind::column, .target_type = target_type},
                         context);
}

// Gives `text`, which belongs to `relation`, the meaning `loaded` whatever names change later.
void replace_text_definition(Relation& relation, StoredDefinition& text,
                             const LoadedDefinition& loaded, StatementContext& context);

// Applies a RowTypeAdapter to a definition of `table`, before `new_relation` is stored. Returns
// whether it has changed. A definition that is invalid, or whose objects are being dropped, stays.
[[nodiscard]] bool adapt_definition(StoredDefinition& definition, const DefinitionSite& site,
                                    const Relation& table, const Relation* new_relation,
                                    StatementContext& context);

// In ascending order. For an invalid definition, those that can be told without resolving it.
[[nodiscard]] std::vector<ObjectReference> list_references(const Relation& relation,
                                                           const StoredDefinition& definition,
                                                           const DefinitionSite& site,
                                                           StatementContext& context);

// The sequence whose next value is the default of an identity column.
[[nodiscard]] Oid get_identity_sequence_oid(const Column& column, const Catalog& catalog);

// The text that an earlier release stored. Precondition: loading the definition throws.
[[nodiscard]] std::string get_invalid_text(const StoredDefinition& definition);

}  // namespace quorate::sql
