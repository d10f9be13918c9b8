#pragma once

#include <string>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

enum class CredentialKind : std::uint8_t { password, second_password, certificate };

// What a client has authenticated against.
struct Credentials {
  Oid role_oid = 0;
  // Empty if the role has no such password, or it has expired.
  std::string verifier;
  std::string second_verifier;
  WallTime login_time;
  // The catalog had every change that was acknowledged before the login.
  bool are_confirmed = false;
  CredentialKind kind = CredentialKind::password;

  [[nodiscard]] bool are_accepted_by(const Role* role) const {
    const std::string& used = kind == CredentialKind::password ? verifier : second_verifier;
    return role != nullptr && role->can_login &&
           (kind == CredentialKind::certificate ||
            (!used.empty() &&
             (used == role->scram_verifier || used == role->second_scram_verifier) &&
             !has_password_expired(*role, login_time)));
  }
  [[nodiscard]] static bool has_password_expired(const Role& role, WallTime time) {
    return role.password_expiry && *role.password_expiry < time;
  }
  [[nodiscard]] std::string_view get_kind_name() const {
    return kind == CredentialKind::password          ? "password"
           : kind == CredentialKind::second_password ? "second_password"
                                                     : "certificate";
  }
};

}  // namespace quorate::sql
