#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <boost/asio/ip/address.hpp>

#include "common/time.h"

namespace quorate {

// Resolves host names without blocking. Each name has at most one look-up, on a thread of its own,
// so a name whose look-up hangs delays no other. Not thread-safe.
class HostResolver {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Lookup = std::shared_future<absl::StatusOr<Addresses>>;

  // Returns the running look-up of `host`, or starts one.
  [[nodiscard]] Lookup start_lookup(const std::string& host);
  // Returns nullopt while the caller should wait for `lookup`, which it has done for
  // `wait_duration`. A name that resolved earlier keeps its addresses if `lookup` is slow or fails.
  [[nodiscard]] std::optional<absl::StatusOr<Addresses>> poll_lookup(const std::string& host,
                                                                     const Lookup& lookup,
                                                                     Duration wait_duration);

 private:
  struct Host {
    Lookup lookup;
    Addresses last_addresses;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace quorate
