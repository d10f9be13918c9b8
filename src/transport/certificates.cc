#include "transport/certificates.h"

#include <cerrno>
#include <stdexcept>
#include <system_error>

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "common/status_macros.h"
#include "transport/openssl.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr long validity_day_count = 3650;
// Certificates start one day in the past, so that a node with a slow clock accepts them.
constexpr long backdating_second_count = 86400;
// X.509's upper bound on the O and CN attributes.
constexpr std::size_t max_name_byte_count = 64;

struct KeyPair {
  CertificatePointer certificate;
  KeyPointer private_key;
};

struct Subject {
  std::string cluster_name;
  std::string role_name;
  std::string name;
};

void require_success(bool is_successful, std::string_view operation) {
  if (!is_successful) {
    throw std::runtime_error(fmt::format("cannot {}: {}", operation, take_openssl_error()));
  }
}

void add_extension(X509& certificate, X509& issuer, int nid, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, nid, value));
  require_success(extension && X509_add_ext(&certificate, extension.get(), -1) == 1,
                  fmt::format("add the extension {}", value));
}

void add_host_names(X509& certificate, const std::vector<std::string>& host_names) {
  if (host_names.empty()) {
    return;
  }
  const OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  for (const std::string& host_name : host_names) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
        a2i_IPADDRESS(host_name.c_str()));
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, address ? GEN_IPADD : GEN_DNS,
                                          host_name.c_str(), 0);
    require_success(name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0,
                    fmt::format("add the host name \"{}\"", host_name));
  }
  require_success(X509_add1_ext_i2d(&certificate, NID_subject_alt_name, names.get(), 0, 0) == 1,
                  "add the host names");
}

// Returns a new key and its certificate, which has no issuer or signature yet.
KeyPair generate_key_pair(const Subject& subject) {
  KeyPair pair{CertificatePointer(X509_new()), KeyPointer(EVP_EC_gen("P-256"))};
  X509* certificate = pair.certificate.get();
  const OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  const auto add_attribute = [&](int nid, const std::string& value) {
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.data()),
                                      static_cast<int>(value.size()), -1, 0) == 1;
  };
  require_success(
      certificate != nullptr && pair.private_key && serial_number &&
          X509_set_version(certificate, X509_VERSION_3) == 1 &&
          BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -backdating_second_count) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity_day_count, 0, nullptr) !=
              nullptr &&
          X509_set_pubkey(certificate, pair.private_key.get()) == 1 &&
          add_attribute(NID_organizationName, subject.cluster_name) &&
          add_attribute(NID_organizationalUnitName, subject.role_name) &&
          add_attribute(NID_commonName, subject.name),
      fmt::format("generate the certificate of \"{}\"", subject.name));
  return pair;
}

void sign_certificate(X509& certificate, const KeyPair& issuer) {
  add_extension(certificate, *issuer.certificate, NID_subject_key_identifier, "hash");
  add_extension(certificate, *issuer.certificate, NID_authority_key_identifier, "keyid:always");
  require_success(
      X509_set_issuer_name(&certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
          X509_sign(&certificate, issuer.private_key.get(), EVP_sha256()) > 0,
      "sign the certificate");
}

KeyPair generate_authority(const std::string& cluster_name, const std::string& name) {
  KeyPair pair = generate_key_pair({cluster_name, "authority", name});
  X509& certificate = *pair.certificate;
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(certificate, pair);
  return pair;
}

KeyPair generate_leaf(const Subject& subject, const char* key_usage,
                      const std::vector<std::string>& host_names, const KeyPair& authority) {
  KeyPair pair = generate_key_pair(subject);
  X509& certificate = *pair.certificate;
  X509& issuer = *authority.certificate;
  add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(certificate, issuer, NID_ext_key_usage, key_usage);
  add_host_names(certificate, host_names);
  sign_certificate(certificate, authority);
  return pair;
}

// Opens `path`, calls write_contents(descriptor) and syncs.
void write_and_sync(const fs::path& path, int flags, mode_t mode, auto write_contents) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  const absl::Cleanup close_file = [&] { ::close(descriptor); };
  write_contents(descriptor);
  if (::fsync(descriptor) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync " + path.string());
  }
}

void create_pem_file(const fs::path& path, mode_t mode, auto write_object) {
  write_and_sync(path, O_WRONLY | O_CREAT | O_EXCL, mode, [&](int descriptor) {
    const OpenSslPointer<BIO, BIO_free> file(BIO_new_fd(descriptor, BIO_NOCLOSE));
    require_success(file && write_object(file.get()) == 1, "write " + path.string());
  });
}

void write_key_pair(const KeyPair& pair, const CredentialFiles& files) {
  create_pem_file(files.private_key, 0600, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, pair.private_key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
  create_pem_file(files.certificate, 0644,
                  [&](BIO* file) { return PEM_write_bio_X509(file, pair.certificate.get()); });
  write_and_sync(fs::absolute(files.certificate).parent_path(), O_RDONLY | O_DIRECTORY, 0,
                 [](int) {});
}

CredentialFiles get_credential_files(const fs::path& directory, const std::string& stem) {
  return {directory / "ca.crt", directory / (stem + ".crt"), directory / (stem + ".key")};
}

absl::Status validate_name(std::string_view description, std::string_view name) {
  if (name.empty() || name.size() > max_name_byte_count) {
    return absl::InvalidArgumentError(fmt::format("{} \"{}\" has {} bytes, expected 1 to {}",
                                                  description, name, name.size(),
                                                  max_name_byte_count));
  }
  return absl::OkStatus();
}

struct LeafRequest {
  Identity identity;
  std::vector<std::string> host_names;
  CredentialFiles files;
};

absl::StatusOr<std::vector<fs::path>> create_missing_certificates(const fs::path& directory,
                                                                  const std::string& cluster_name,
                                                                  std::vector<LeafRequest> leaves) {
  const CredentialFiles authority_files = get_credential_files(directory, "ca");
  for (const LeafRequest& leaf : leaves) {
    // An interrupted run, or one on a full disk, leaves an incomplete file.
    if (const fs::path& path = leaf.files.certificate;
        fs::exists(path) && !read_certificate(path).ok()) {
      return absl::FailedPreconditionError(
          fmt::format("{} holds no readable certificate; delete it and {}, and repeat the command",
                      path.string(), leaf.files.private_key.string()));
    }
  }
  const std::size_t existing_leaf_count = std::erase_if(
      leaves, [](const LeafRequest& leaf) { return fs::exists(leaf.files.certificate); });
  std::vector<fs::path> created_paths;
  KeyPair authority;
  if (existing_leaf_count > 0 || fs::exists(authority_files.certificate)) {
    auto certificate = read_certificate(authority_files.certificate);
    if (!certificate.ok()) {
      return certificate.status();
    }
    const std::string existing_name = get_subject_attribute(**certificate, NID_organizationName);
    if (existing_name != cluster_name) {
      return absl::FailedPreconditionError(
          fmt::format(R"({} belongs to cluster_name "{}", expected "{}")",
                      authority_files.certificate.string(), existing_name, cluster_name));
    }
    if (leaves.empty()) {
      return created_paths;
    }
    if (X509_cmp_current_time(X509_get0_notAfter(certificate->get())) <= 0) {
      return absl::FailedPreconditionError(fmt::format(
          "the authority {} has expired; move the credentials directory away to create a new one",
          authority_files.certificate.string()));
    }
    auto private_key = read_private_key(authority_files.private_key);
    if (!private_key.ok()) {
      return private_key.status();
    }
    require_success(X509_check_private_key(certificate->get(), private_key->get()) == 1,
                    "use " + authority_files.private_key.string());
    authority = {*std::move(certificate), *std::move(private_key)};
  } else {
    authority = generate_authority(cluster_name, "Quorate cluster authority");
    fs::create_directories(directory);
    write_key_pair(authority, authority_files);
    created_paths.push_back(authority_files.certificate);
  }
  for (const LeafRequest& leaf : leaves) {
    const auto& [leaf_cluster_name, role, name] = leaf.identity;
    write_key_pair(
        generate_leaf({leaf_cluster_name, get_role_name(role), name},
                      role == CertificateRole::admin ? "clientAuth" : "serverAuth,clientAuth",
                      leaf.host_names, authority),
        leaf.files);
    created_paths.push_back(leaf.files.certificate);
  }
  return created_paths;
}

using RevocationListPointer = OpenSslPointer<X509_CRL, X509_CRL_free>;

// Concurrent revocations would otherwise lose one another's entries.
FileDescriptor lock_directory(const fs::path& directory) {
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.get() < 0 || ::flock(descriptor.get(), LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot lock " + directory.string());
  }
  return descriptor;
}

absl::StatusOr<KeyPair> read_client_authority(const ClientAuthorityFiles& files) {
  QUORATE_DECLARE_OR_RETURN(certificate, read_certificate(files.certificate));
  QUORATE_DECLARE_OR_RETURN(private_key, read_private_key(files.private_key));
  require_success(X509_check_private_key(certificate.get(), private_key.get()) == 1,
                  "use " + files.private_key.string());
  return KeyPair{std::move(certificate), std::move(private_key)};
}

// Adds `revoked_certificate`, unless it is null, and replaces the file atomically.
void write_revocation_list(X509_CRL& list, X509* revoked_certificate, const KeyPair& authority,
                           const fs::path& path) {
  const OpenSslPointer<ASN1_TIME, ASN1_TIME_free> current_time(X509_gmtime_adj(nullptr, 0));
  if (revoked_certificate != nullptr) {
    X509_REVOKED* entry = X509_REVOKED_new();
    require_success(
        X509_REVOKED_set_serialNumber(entry, X509_get_serialNumber(revoked_certificate)) == 1 &&
            X509_REVOKED_set_revocationDate(entry, current_time.get()) == 1 &&
            X509_CRL_add0_revoked(&list, entry) == 1,
        "extend the revocation list");
  }
  require_success(
      X509_CRL_set_issuer_name(&list, X509_get_subject_name(authority.certificate.get())) == 1 &&
          X509_CRL_set1_lastUpdate(&list, current_time.get()) == 1 &&
          X509_CRL_set1_nextUpdate(&list, X509_get0_notAfter(authority.certificate.get())) == 1 &&
          X509_CRL_sort(&list) == 1 &&
          X509_CRL_sign(&list, authority.private_key.get(), EVP_sha256()) > 0,
      "sign the revocation list");
  const fs::path temporary_path = path.string() + ".new";
  fs::remove(temporary_path);
  create_pem_file(temporary_path, 0644,
                  [&](BIO* file) { return PEM_write_bio_X509_CRL(file, &list); });
  fs::rename(temporary_path, path);
  write_and_sync(path.parent_path(), O_RDONLY | O_DIRECTORY, 0, [](int) {});
}

absl::StatusOr<CredentialFiles> get_client_files(const fs::path& directory,
                                                 const std::string& client_name) {
  QUORATE_RETURN_IF_ERROR(validate_name("client name", client_name));
  if (client_name.find('/') != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format(R"(client name "{}" contains "/")", client_name));
  }
  return get_credential_files(directory / "clients", client_name);
}

}  // namespace

CredentialFiles get_node_credential_files(const fs::path& credentials_directory,
                                          std::string_view node_name) {
  return get_credential_files(credentials_directory, fmt::format("node-{}", node_name));
}

CredentialFiles get_admin_credential_files(const fs::path& credentials_directory) {
  return get_credential_files(credentials_directory, "admin");
}

absl::StatusOr<std::vector<fs::path>> create_certificates(
    const fs::path& credentials_directory, std::string_view cluster_name,
    const std::vector<NodeCertificateRequest>& nodes) {
  absl::Status status = validate_name("cluster_name", cluster_name);
  std::vector<LeafRequest> leaves{
      {.identity = {std::string(cluster_name), CertificateRole::admin, "admin"},
       .files = get_admin_credential_files(credentials_directory)}};
  for (const NodeCertificateRequest& node : nodes) {
    status.Update(validate_name("node name", node.name));
    if (node.name.find('/') != std::string::npos) {
      status.Update(
          absl::InvalidArgumentError(fmt::format(R"(node name "{}" contains "/")", node.name)));
    }
    const CertificateRole role = node.is_replica ? CertificateRole::replica : CertificateRole::node;
    leaves.push_back({.identity = {std::string(cluster_name), role, node.name},
                      .host_names = node.host_names,
                      .files = get_node_credential_files(credentials_directory, node.name)});
  }
  if (!status.ok()) {
    return status;
  }
  try {
    return create_missing_certificates(credentials_directory, std::string(cluster_name),
                                       std::move(leaves));
  } catch (const std::runtime_error& error) {
    return absl::FailedPreconditionError(error.what());
  }
}

ClientAuthorityFiles get_client_authority_files(const fs::path& credentials_directory) {
  return {credentials_directory / "client-ca.crt", credentials_directory / "client-ca.key",
          credentials_directory / "client-ca.crl"};
}

absl::StatusOr<CredentialFiles> issue_client_certificate(const fs::path& credentials_directory,
                                                         const std::string& cluster_name,
                                                         const std::string& client_name,
                                                         const std::string& role_name) try {
  QUORATE_RETURN_IF_ERROR(validate_name("role name", role_name));
  QUORATE_DECLARE_OR_RETURN(files, get_client_files(credentials_directory, client_name));
  const FileDescriptor lock = lock_directory(credentials_directory);
  if (fs::exists(files.certificate)) {
    return absl::AlreadyExistsError(fmt::format("{} already exists", files.certificate.string()));
  }
  const ClientAuthorityFiles authority_files = get_client_authority_files(credentials_directory);
  if (!fs::exists(authority_files.certificate)) {
    const KeyPair new_authority = generate_authority(cluster_name, "Quorate client authority");
    write_revocation_list(*RevocationListPointer(X509_CRL_new()), nullptr, new_authority,
                          authority_files.revocation_list);
    write_key_pair(new_authority, {{}, authority_files.certificate, authority_files.private_key});
  }
  QUORATE_DECLARE_OR_RETURN(authority, read_client_authority(authority_files));
  fs::create_directories(files.certificate.parent_path());
  write_key_pair(generate_leaf({cluster_name, client_name, role_name}, "clientAuth", {}, authority),
                 files);
  return files;
} catch (const std::runtime_error& error) {
  return absl::FailedPreconditionError(error.what());
}

absl::Status revoke_client_certificate(const fs::path& credentials_directory,
                                       const std::string& client_name) try {
  QUORATE_DECLARE_OR_RETURN(files, get_client_files(credentials_directory, client_name));
  const FileDescriptor lock = lock_directory(credentials_directory);
  const ClientAuthorityFiles authority_files = get_client_authority_files(credentials_directory);
  QUORATE_DECLARE_OR_RETURN(certificate, read_certificate(files.certificate));
  QUORATE_DECLARE_OR_RETURN(authority, read_client_authority(authority_files));
  const fs::path& list_path = authority_files.revocation_list;
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(list_path.c_str(), "r"));
  const RevocationListPointer list(
      file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr) : nullptr);
  require_success(list && X509_CRL_verify(list.get(), authority.private_key.get()) == 1,
                  "read " + list_path.string());
  if (X509_REVOKED* entry = nullptr;
      X509_CRL_get0_by_cert(list.get(), &entry, certificate.get()) == 0) {
    write_revocation_list(*list, certificate.get(), authority, list_path);
  }
  return absl::OkStatus();
} catch (const std::runtime_error& error) {
  return absl::FailedPreconditionError(error.what());
}

}  // namespace quorate
