#include <map>

#include "sql/definitions/routine_text.h"
#include "sql/system/function_arguments.h"
#include "sql/system/information_schema.h"
#include "sql/system/routine_tables.h"

namespace quorate::sql {
namespace {

void scan_triggers(SystemScan& scan, const Relation& relation) {
  for (const Trigger& trigger : relation.triggers) {
    scan.set_column("tgparentid", trigger.parent_oid);
    std::vector<Value> column_numbers;
    column_numbers.reserve(trigger.columns.size());
    for (const ColumnIndex column : trigger.columns) {
      column_numbers.push_back(Value::from_integer(column + 1));
    }
    std::string arguments;
    for (const std::string& argument : trigger.arguments) {
      arguments.append(argument).push_back('\0');
    }
    scan.emit_row(
        {trigger.oid, relation.oid, trigger.name, trigger.function_oid,
         static_cast<unsigned>(trigger.timing) | trigger.events |
             (trigger.is_for_each_row ? 1U : 0U),
         static_cast<char>(trigger.mode), trigger.is_constraint ? trigger.oid + 1 : 0,
         trigger.is_deferrable, trigger.is_initially_deferred, trigger.arguments.size(),
         Value::from_array(std::move(column_numbers), 0), arguments,
         make_nullable_text(trigger.condition.empty()
                                ? ""
                                : format_trigger_condition(relation, trigger, scan.context, false)),
         make_nullable_text(trigger.old_table_name), make_nullable_text(trigger.new_table_name)});
  }
}

void scan_constraint_triggers(SystemScan& scan, const Relation& relation) {
  for (const Trigger& trigger : relation.triggers) {
    if (trigger.is_constraint) {
      scan.emit_row({trigger.oid + 1, trigger.name, relation.schema_oid, trigger.is_deferrable,
                     trigger.is_initially_deferred, relation.oid});
    }
  }
}

void scan_standard_triggers(SystemScan& scan, const Relation& relation) {
  std::map<std::tuple<TriggerEvent, TriggerTiming, bool>, int> counts;
  for (const Trigger& trigger : relation.triggers) {
    for (const TriggerEvent event :
         {TriggerEvent::insert, TriggerEvent::remove, TriggerEvent::update}) {
      if (!trigger.has_event(event) || !is_shown(scan, relation)) {
        continue;
      }
      scan.emit_row({scan.get_schema_name(relation), trigger.name, get_keywords(event),
                     scan.get_schema_name(relation), relation.name,
                     ++counts[{event, trigger.timing, trigger.is_for_each_row}],
                     make_nullable_text(
                         trigger.condition.empty()
                             ? ""
                             : format_trigger_condition(relation, trigger, scan.context, false)),
                     format_trigger_action(trigger, scan.context),
                     trigger.is_for_each_row ? "ROW" : "STATEMENT", get_keywords(trigger.timing),
                     make_nullable_text(trigger.old_table_name),
                     make_nullable_text(trigger.new_table_name)});
    }
  }
}

void scan_trigger_columns(SystemScan& scan, const Relation& relation) {
  for (const Trigger& trigger : relation.triggers) {
    for (const ColumnIndex column : trigger.columns) {
      if (is_shown(scan, relation)) {
        scan.emit_row({scan.get_schema_name(relation), trigger.name, scan.get_schema_name(relation),
                       relation.name, relation.columns[column].name});
      }
    }
  }
}

}  // namespace

Value get_trigger_definition(const FunctionCall& call) {
  for (const auto& [oid, relation] : get_catalog(call).get_relations()) {
    for (const Trigger& trigger : relation->triggers) {
      if (trigger.oid == get_oid(call, 0)) {
        return Value::from_string(format_trigger_definition(*relation, trigger, get_context(call),
                                                            get_optional_bool(call, 1)));
      }
    }
  }
  return {};
}

std::vector<SystemRowSource> list_trigger_sources() {
  return {
      {"pg_trigger",
       "oid, tgrelid, tgparentid=0, tgname, tgfoid, tgtype, tgenabled, tgisinternal=f, "
       "tgconstrrelid=0, "
       "tgconstrindid=0, tgconstraint, tgdeferrable, tginitdeferred, tgnargs, tgattr, tgargs, "
       "tgqual, "
       "tgoldtable, tgnewtable",
       nullptr, scan_triggers},
      {"pg_constraint",
       "oid, conname, connamespace, contype=t, condeferrable, condeferred, convalidated=t, "
       "conrelid, "
       "contypid=0, conindid=0, conparentid=0, confrelid=0, confupdtype= , confdeltype= , "
       "confmatchtype= , conislocal=t, coninhcount=0, connoinherit=t",
       nullptr, scan_constraint_triggers},
      {"information_schema.triggers",
       "trigger_catalog=CURRENT, trigger_schema, trigger_name, event_manipulation, "
       "event_object_catalog=CURRENT, event_object_schema, event_object_table, action_order, "
       "action_condition, action_statement, action_orientation, action_timing, "
       "action_reference_old_table, action_reference_new_table",
       nullptr, scan_standard_triggers},
      {"information_schema.triggered_update_columns",
       "trigger_catalog=CURRENT, trigger_schema, trigger_name, event_object_catalog=CURRENT, "
       "event_object_schema, event_object_table, event_object_column",
       nullptr, scan_trigger_columns},
  };
}

}  // namespace quorate::sql
