#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "server/configuration.h"

namespace quorate {

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// Answers GET and HEAD on a thread of its own, one request per connection.
class HttpServer {
 public:
  // Receives the path without its query. Must not block.
  using Handler = std::function<HttpResponse(std::string_view path)>;

  // Throws OperationError if it cannot listen.
  HttpServer(const HostAndPort& address, Handler handler);
  ~HttpServer();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace quorate
