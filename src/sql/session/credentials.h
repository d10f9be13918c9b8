#pragma once

#include <string>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

// What a client has authenticated against.
struct Credentials {
  Oid role_oid = 0;
  std::string verifier;
  WallTime login_time;
  // The catalog had every change that was acknowledged before the login.
  bool are_confirmed = false;

  [[nodiscard]] bool are_accepted_by(const Role* role) const {
    return role != nullptr && role->can_login && role->scram_verifier == verifier &&
           !has_password_expired(*role, login_time);
  }
  [[nodiscard]] static bool has_password_expired(const Role& role, WallTime time) {
    return role.password_expiry && *role.password_expiry < time;
  }
};

}  // namespace quorate::sql
