#include "transport/admin.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <fmt/format.h>

#include "transport/tls_connection.h"

namespace quorate {
namespace {

namespace asio = boost::asio;

constexpr const char* running_node_payload_name = "quorate/running-node";

class TlsAdminClient final : public AdminClient {
 public:
  TlsAdminClient(const TlsCredentials& credentials, std::string_view node_name,
                 std::string_view address)
      : node_name_(node_name),
        address_(address),
        connection_(
            std::make_shared<TlsConnection>(asio::ip::tcp::socket(io_context_), credentials)) {
    connection_->accept_replica_as_server();
  }

  absl::Status open_connection(Duration timeout) {
    absl::Status status =
        run_operation(connection_->connect(node_name_, address_, Hello{}, &resolver_), timeout)
            .status();
    if (connection_->get_claimed_name() == node_name_) {
      status.SetPayload(running_node_payload_name, {});
    }
    return status;
  }

  absl::StatusOr<std::string> call(std::string_view request, Duration timeout) override {
    if (request.size() > max_admin_message_byte_count) {
      return absl::ResourceExhaustedError(fmt::format("request of {} bytes exceeds the limit of {}",
                                                      request.size(),
                                                      max_admin_message_byte_count));
    }
    const auto frame = run_operation(exchange_frames(request), timeout);
    return frame.ok() ? decode_result(*frame) : frame.status();
  }

 private:
  asio::awaitable<std::string> exchange_frames(std::string_view request) {
    co_await connection_->write_frame(request);
    co_return co_await connection_->read_frame(max_admin_message_byte_count + 1);
  }

  template <typename T>
  absl::StatusOr<T> run_operation(asio::awaitable<T> operation, Duration timeout) {
    connection_->set_timeout(timeout);
    auto future = asio::co_spawn(io_context_, std::move(operation), asio::use_future);
    io_context_.restart();
    while (future.wait_for(Duration::zero()) != std::future_status::ready) {
      io_context_.run_one();
    }
    connection_->cancel_timeout();
    try {
      return future.get();
    } catch (const ConnectionError& error) {
      connection_->close(error.get_status());
      return absl::Status(error.get_status().code(),
                          fmt::format("node \"{}\" at {}: {}", node_name_, address_, error.what()));
    }
  }

  std::string node_name_;
  std::string address_;
  HostResolver resolver_;
  asio::io_context io_context_;
  std::shared_ptr<TlsConnection> connection_;
};

}  // namespace

bool is_refusal_of_running_node(const absl::Status& status) {
  return status.GetPayload(running_node_payload_name).has_value();
}

absl::StatusOr<std::unique_ptr<AdminClient>> AdminClient::connect(const TlsCredentials& credentials,
                                                                  std::string_view node_name,
                                                                  std::string_view address,
                                                                  Duration timeout) {
  if (credentials.get_identity().role != CertificateRole::admin) {
    return absl::PermissionDeniedError(fmt::format(
        "administrative calls require the administrator's certificate, not that of node \"{}\"",
        credentials.get_identity().name));
  }
  auto client = std::make_unique<TlsAdminClient>(credentials, node_name, address);
  if (absl::Status status = client->open_connection(timeout); !status.ok()) {
    return status;
  }
  return client;
}

}  // namespace quorate
