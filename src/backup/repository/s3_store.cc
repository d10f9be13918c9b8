// libcurl signs the requests. It gets no proxy, follows no redirection and looks up no credentials,
// so it contacts only the host of s3_url.

#include <algorithm>
#include <array>
#include <mutex>
#include <set>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <openssl/evp.h>
#include <pugixml.hpp>

#include "backup/repository/object_store.h"
#include "backup/repository/secret_file.h"
#include "common/random.h"
#include "server/errors.h"
#include "sql/catalog/scram_primitives.h"

namespace quorate {
namespace {

constexpr Duration first_retry_delay = std::chrono::milliseconds(100);
constexpr Duration max_retry_delay = std::chrono::seconds(5);
// Above the largest object, which is a log object with one large batch.
constexpr std::size_t max_response_size = std::size_t{512} << 20U;

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

std::string escape_query_value(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  return escaped.get();
}

std::size_t append_response(char* data, std::size_t /*item_size*/, std::size_t size, void* target) {
  auto& body = *static_cast<std::string*>(target);
  return body.append(data, size).size() <= max_response_size ? size : 0;
}

std::string encode_md5(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, EVP_md5(), nullptr) != 1) {
    throw ObjectStoreError("OpenSSL cannot compute the MD5 digest for Content-MD5");
  }
  return absl::Base64Escape(std::string(digest.begin(), digest.begin() + size));
}

struct Credentials {
  // ACCESS_KEY_ID:SECRET_ACCESS_KEY
  std::string key;
  // Empty unless they are temporary.
  std::string session_token;

  bool operator==(const Credentials&) const = default;
};

Credentials read_credentials(const std::filesystem::path& path) {
  std::vector<std::string> lines = absl::StrSplit(read_secret_file("s3_credentials_file", path),
                                                  absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  if (lines.empty() || lines.size() > 2 || lines[0].find(':') == std::string::npos) {
    throw OperationError(
        "s3_credentials_file={}: expected the line ACCESS_KEY_ID:SECRET_ACCESS_KEY, and "
        "optionally a line with a session token",
        path.string());
  }
  lines.resize(2);
  for (std::string& line : lines) {
    absl::StripAsciiWhitespace(&line);
  }
  return {lines[0], lines[1]};
}

bool is_listing(const std::string& body) {
  pugi::xml_document document;
  return document.load_string(body.c_str()) && document.child("ListBucketResult");
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(RepositoryConfiguration configuration)
      : configuration_(std::move(configuration)),
        credentials_(read_credentials(configuration_.s3_credentials_file)) {
    curl_global_init(CURL_GLOBAL_DEFAULT);
  }

  void write_object(const std::string& name, std::string_view bytes) override {
    send_request("PUT", configuration_.s3_url + name, bytes);
  }

  std::optional<std::string> read_object(const std::string& name) override {
    return send_request("GET", configuration_.s3_url + name);
  }

  void remove_object(const std::string& name) override {
    send_request("DELETE", configuration_.s3_url + name);
  }

  std::vector<DirectoryEntry> list_objects(const std::string& group,
                                           const NameSelection& selection) override {
    const std::string& url = configuration_.s3_url;
    const std::size_t bucket_end = url.find('/', url.find('/', url.find("//") + 2) + 1);
    const std::string group_prefix = url.substr(bucket_end + 1) + group + "/";
    // libcurl signs the parameters as they are, so they are sorted.
    std::string parameters =
        "list-type=2&prefix=" + escape_query_value(group_prefix + selection.prefix);
    if (!selection.start_after.empty()) {
      parameters += "&start-after=" + escape_query_value(group_prefix + selection.start_after);
    }
    std::vector<DirectoryEntry> entries;
    std::set<std::string> tokens;
    for (std::string continuation;;) {
      const std::string page_url =
          fmt::format("{}?{}{}", url.substr(0, bucket_end), continuation, parameters);
      pugi::xml_document document;
      document.load_string(
          send_request("GET", page_url, {}, /*expects_listing=*/true).value().c_str());
      const pugi::xml_node result = document.child("ListBucketResult");
      for (const pugi::xml_node object : result.children("Contents")) {
        if (const std::string key = object.child_value("Key"); key.size() > group_prefix.size()) {
          entries.push_back(
              {key.substr(group_prefix.size()), object.child("Size").text().as_ullong()});
        }
      }
      if (!result.child("IsTruncated").text().as_bool()) {
        break;
      }
      const std::string token = result.child_value("NextContinuationToken");
      if (token.empty() || !tokens.insert(token).second) {
        throw ObjectStoreError(fmt::format(
            "GET {} failed: the listing is truncated, with an empty or repeated continuation token",
            page_url));
      }
      continuation = fmt::format("continuation-token={}&", escape_query_value(token));
    }
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    return entries;
  }

 private:
  struct Response {
    // Zero after an error of the transport, which `body` then describes.
    long status_code = 0;
    std::string body;
  };

  struct Failure {
    explicit Failure(const Response& response) : status_code(response.status_code) {
      pugi::xml_document document;
      document.load_string(response.body.c_str());
      const pugi::xml_node error = document.child("Error");
      error_code = error.child_value("Code");
      description = status_code == 0 ? response.body
                    : status_code / 100 == 2 && error.empty()
                        ? "the response is no ListBucketResult"
                        : fmt::format("status {} {:?}: {:?}", status_code, error_code,
                                      std::string_view(error.child_value("Message")));
    }

    // A listing can fail after its status 200 has been sent.
    [[nodiscard]] bool is_transient() const {
      return status_code == 0 || status_code / 100 == 2 || status_code == 429 ||
             (status_code >= 500 && status_code != 501) || error_code == "RequestTimeout" ||
             error_code == "OperationAborted" || error_code == "ConditionalRequestConflict";
    }
    [[nodiscard]] bool rejects_credentials() const {
      return status_code == 403 || error_code == "ExpiredToken" || error_code == "InvalidToken" ||
             error_code == "TokenRefreshRequired";
    }

    long status_code;
    std::string error_code;
    std::string description;
  };

  // Nullopt if the object does not exist. Every request is idempotent.
  std::optional<std::string> send_request(const std::string& method, const std::string& url,
                                          std::string_view body = {},
                                          bool expects_listing = false) {
    const MonotonicTime deadline =
        SystemClock().get_monotonic_time() + configuration_.s3_retry_timeout;
    for (Duration delay = first_retry_delay;; delay = std::min(2 * delay, max_retry_delay)) {
      const Credentials credentials = get_credentials();
      Response response = try_request(method, url, body, credentials);
      if (response.status_code / 100 == 2 && (!expects_listing || is_listing(response.body))) {
        return std::move(response.body);
      }
      const Failure failure(response);
      if (failure.error_code == "NoSuchKey" && method != "PUT" && !expects_listing) {
        return std::nullopt;
      }
      const std::string message = fmt::format("{} {} failed: {}", method, url, failure.description);
      const bool may_succeed = failure.is_transient() || (failure.rejects_credentials() &&
                                                          reload_credentials() != credentials);
      if (!may_succeed || SystemClock().get_monotonic_time() >= deadline) {
        throw ObjectStoreError(message);
      }
      if (delay == first_retry_delay) {
        fmt::print(stderr, "quorate: warning: {}; retrying for s3_retry_timeout={}s\n", message,
                   configuration_.s3_retry_timeout / std::chrono::seconds(1));
      }
      // The jitter separates the retries of parallel requests.
      std::this_thread::sleep_for(delay / 2 + Duration(generate_random_id() % (delay / 2).count()));
    }
  }

  Credentials get_credentials() {
    const std::lock_guard lock(mutex_);
    return credentials_;
  }

  Credentials reload_credentials() {
    const std::lock_guard lock(mutex_);
    try {
      return credentials_ = read_credentials(configuration_.s3_credentials_file);
    } catch (const OperationError& error) {
      throw ObjectStoreError(error.what());
    }
  }

  Response try_request(const std::string& method, const std::string& url, std::string_view body,
                       const Credentials& credentials) {
    std::array<char, CURL_ERROR_SIZE> error_text{};
    CurlHandle handle = take_handle();
    curl_slist* headers = nullptr;
    const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
    const auto add_header = [&](std::string_view name, const std::string& value) {
      headers = curl_slist_append(headers, fmt::format("{}: {}", name, value).c_str());
    };
    add_header("x-amz-content-sha256", absl::BytesToHexString(sql::compute_sha256(body)));
    add_header("Content-Type", "application/octet-stream");
    if (method == "PUT") {
      // A bucket with a default Object Lock retention requires it.
      add_header("Content-MD5", encode_md5(body));
    }
    if (!credentials.session_token.empty()) {
      add_header("x-amz-security-token", credentials.session_token);
    }
    const auto set_option = [&](CURLoption option, auto value) {
      if (const CURLcode code = curl_easy_setopt(handle.get(), option, value); code != CURLE_OK) {
        throw ObjectStoreError(fmt::format("libcurl refuses option {}: {}", fmt::underlying(option),
                                           curl_easy_strerror(code)));
      }
    };
    Response response;
    set_option(CURLOPT_ERRORBUFFER, error_text.data());
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_CUSTOMREQUEST, method.c_str());
    set_option(CURLOPT_HTTPHEADER, headers);
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", configuration_.s3_region).c_str());
    set_option(CURLOPT_USERPWD, credentials.key.c_str());
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT, 10L);
    set_option(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set_option(CURLOPT_LOW_SPEED_TIME, 30L);
    set_option(CURLOPT_WRITEFUNCTION, append_response);
    set_option(CURLOPT_WRITEDATA, &response.body);
    if (!configuration_.s3_ca_file.empty()) {
      set_option(CURLOPT_CAINFO, configuration_.s3_ca_file.c_str());
      // Otherwise the system's authorities stay trusted too.
      set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    if (method == "PUT") {
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
      set_option(CURLOPT_POSTFIELDS, body.empty() ? "" : &body.front());
    }
    if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
      const std::string message =
          error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code);
      if (code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE) {
        throw ObjectStoreError(
            fmt::format("{} {} failed: {}; check s3_url and s3_ca_file", method, url, message));
      }
      return {.body = message};
    }
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status_code);
    curl_easy_reset(handle.get());
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return response;
  }

  CurlHandle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) {
      return {curl_easy_init(), curl_easy_cleanup};
    }
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  const RepositoryConfiguration configuration_;
  // Guards the members below.
  std::mutex mutex_;
  Credentials credentials_;
  // Each keeps its connection.
  std::vector<CurlHandle> idle_handles_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(const RepositoryConfiguration& configuration) {
  return std::make_unique<S3Store>(configuration);
}

}  // namespace quorate
