#include "sql/definitions/stored_definition.h"

#include "common/codec.h"
#include "sql/analysis/tree_codec.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/domain.h"
#include "sql/definitions/row_type_adapter.h"
#include "sql/definitions/version_3_text.h"
#include "sql/types/row_locator.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

constexpr std::uint32_t tree_format_version = 1;

// Text that had no meaning when it was to become a tree.
struct InvalidText {
  std::string text;
  SqlError error;

  void serialize(auto& archive) { archive(text, error.sqlstate, error.message, error.hint); }
};

struct DefinitionHeader {
  std::vector<ObjectReference> references;
  // Otherwise a tree follows.
  std::optional<InvalidText> invalid_text;
  // Set by decode_header().
  std::string_view tree;
};

StoredDefinition encode_header(const DefinitionHeader& header) {
  return {encode(std::uint8_t{0}, tree_format_version, header.references, header.invalid_text)};
}

DefinitionHeader decode_header(const StoredDefinition& definition) {
  Decoder decoder(std::string_view(definition.bytes).substr(1));
  if (const std::uint64_t version = decoder.read_varint(); version != tree_format_version) {
    throw DecodeError(fmt::format("a definition has the unknown format version {}", version));
  }
  DefinitionHeader header;
  decoder(header.references, header.invalid_text);
  header.tree = decoder.get_remaining();
  return header;
}

std::string_view get_encoded_tree(const StoredDefinition& definition) {
  DefinitionHeader header = decode_header(definition);
  if (header.invalid_text) {
    throw std::move(header.invalid_text->error);
  }
  return header.tree;
}

[[noreturn]] void throw_named_error(SqlError error, const Relation& relation,
                                    const StoredDefinition& definition) {
  if (is_definition_error(error)) {
    error.message = fmt::format("an earlier release left the definition of {} invalid: {}",
                                describe_definition(relation, definition), error.message);
    error.hint = "Create it again.";
    error.position = 0;
  }
  throw std::move(error);
}

// Release 0.4.0 kept the conversion to the former type of a column that joined or left a domain.
ResolvedPtr correct_domain(const ResolvedPtr& root, Type type) {
  if (root->type.domain_oid == type.domain_oid) {
    return root;
  }
  ResolvedPtr value =
      root->is_implicit_cast() && root->type.domain_oid != 0 ? root->arguments[0] : root;
  return type.domain_oid == 0 ? value
                              : make_resolved({.kind = ResolvedKind::cast,
                                               .notation = Notation::implicit,
                                               .type = type,
                                               .arguments = {value}});
}

// A tid means nothing after its session.
void reject_row_locators(const auto& tree) {
  walk_expressions(tree, [](const ResolvedExpression& node, std::size_t /*depth*/) {
    if (get_scalar_type(node.type).is(types::tid)) {
      throw_unsupported("ctid or type tid in a stored definition");
    }
    return true;
  });
}

}  // namespace

AnalysisOptions make_definition_options(const StatementContext& context,
                                        std::string_view source_text) {
  return {.source_text = source_text, .literal_context = context.evaluation};
}

StoredDefinition store_expression(const ResolvedExpression& expression, const Relation& table,
                                  StatementContext& context) {
  reject_row_locators(expression);
  StoredDefinition definition = encode_header({collect_references(expression, table)});
  append_encoded_tree(definition.bytes, expression, context);
  return definition;
}

StoredDefinition store_references(std::vector<ObjectReference> references) {
  return encode_header({std::move(references)});
}

void store_view_query(Relation& view, const ResolvedQuery& query, StatementContext& context) {
  view.view_text_dependencies.clear();
  view.view_query = store_query(query, context);
}

StoredDefinition store_query(const ResolvedQuery& query, StatementContext& context) {
  reject_row_locators(query);
  StoredDefinition definition = encode_header({collect_references(query)});
  append_encoded_tree(definition.bytes, query, context);
  return definition;
}

QueryPtr load_query(const StoredDefinition& definition, StatementContext& context) {
  RowTypeAdapter adapter(context);
  return decode_query_tree(get_encoded_tree(definition), context, &adapter);
}

ResolvedPtr load_expression(const StoredDefinition& definition, const Relation& table,
                            std::optional<Type> target_type, StatementContext& context) {
  if (!definition.is_text()) {
    RowTypeAdapter adapter(context);
    const ResolvedPtr root =
        decode_expression_tree(get_encoded_tree(definition), context, &adapter);
    return target_type ? correct_domain(root, *target_type) : root;
  }
  try {
    return resolve_expression_text(definition.bytes, table, target_type, context);
  } catch (const SqlError& error) {
    throw_named_error(error, table, definition);
  }
}

ResolvedPtr load_default_value(const Column& column, const Relation& table,
                               StatementContext& context) {
  if (!column.default_expression.empty()) {
    return load_expression(column.default_expression, table, column.type, context);
  }
  const Domain* domain = context.catalog->find_domain(column.type.domain_oid);
  if (domain == nullptr) {
    return nullptr;
  }
  // NULL must satisfy the domain too.
  return make_resolved(ResolvedKind::cast, column.type,
                       {domain->default_expression.empty()
                            ? make_resolved_constant({}, column.type.get_base_type())
                            : load_expression(domain->default_expression, table, {}, context)});
}

QueryPtr load_view_query(const Relation& view, StatementContext& context) {
  if (!view.view_query.is_text()) {
    return load_query(view.view_query, context);
  }
  try {
    return resolve_view_text(view, context);
  } catch (const SqlError& error) {
    throw_named_error(error, view, view.view_query);
  }
}

bool is_definition_error(const SqlError& error) {
  const std::string error_class(format_sqlstate(error.sqlstate), 0, 2);
  return error_class == "42" || error_class == "22" || error_class == "3F" || error_class == "0A";
}

LoadedDefinition load_definition(const Relation& relation, const StoredDefinition& definition,
                                 const DefinitionSite& site, StatementContext& context) {
  try {
    if (site.kind == DefinitionSite::Kind::view) {
      return {.query = load_view_query(relation, context)};
    }
    if (site.get_form() == DefinitionForm::query) {
      return {.query = load_query(definition, context)};
    }
    if (site.get_form() == DefinitionForm::references) {
      return {};
    }
    return {.expression = load_expression(definition, relation, site.target_type, context)};
  } catch (const SqlError& error) {
    if (!is_definition_error(error)) {
      throw;
    }
    return {.error = error};
  }
}

void replace_text_definition(Relation& relation, StoredDefinition& text,
                             const LoadedDefinition& loaded, StatementContext& context) {
  if (loaded.query != nullptr) {
    store_view_query(relation, *loaded.query, context);
  } else if (loaded.expression != nullptr) {
    text = store_expression(*loaded.expression, relation, context);
  } else {
    text = encode_header({list_unresolved_references(text.bytes, relation.view_text_dependencies),
                          InvalidText{text.bytes, *loaded.error}});
  }
}

bool adapt_definition(StoredDefinition& definition, const DefinitionSite& site,
                      const Relation& table, const Relation* new_relation,
                      StatementContext& context) {
  if (definition.is_text() || site.get_form() == DefinitionForm::references ||
      load_definition(table, definition, site, context).error) {
    return false;
  }
  RowTypeAdapter adapter(context, new_relation);
  const auto store_if_affected = [&](const auto& tree, std::vector<ObjectReference> references) {
    if (adapter.is_affected()) {
      definition = encode_header({std::move(references)});
      append_encoded_tree(definition.bytes, tree, context);
    }
  };
  if (site.get_form() == DefinitionForm::query) {
    const QueryPtr query = decode_query_tree(get_encoded_tree(definition), context, &adapter);
    store_if_affected(*query, collect_references(*query));
  } else {
    const ResolvedPtr root =
        decode_expression_tree(get_encoded_tree(definition), context, &adapter);
    store_if_affected(*root, collect_references(*root, table));
  }
  return adapter.is_affected();
}

std::vector<ObjectReference> list_references(const Relation& relation,
                                             const StoredDefinition& definition,
                                             const DefinitionSite& site,
                                             StatementContext& context) {
  if (!definition.is_text()) {
    return decode_header(definition).references;
  }
  const LoadedDefinition loaded = load_definition(relation, definition, site, context);
  return loaded.query != nullptr ? collect_references(*loaded.query)
         : loaded.expression != nullptr
             ? collect_references(*loaded.expression, relation)
             : list_unresolved_references(definition.bytes, relation.view_text_dependencies);
}

Oid get_identity_sequence_oid(const Column& column, const Catalog& catalog) {
  const StoredDefinition& definition = column.default_expression;
  std::vector<ObjectReference> references = definition.is_text()
                                                ? list_unresolved_references(definition.bytes, {})
                                                : decode_header(definition).references;
  // Release 0.4.0 let an identity column have a domain.
  std::erase_if(references, [&](const ObjectReference& object) {
    return references.size() > 1 && catalog.find_relation(object.oid) == nullptr;
  });
  return references.at(0).oid;
}

std::string get_invalid_text(const StoredDefinition& definition) {
  return definition.is_text() ? definition.bytes
                              : decode_header(definition).invalid_text.value_or(InvalidText()).text;
}

}  // namespace quorate::sql
