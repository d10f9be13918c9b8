#pragma once

// A credentials directory holds ca.crt, ca.key, admin.crt, admin.key, and node-NAME.crt and
// node-NAME.key for each node. A certificate's subject is O=cluster name, OU=role, CN=name.

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

namespace quorate {

struct CredentialFiles {
  std::filesystem::path authority_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

CredentialFiles get_node_credential_files(const std::filesystem::path& credentials_directory,
                                          std::string_view node_name);
CredentialFiles get_admin_credential_files(const std::filesystem::path& credentials_directory);

struct NodeCertificateRequest {
  std::string name;
  // DNS names and IP addresses that SQL clients verify with sslmode=verify-full.
  std::vector<std::string> host_names;
  bool is_replica = false;
};

// Creates the directory and whichever of the authority, administrator and node certificates do not
// exist yet, and returns the paths of the new certificates. Never overwrites a file. Private keys
// have mode 0600. Fails if the existing authority belongs to another cluster_name.
absl::StatusOr<std::vector<std::filesystem::path>> create_certificates(
    const std::filesystem::path& credentials_directory, std::string_view cluster_name,
    const std::vector<NodeCertificateRequest>& nodes);

// SQL clients have an authority of their own, so that none of them can reach the peer port.
struct ClientAuthorityFiles {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  std::filesystem::path revocation_list;
};

ClientAuthorityFiles get_client_authority_files(const std::filesystem::path& credentials_directory);

// Writes clients/NAME.crt and clients/NAME.key, with the subject O=cluster name, OU=NAME, CN=role.
// The first call creates the client authority and its revocation list. Never overwrites a file.
absl::StatusOr<CredentialFiles> issue_client_certificate(
    const std::filesystem::path& credentials_directory, const std::string& cluster_name,
    const std::string& client_name, const std::string& role_name);
// Adds clients/NAME.crt to the revocation list, unless it is there already.
absl::Status revoke_client_certificate(const std::filesystem::path& credentials_directory,
                                       const std::string& client_name);

}  // namespace quorate
