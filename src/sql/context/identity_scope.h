#pragma once

#include <utility>

#include "sql/context/statement_context.h"

namespace quorate::sql {

// Changes the ExecutionIdentity of a context until the end of the enclosing block. It restores only
// the parts that it has changed, because a routine's SET may change the others for good.
class IdentityScope {
 public:
  IdentityScope(StatementContext& context, const IdentityChange& change)
      : context_(context), inactive_(change) {
    if (inactive_.effect_limit) {
      inactive_.effect_limit->permitted_effects &= context.effect_limit.permitted_effects;
    }
    exchange_identity();
  }
  IdentityScope(const IdentityScope&) = delete;
  IdentityScope& operator=(const IdentityScope&) = delete;
  ~IdentityScope() { exchange_identity(); }

  // Leaves the scope, or enters it again. Calls come in pairs.
  void exchange_identity() {
    exchange_part(context_.role_oid, inactive_.role_oid);
    exchange_part(context_.calling_role_oid, inactive_.calling_role_oid);
    exchange_part(context_.defining_role_oid, inactive_.defining_role_oid);
    exchange_part(context_.checks_domains, inactive_.checks_domains);
    exchange_part(context_.search_path, inactive_.search_path);
    exchange_part(context_.effect_limit, inactive_.effect_limit);
    if (inactive_.search_path) {
      context_.resolution_epoch = 0;
    }
  }

 private:
  template <typename Part>
  static void exchange_part(Part& active, std::optional<Part>& inactive) {
    if (inactive) {
      std::swap(active, *inactive);
    }
  }

  StatementContext& context_;
  IdentityChange inactive_;
};

}  // namespace quorate::sql
