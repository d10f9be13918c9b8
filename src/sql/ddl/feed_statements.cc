#include "sql/ddl/feed_statements.h"

#include "sql/catalog/database.h"
#include "sql/catalog/publication_label.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/subscriptions.h"

namespace quorate::sql {
namespace {

// The publication or subscription that a RENAME, OWNER TO or COMMENT names.
struct FeedObject {
  PgQuery__ObjectType type;
  std::string_view name;
};

std::optional<FeedObject> find_feed_object(const Node& statement) {
  const auto make_object = [](PgQuery__ObjectType type, const Node* name) {
    return type == PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION ||
                   type == PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION
               ? std::optional(FeedObject{type, get_string(*name)})
               : std::nullopt;
  };
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return make_object(statement.rename_stmt->rename_type, statement.rename_stmt->object);
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return make_object(statement.alter_owner_stmt->object_type,
                         statement.alter_owner_stmt->object);
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return make_object(statement.comment_stmt->objtype, statement.comment_stmt->object);
    default:
      return std::nullopt;
  }
}

void set_property(DdlContext& ddl, const Node& statement, auto& descriptor,
                  bool requires_superuser) {
  if (statement.node_case == PG_QUERY__NODE__NODE_RENAME_STMT) {
    descriptor.name = statement.rename_stmt->newname;
  } else if (statement.node_case == PG_QUERY__NODE__NODE_COMMENT_STMT) {
    descriptor.comment = statement.comment_stmt->comment;
  } else {
    const Oid owner = descriptor.access.owner =
        ddl.resolve_role(*statement.alter_owner_stmt->newowner);
    if (!is_member_of_role(ddl.catalog, ddl.context.role_oid, owner) ||
        (requires_superuser && !is_superuser(ddl.catalog, owner))) {
      throw_sql_error(SqlState::insufficient_privilege,
                      "permission denied to change owner of \"{}\"", descriptor.name);
    }
  }
}

void set_security_label(DdlContext& ddl, const PgQuery__SecLabelStmt& statement) {
  const std::string_view provider = statement.provider;
  const std::string_view label = statement.label;
  if (!provider.empty() && provider != publication_label_provider) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "security label provider \"{}\" is not loaded", provider);
  }
  if (!label.empty() && label != skip_expiry_label) {
    throw_sql_error(SqlState::invalid_name, "'{}' is not a valid security label", label);
  }
  edit_publication(ddl, get_string(*statement.object),
                   [&](Publication& publication) { publication.skips_expiry = !label.empty(); });
}

}  // namespace

std::string find_feed_command_tag(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return "CREATE PUBLICATION";
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return "ALTER PUBLICATION";
    case PG_QUERY__NODE__NODE_SEC_LABEL_STMT:
      return statement.sec_label_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION
                 ? "SECURITY LABEL"
                 : "";
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return statement.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_PUBLICATION
                 ? "DROP PUBLICATION"
                 : "";
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT:
      return "CREATE SUBSCRIPTION";
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return "ALTER SUBSCRIPTION";
    case PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT:
      return "DROP SUBSCRIPTION";
    default:
      const std::optional<FeedObject> object = find_feed_object(statement);
      return !object ? ""
             : statement.node_case == PG_QUERY__NODE__NODE_COMMENT_STMT
                 ? "COMMENT"
                 : "ALTER " + get_object_type_name(object->type);
  }
}

void run_feed_statement(DdlContext& ddl, const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT:
      return create_publication(ddl, *statement.create_publication_stmt);
    case PG_QUERY__NODE__NODE_ALTER_PUBLICATION_STMT:
      return alter_publication(ddl, *statement.alter_publication_stmt);
    case PG_QUERY__NODE__NODE_SEC_LABEL_STMT:
      return set_security_label(ddl, *statement.sec_label_stmt);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return drop_publications(ddl, *statement.drop_stmt);
    case PG_QUERY__NODE__NODE_CREATE_SUBSCRIPTION_STMT:
      return create_subscription(ddl, *statement.create_subscription_stmt);
    case PG_QUERY__NODE__NODE_ALTER_SUBSCRIPTION_STMT:
      return alter_subscription(ddl, *statement.alter_subscription_stmt);
    case PG_QUERY__NODE__NODE_DROP_SUBSCRIPTION_STMT:
      return drop_subscription(ddl, *statement.drop_subscription_stmt);
    default:
      const FeedObject object = find_feed_object(statement).value();
      if (object.type == PG_QUERY__OBJECT_TYPE__OBJECT_SUBSCRIPTION) {
        return edit_subscription(ddl, object.name, [&](Subscription& subscription) {
          set_property(ddl, statement, subscription, /*requires_superuser=*/true);
        });
      }
      edit_publication(ddl, object.name, [&](Publication& publication) {
        set_property(ddl, statement, publication,
                     (publication.has_all_tables || !publication.schemas.empty()) &&
                         !is_superuser(ddl.catalog, ddl.context.role_oid));
      });
  }
}

}  // namespace quorate::sql
