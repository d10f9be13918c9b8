// libcurl signs the requests. It gets no proxy, follows no redirection and looks up no credentials,
// so it contacts only the host of s3_url.

#include <algorithm>
#include <array>
#include <mutex>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <pugixml.hpp>

#include "cli/repository/object_store.h"
#include "cli/repository/secret_file.h"
#include "server/errors.h"
#include "sql/catalog/scram_primitives.h"

namespace quorate {
namespace {

constexpr int max_attempt_count = 7;
constexpr Duration first_retry_delay = std::chrono::milliseconds(100);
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

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(RepositoryConfiguration configuration)
      : configuration_(std::move(configuration)),
        credentials_(read_secret_file("s3_credentials_file", configuration_.s3_credentials_file)) {
    if (credentials_.find(':') == std::string::npos ||
        credentials_.find('\n') != std::string::npos) {
      throw OperationError(
          "s3_credentials_file={}: expected one line, ACCESS_KEY_ID:SECRET_ACCESS_KEY",
          configuration_.s3_credentials_file.string());
    }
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

  std::vector<DirectoryEntry> list_objects(const std::string& group) override {
    const std::string& url = configuration_.s3_url;
    const std::size_t bucket_end = url.find('/', url.find('/', url.find("//") + 2) + 1);
    const std::string prefix = url.substr(bucket_end + 1) + group + "/";
    std::vector<DirectoryEntry> entries;
    std::string continuation;
    do {
      // libcurl signs the parameters as they are, so they are sorted.
      const auto body =
          send_request("GET", fmt::format("{}?{}list-type=2&prefix={}", url.substr(0, bucket_end),
                                          continuation, escape_query_value(prefix)));
      pugi::xml_document document;
      if (!body || !document.load_string(body->c_str()) || !document.child("ListBucketResult")) {
        throw OperationError("s3_url={}: the response is no ListBucketResult", url);
      }
      const pugi::xml_node result = document.child("ListBucketResult");
      for (const pugi::xml_node object : result.children("Contents")) {
        if (const std::string key = object.child_value("Key"); key.size() > prefix.size()) {
          entries.push_back({key.substr(prefix.size()), object.child("Size").text().as_ullong()});
        }
      }
      continuation =
          result.child("IsTruncated").text().as_bool()
              ? fmt::format("continuation-token={}&",
                            escape_query_value(result.child_value("NextContinuationToken")))
              : "";
    } while (!continuation.empty());
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    return entries;
  }

 private:
  struct Response {
    // Zero after an error of the transport, which `body` then describes.
    long status_code = 0;
    std::string body;
  };

  // Nullopt if the object does not exist. Every request is idempotent.
  std::optional<std::string> send_request(const std::string& method, const std::string& url,
                                          std::string_view body = {}) {
    for (int attempt = 0;; ++attempt) {
      Response response = try_request(method, url, body);
      const long code = response.status_code;
      if (code / 100 == 2) {
        return std::move(response.body);
      }
      pugi::xml_document document;
      document.load_string(response.body.c_str());
      const std::string error_code = document.child("Error").child_value("Code");
      if (error_code == "NoSuchKey" && method != "PUT") {
        return std::nullopt;
      }
      const bool is_transient =
          code == 0 || code == 429 || code >= 500 || error_code == "RequestTimeout";
      if (!is_transient || attempt + 1 == max_attempt_count) {
        throw OperationError(
            "{} {} failed: {}", method, url,
            code == 0 ? response.body : fmt::format("status {} {:?}", code, error_code));
      }
      std::this_thread::sleep_for(first_retry_delay * (1 << attempt));
    }
  }

  Response try_request(const std::string& method, const std::string& url, std::string_view body) {
    std::array<char, CURL_ERROR_SIZE> error_text{};
    CurlHandle handle = take_handle();
    curl_slist* headers = nullptr;
    const absl::Cleanup free_headers = [&] { curl_slist_free_all(headers); };
    const std::string hash_header =
        "x-amz-content-sha256: " + absl::BytesToHexString(sql::compute_sha256(body));
    for (const char* header : {hash_header.c_str(), "Content-Type: application/octet-stream"}) {
      headers = curl_slist_append(headers, header);
    }
    const auto set_option = [&](CURLoption option, auto value) {
      if (const CURLcode code = curl_easy_setopt(handle.get(), option, value); code != CURLE_OK) {
        throw OperationError("libcurl refuses option {}: {}", fmt::underlying(option),
                             curl_easy_strerror(code));
      }
    };
    Response response;
    set_option(CURLOPT_ERRORBUFFER, error_text.data());
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_CUSTOMREQUEST, method.c_str());
    set_option(CURLOPT_HTTPHEADER, headers);
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", configuration_.s3_region).c_str());
    set_option(CURLOPT_USERPWD, credentials_.c_str());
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
        throw OperationError("{} {} failed: {}; check s3_url and s3_ca_file", method, url, message);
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
  const std::string credentials_;
  std::mutex mutex_;
  // Each keeps its connection.
  std::vector<CurlHandle> idle_handles_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_s3_store(const RepositoryConfiguration& configuration) {
  return std::make_unique<S3Store>(configuration);
}

}  // namespace quorate
