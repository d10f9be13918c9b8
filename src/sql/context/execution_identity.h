#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/effect_set.h"
#include "sql/types/type.h"

namespace quorate::sql {

// An explicit list, so a new Effect is forbidden wherever a limit applies.
struct EffectLimit {
  EffectSet permitted_effects = EffectSet::make_full();
  // Completes "in a function that ... calls".
  const char* caller_name = "";
};

// For work that must run no routine, and no constraint of a domain.
inline constexpr EffectLimit no_user_code{.permitted_effects = {}, .caller_name = "this work"};

// As whom users' code runs, how it resolves names, and what it may do. The owner of a context
// assigns it, as a session does from its settings. Everything else uses an IdentityScope.
struct ExecutionIdentity {
  Oid role_oid = 0;
  // Zero for work that has no session, whose catalog has the objects of all databases.
  Oid database_oid = 0;
  // The role that became role_oid through SET ROLE, or zero.
  Oid assuming_role_oid = 0;
  // The argument of that SET ROLE, which role_oid may no longer be.
  Oid assumed_role_oid = 0;
  // Nonzero while a referential action has replaced role_oid with a table's owner: the role that
  // runs the statement.
  Oid calling_role_oid = 0;
  // Nonzero within a SECURITY DEFINER routine or maintenance: the owner, who replaces the session's
  // current role.
  Oid defining_role_oid = 0;
  // Nonzero in the worker of a subscription.
  Oid subscription_oid = 0;
  // False for values that were checked when they were stored.
  bool checks_domains = true;
  // Schema names, with "$user" already replaced. pg_catalog is implicit.
  std::span<const std::string> search_path;
  EffectLimit effect_limit;

  // Whether role_oid is independent of the session's settings, which then cannot assign a role.
  [[nodiscard]] bool has_replaced_role() const {
    return calling_role_oid != 0 || defining_role_oid != 0;
  }
  [[nodiscard]] bool permits_effect(Effect effect) const {
    return effect_limit.permitted_effects.contains(effect);
  }
  // Call it before the effect. Throws 0A000, which no handler catches, and which names `action`.
  void require_effect(Effect effect, std::string_view action) const {
    if (!permits_effect(effect)) [[unlikely]] {
      throw_forbidden_effect(action);
    }
  }
  [[noreturn]] void throw_forbidden_effect(std::string_view action) const;
};

// The parts of an ExecutionIdentity that an IdentityScope replaces.
struct IdentityChange {
  std::optional<Oid> role_oid;
  std::optional<Oid> calling_role_oid;
  std::optional<Oid> defining_role_oid;
  std::optional<bool> checks_domains;
  // Must outlive the scope.
  std::optional<std::span<const std::string>> search_path;
  // It only removes effects.
  std::optional<EffectLimit> effect_limit;
};

}  // namespace quorate::sql
