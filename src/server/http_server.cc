#include "server/http_server.h"

#include <deque>
#include <utility>
#include <vector>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "runtime/io_context.h"
#include "runtime/tcp_sockets.h"
#include "server/errors.h"

namespace quorate {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t max_connection_count = 256;
constexpr Duration request_timeout = std::chrono::seconds(5);
constexpr Duration accept_retry_interval = std::chrono::milliseconds(100);

// Beast limits the header to 8 KiB and refuses a body.
struct Exchange {
  explicit Exchange(tcp::socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const HostAndPort& address, Handler handler) : handler_(std::move(handler)) {
    try {
      acceptors_ = bind_acceptors(get_io_context(loop_), address.host, address.port);
      for (tcp::acceptor& acceptor : acceptors_) {
        acceptor.listen();
      }
    } catch (const boost::system::system_error& error) {
      throw OperationError("cannot listen on http_address={}: {}", format_address(address),
                           error.code().message());
    }
    for (tcp::acceptor& acceptor : acceptors_) {
      loop_.post([this, &acceptor] { accept_connection(acceptor); });
    }
  }

  ~Implementation() { loop_.stop(); }

 private:
  void accept_connection(tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](const error_code& error, tcp::socket socket) {
      if (error) {
        loop_.post_after(accept_retry_interval, [this, &acceptor] { accept_connection(acceptor); });
        return;
      }
      std::erase_if(exchanges_, [](const auto& exchange) { return exchange.expired(); });
      // Idle connections must not keep a health check out.
      if (exchanges_.size() >= max_connection_count) {
        exchanges_.front().lock()->stream.close();
        exchanges_.pop_front();
      }
      const auto exchange = std::make_shared<Exchange>(std::move(socket));
      exchanges_.push_back(exchange);
      read_request(exchange);
      accept_connection(acceptor);
    });
  }

  void read_request(const std::shared_ptr<Exchange>& exchange) {
    exchange->stream.expires_after(request_timeout);
    http::async_read(exchange->stream, exchange->buffer, exchange->request,
                     [this, exchange](const error_code& error, std::size_t) {
                       if (!error) {
                         fill_response(exchange->request, exchange->response);
                         http::async_write(exchange->stream, exchange->response,
                                           [exchange](const error_code&, std::size_t) {});
                       }
                     });
  }

  void fill_response(const http::request<http::empty_body>& request,
                     http::response<http::string_body>& response) {
    const bool is_head = request.method() == http::verb::head;
    const std::string_view target(request.target().data(), request.target().size());
    HttpResponse result = is_head || request.method() == http::verb::get
                              ? handler_(target.substr(0, target.find('?')))
                              : HttpResponse{.status_code = 405, .body = "expected GET or HEAD\n"};
    response.result(result.status_code);
    response.keep_alive(false);
    response.set(http::field::allow, "GET, HEAD");
    response.set(http::field::cache_control, "no-store");
    response.set(http::field::content_type, result.content_type);
    response.set("X-Content-Type-Options", "nosniff");
    response.content_length(result.body.size());
    response.body() = is_head ? "" : std::move(result.body);
  }

  Handler handler_;
  // Oldest first. The loop's pending handlers own them.
  std::deque<std::weak_ptr<Exchange>> exchanges_;
  EventLoop loop_{"http"};
  std::vector<tcp::acceptor> acceptors_;
};

HttpServer::HttpServer(const HostAndPort& address, Handler handler)
    : implementation_(std::make_unique<Implementation>(address, std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace quorate
