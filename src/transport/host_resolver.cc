#include "transport/host_resolver.h"

#include <thread>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace quorate {
namespace {

// A name that resolved earlier waits only this long for a newer result.
constexpr Duration max_refresh_duration = std::chrono::milliseconds(100);

absl::StatusOr<HostResolver::Addresses> resolve_host(const std::string& host) {
  boost::asio::io_context io_context;
  boost::system::error_code error;
  HostResolver::Addresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(io_context).resolve(host, "0", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (error) {
    return absl::UnavailableError(error.message());
  }
  return addresses;
}

bool is_finished(const HostResolver::Lookup& lookup) {
  return lookup.wait_for(Duration(0)) == std::future_status::ready;
}

}  // namespace

HostResolver::Lookup HostResolver::start_lookup(const std::string& host) {
  auto& [lookup, last_addresses] = hosts_[host];
  if (lookup.valid()) {
    if (!is_finished(lookup)) {
      return lookup;
    }
    last_addresses = lookup.get().value_or(last_addresses);
  }
  std::promise<absl::StatusOr<Addresses>> promise;
  lookup = promise.get_future();
  // Detached, because nothing can interrupt getaddrinfo().
  std::thread([host, promise = std::move(promise)]() mutable {
    try {
      promise.set_value(resolve_host(host));
    } catch (const boost::system::system_error& error) {
      promise.set_value(absl::UnavailableError(error.what()));
    }
  }).detach();
  return lookup;
}

std::optional<absl::StatusOr<HostResolver::Addresses>> HostResolver::poll_lookup(
    const std::string& host, const Lookup& lookup, Duration wait_duration) {
  const Addresses& last_addresses = hosts_[host].last_addresses;
  if (is_finished(lookup)) {
    return lookup.get().ok() || last_addresses.empty() ? lookup.get() : last_addresses;
  }
  if (!last_addresses.empty() && wait_duration >= max_refresh_duration) {
    return last_addresses;
  }
  return std::nullopt;
}

}  // namespace quorate
