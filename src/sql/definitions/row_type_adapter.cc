#include "sql/definitions/row_type_adapter.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/catalog.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/stored_definition.h"
#include "sql/types/row_conformer.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

bool expands_composite_type(const ResolvedPtr& call) {
  return call->kind == ResolvedKind::record_columns && is_composite_type(call->type);
}

bool have_same_columns(const RecordShape& left, const RecordShape& right) {
  return std::ranges::equal(*left, *right, {}, &RecordField::column_index,
                            &RecordField::column_index);
}

bool has_new_domain_field(const RecordShape& old_shape, const RecordShape& new_shape) {
  return std::ranges::any_of(*new_shape, [&](const RecordField& field) {
    const std::optional<std::size_t> position = find_field_position(*old_shape, field, 0);
    return field.type.domain_oid != 0 && (!position || (*old_shape)[*position].type != field.type);
  });
}

ResolvedExpression make_row_cast(const Value& row, Type type) {
  ResolvedList fields;
  for (const RecordField& field : *row.get_record_shape()) {
    fields.push_back(
        make_resolved_constant(row.get_elements()[fields.size()], field.type.get_base_type()));
  }
  return {.kind = ResolvedKind::cast,
          .type = type,
          .arguments = {
              make_resolved(ResolvedKind::row_constructor, types::record, std::move(fields))}};
}

}  // namespace

bool RowTypeAdapter::is_changed_type(Type type) const {
  return new_relation_ != nullptr && get_scalar_type(type).oid == new_relation_->oid;
}

RecordShape RowTypeAdapter::find_old_shape(Oid type_oid) const {
  const Relation* relation = context_.catalog->find_relation(type_oid);
  return relation != nullptr ? relation->make_row_shape() : nullptr;
}

RecordShape RowTypeAdapter::find_new_shape(Oid type_oid) const {
  return new_relation_ != nullptr && type_oid == new_relation_->oid
             ? new_relation_->make_row_shape()
             : find_old_shape(type_oid);
}

void RowTypeAdapter::throw_unsupported_use(std::string_view use) const {
  throw_sql_error(SqlState::feature_not_supported,
                  R"(cannot alter {} "{}" because a stored definition {})",
                  new_relation_->get_kind_name(), new_relation_->name, use);
}

void RowTypeAdapter::edit_item(FromItem& item) {
  auto* source = std::get_if<FunctionSource>(&item.source);
  if (source == nullptr || std::ranges::none_of(source->calls, expands_composite_type)) {
    return;
  }
  FunctionItem adapted;
  std::vector<std::string> names;
  for (ResolvedPtr& call : source->calls) {
    const auto first_position = static_cast<std::uint32_t>(names.size());
    const std::span old_names =
        std::span(item.column_names)
            .subspan(adapted.new_positions.size(), FunctionSource{{call}}.list_columns().size());
    const RecordShape old_shape =
        expands_composite_type(call) ? find_old_shape(call->type.oid) : nullptr;
    if (old_shape == nullptr) {
      for (const std::string& name : old_names) {
        adapted.new_positions.emplace_back(names.size());
        names.push_back(name);
      }
      continue;
    }
    ResolvedExpression expansion = *call;
    expansion.record_shape = find_new_shape(call->type.oid);
    std::ranges::transform(*expansion.record_shape, std::back_inserter(names), &RecordField::name);
    // The stored fields are the first ones of the type.
    for (std::size_t index = 0; index < old_names.size(); ++index) {
      std::optional<std::uint32_t>& new_position = adapted.new_positions.emplace_back();
      if (const auto position =
              index < old_shape->size()
                  ? find_field_position(*expansion.record_shape, (*old_shape)[index], index)
                  : std::nullopt) {
        new_position = first_position + *position;
        names[*new_position] = old_names[index];
      }
    }
    if (is_changed_type(call->type)) {
      is_affected_ = true;
      expansion.index = static_cast<std::uint32_t>(new_relation_->columns.size());
    }
    call = make_resolved(std::move(expansion));
  }
  if (source->has_ordinality) {
    adapted.new_positions.emplace_back(names.size());
    names.push_back(item.column_names.back());
  }
  auto columns = std::make_shared<std::vector<RecordField>>();
  for (const RecordField& column : source->list_columns()) {
    // An alias may have the name of an added field.
    std::string& name = names[columns->size()];
    while (std::ranges::count(adapted.new_positions, columns->size()) == 0 &&
           std::ranges::count(names, name) > 1) {
      name += "_1";
    }
    columns->push_back({name, column.type});
  }
  item.column_names = std::move(names);
  adapted.columns = std::move(columns);
  function_items_[item.range] = std::move(adapted);
}

void RowTypeAdapter::edit_expression(ResolvedExpression& node) {
  if (const auto item = function_items_.find(node.range);
      item != function_items_.end() && node.reads_range()) {
    adapt_function_reference(node, item->second);
  } else if (node.kind == ResolvedKind::cast && is_composite_or_its_array(node.type)) {
    adapt_cast(node);
  } else if (node.is_constant() && new_relation_ != nullptr) {
    adapt_constant(node);
  } else if (node.kind == ResolvedKind::field_selection && new_relation_ != nullptr &&
             node.relation_oid == new_relation_->oid) {
    if (const Column& column = new_relation_->columns.at(node.index);
        !column.is_dropped && column.type != node.type) {
      throw_unsupported_use(fmt::format(R"(reads its field "{}")", column.name));
    }
  }
}

void RowTypeAdapter::adapt_function_reference(ResolvedExpression& node,
                                              const FunctionItem& item) const {
  if (node.kind == ResolvedKind::column) {
    // Only an alias list or a whole row can mention a dropped column.
    node.index = node.index < item.new_positions.size()
                     ? item.new_positions[node.index].value_or(UINT32_MAX)
                     : UINT32_MAX;
    return;
  }
  // A row of a composite type has its current fields. An anonymous row gains none.
  const RecordShape type_shape =
      is_composite_type(node.type) ? find_new_shape(node.type.oid) : nullptr;
  const ResolvedList stored_fields = std::exchange(node.arguments, {});
  auto shape = std::make_shared<std::vector<RecordField>>();
  for (std::uint32_t index = 0; const RecordField& column : *item.columns) {
    if (type_shape != nullptr || std::ranges::any_of(stored_fields, [&](const ResolvedPtr& field) {
          return field->index == index;
        })) {
      node.arguments.push_back(make_resolved_column(node.range, index, column.type));
      shape->push_back(column);
    }
    ++index;
  }
  node.record_shape = type_shape != nullptr ? type_shape : std::move(shape);
}

void RowTypeAdapter::adapt_cast(ResolvedExpression& cast) {
  const ResolvedExpression& operand = *cast.arguments[0];
  if (operand.kind == ResolvedKind::row_constructor) {
    return adapt_row_constructor(cast);
  }
  if (precedes_change_ && operand.is_constant() && operand.type.is(types::unknown)) {
    // Release 0.4.0 stored the text of a literal.
    try {
      // The checks may call functions of another role.
      const IdentityScope unchecked(SchemaSession::from_context(context_).get_context(),
                                    {.checks_domains = false});
      cast = *make_resolved_constant(
          parse_text_value(operand.value.get_string(), cast.type, *context_.evaluation), cast.type);
    } catch (const SqlError& error) {
      // An earlier change has left it invalid.
      if (!is_definition_error(error)) {
        throw;
      }
      return;
    }
    is_affected_ = true;
    return adapt_constant(cast);
  }
  if (is_changed_type(cast.type) && get_scalar_type(operand.type).is(types::record) &&
      !have_same_columns(find_old_shape(new_relation_->oid), new_relation_->make_row_shape())) {
    throw_unsupported_use("casts a record to it");
  }
}

void RowTypeAdapter::adapt_row_constructor(ResolvedExpression& cast) {
  const Relation* relation = context_.catalog->find_relation(cast.type.oid);
  if (relation == nullptr) {
    return;
  }
  const RecordShape old_shape = relation->make_row_shape();
  const ResolvedList& old_fields = cast.arguments[0]->arguments;
  // With a dropped column, the missing fields may not be the last ones.
  const bool lacks_added_fields = old_fields.size() < old_shape->size() &&
                                  std::ranges::none_of(relation->columns, &Column::is_dropped);
  if (!lacks_added_fields &&
      (!is_changed_type(cast.type) || old_fields.size() != old_shape->size())) {
    return;
  }
  const RecordShape new_shape = find_new_shape(cast.type.oid);
  ResolvedList fields;
  for (const RecordField& field : *new_shape) {
    const std::optional<std::size_t> position =
        find_field_position(*old_shape, field, fields.size());
    if (!position || *position >= old_fields.size()) {
      // The cast of the row checks the domains.
      fields.push_back(make_resolved_constant({}, field.type.get_base_type()));
    } else if ((*old_shape)[*position].type == field.type) {
      fields.push_back(old_fields[*position]);
    } else {
      fields.push_back(convert_field(old_fields[*position], field.type.get_base_type()));
    }
  }
  is_affected_ |= fields != old_fields;
  cast.arguments = {make_resolved(ResolvedKind::row_constructor, types::record, std::move(fields))};
}

ResolvedPtr RowTypeAdapter::convert_field(const ResolvedPtr& field, Type type) const {
  if (field->is_constant() && field->value.is_null()) {
    return make_resolved_constant({}, type);
  }
  const std::optional<Cast> cast = find_cast(field->type, type, CastContext::assignment);
  // An index or a generated column may contain the row.
  if (!cast || cast->volatility > Volatility::setting_dependent) {
    throw_unsupported_use(fmt::format("gives one of its fields a value of type {}",
                                      format_type(field->type, context_.evaluation->catalog)));
  }
  return field->type.get_base_type() == type ? field
                                             : make_resolved(ResolvedKind::cast, type, {field});
}

void RowTypeAdapter::adapt_constant(ResolvedExpression& constant) {
  if (new_relation_ == nullptr || !is_composite_or_its_array(constant.type)) {
    return;
  }
  const EvaluationContext& evaluation = *context_.evaluation;
  bool has_changed_type = false;
  const auto find_and_note_shape = [&](Oid type_oid) {
    has_changed_type |= type_oid == new_relation_->oid;
    return find_old_shape(type_oid);
  };
  Value value;
  try {
    value =
        RowConformer(evaluation, find_and_note_shape).conform_value(constant.value, constant.type);
  } catch (const SqlError& error) {
    // A node of release 0.4.0 has changed the type, which left the constant invalid.
    if (!is_definition_error(error)) {
      throw;
    }
    return;
  }
  if (!has_changed_type) {
    return;
  }
  is_affected_ = true;
  if (has_new_domain_field(find_old_shape(new_relation_->oid), new_relation_->make_row_shape())) {
    if (constant.type.oid != new_relation_->oid) {
      throw_unsupported_use("has its rows within a constant, which the new domain may forbid");
    }
    // Each use of ROW() checks the domain.
    constant = make_row_cast(value, constant.type);
    return adapt_row_constructor(constant);
  }
  RowConformer conformer(evaluation, [this](Oid type_oid) { return find_new_shape(type_oid); });
  try {
    constant.value = conformer.conform_value(value, constant.type);
  } catch (const SqlError& error) {
    if (!is_definition_error(error)) {
      throw;
    }
    throw_unsupported_use(
        fmt::format("has a constant that cannot be converted ({})", error.message));
  }
}

}  // namespace quorate::sql
