#include "transport/certificates.h"

#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "test_environment.h"
#include "transport/openssl.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

std::string get_message(const absl::Status& status) {
  return std::string(status.message());
}

class CertificatesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(
        create_certificates(directory_, "tevrano", {{"a", {"db.example", "10.0.0.1"}}}).value(),
        ElementsAre(directory_ / "ca.crt", directory_ / "admin.crt", files_.certificate));
  }

  // Applies `edit` to the certificate in `path`, and has the authority sign it again.
  void reissue_certificate(const fs::path& path, const auto& edit) const {
    const CertificatePointer certificate = read_certificate(path).value();
    edit(certificate.get());
    ASSERT_GT(X509_sign(certificate.get(), read_private_key(directory_ / "ca.key").value().get(),
                        EVP_sha256()),
              0);
    const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "w"));
    ASSERT_EQ(PEM_write_bio_X509(file.get(), certificate.get()), 1);
  }
  void set_authority_lifetime(std::chrono::seconds lifetime) const {
    reissue_certificate(files_.authority_certificate, [&](X509* certificate) {
      X509_gmtime_adj(X509_getm_notAfter(certificate), lifetime.count());
    });
  }

  TemporaryDirectory parent_;
  fs::path directory_ = parent_.get_path() / "credentials";
  CredentialFiles files_ = get_node_credential_files(directory_, "a");
};

TEST_F(CertificatesTest, PrivateKeysAreReadableByTheOwnerOnly) {
  for (const char* name : {"ca.key", "admin.key", "node-a.key"}) {
    EXPECT_EQ(fs::status(directory_ / name).permissions(),
              fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(CertificatesTest, CertificatesCarryIdentityAndHostNames) {
  EXPECT_EQ(TlsCredentials::load(files_).value()->get_identity(),
            (Identity{"tevrano", CertificateRole::node, "a"}));
  EXPECT_EQ(
      TlsCredentials::load(get_admin_credential_files(directory_)).value()->get_identity().role,
      CertificateRole::admin);
  const CertificatePointer certificate = read_certificate(files_.certificate).value();
  EXPECT_EQ(X509_check_host(certificate.get(), "db.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "10.0.0.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "10.0.0.2", 0), 0);
}

TEST_F(CertificatesTest, SecondRunAddsOnlyMissingNodes) {
  const CredentialFiles new_files = get_node_credential_files(directory_, "b");
  EXPECT_THAT(create_certificates(directory_, "tevrano", {{"a"}, {"b"}}).value(),
              ElementsAre(new_files.certificate));
  EXPECT_TRUE(TlsCredentials::load(new_files).ok());

  fs::remove(directory_ / "ca.key");
  EXPECT_TRUE(create_certificates(directory_, "tevrano", {{"a"}, {"b"}}).value().empty());
  EXPECT_THAT(get_message(create_certificates(directory_, "tevrano", {{"c"}}).status()),
              HasSubstr("ca.key: No such file or directory"));
}

TEST_F(CertificatesTest, RejectsAnotherClusterAndInvalidNames) {
  EXPECT_THAT(get_message(create_certificates(directory_, "staging", {}).status()),
              HasSubstr(R"(belongs to cluster_name "tevrano", expected "staging")"));
  EXPECT_THAT(get_message(create_certificates(directory_, "tevrano", {{"../b"}}).status()),
              HasSubstr(R"(node name "../b" contains "/")"));
  EXPECT_THAT(
      get_message(create_certificates(directory_, "tevrano", {{std::string(65, 'n')}}).status()),
      HasSubstr("has 65 bytes, expected 1 to 64"));
}

TEST_F(CertificatesTest, LoadNamesTheFileAtFault) {
  CredentialFiles mismatched_files = files_;
  mismatched_files.private_key = directory_ / "admin.key";
  EXPECT_THAT(get_message(TlsCredentials::load(mismatched_files).status()), HasSubstr("admin.key"));

  ASSERT_TRUE(create_certificates(parent_.get_path(), "tevrano", {}).ok());
  CredentialFiles foreign_files = files_;
  foreign_files.authority_certificate = parent_.get_path() / "ca.crt";
  EXPECT_THAT(get_message(TlsCredentials::load(foreign_files).status()),
              HasSubstr("node-a.crt is not valid under authority"));
}

TEST_F(CertificatesTest, ExpiryTimeCoversTheAuthority) {
  set_authority_lifetime(std::chrono::hours(1));
  EXPECT_LT(TlsCredentials::load(files_).value()->get_expiry_time(),
            SystemClock().get_wall_time() + std::chrono::hours(2));
}

TEST_F(CertificatesTest, ExpiredAuthorityIssuesNoCertificate) {
  set_authority_lifetime(std::chrono::hours(-1));
  EXPECT_THAT(get_message(create_certificates(directory_, "tevrano", {{"b"}}).status()),
              HasSubstr("ca.crt has expired"));
}

TEST_F(CertificatesTest, NodeCertificateNeedsBothKeyUsages) {
  for (const auto& usages :
       {std::pair("serverAuth", "clientAuth"), std::pair("clientAuth", "serverAuth")}) {
    reissue_certificate(files_.certificate, [&](X509* certificate) {
      X509_EXTENSION_free(
          X509_delete_ext(certificate, X509_get_ext_by_NID(certificate, NID_ext_key_usage, -1)));
      const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
          X509V3_EXT_conf_nid(nullptr, nullptr, NID_ext_key_usage, usages.first));
      X509_add_ext(certificate, extension.get(), -1);
    });
    EXPECT_THAT(get_message(TlsCredentials::load(files_).status()),
                HasSubstr(std::string("for key usage ") + usages.second));
  }
}

TEST_F(CertificatesTest, ReloadReplacesContextsOnlyOnSuccess) {
  const auto credentials = TlsCredentials::load(files_).value();
  const auto original_context = credentials->get_peer_context();
  std::ofstream(files_.certificate) << "damaged";
  EXPECT_THAT(get_message(credentials->reload()), HasSubstr("node-a.crt"));

  fs::copy_file(directory_ / "admin.crt", files_.certificate, fs::copy_options::overwrite_existing);
  fs::copy_file(directory_ / "admin.key", files_.private_key, fs::copy_options::overwrite_existing);
  EXPECT_THAT(get_message(credentials->reload()), HasSubstr(R"(expected node "a")"));
  EXPECT_EQ(credentials->get_peer_context(), original_context);

  fs::remove(files_.certificate);
  fs::remove(files_.private_key);
  ASSERT_TRUE(create_certificates(directory_, "tevrano", {{"a"}}).ok());
  EXPECT_TRUE(credentials->reload().ok());
  EXPECT_NE(credentials->get_peer_context(), original_context);
  EXPECT_GT(credentials->get_expiry_time(),
            SystemClock().get_wall_time() + std::chrono::days(3600));
}

}  // namespace
}  // namespace quorate
