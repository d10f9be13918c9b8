#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/file_descriptor.h"

namespace quorate::emulator {

// One network namespace per site, each with a single address. The host reaches that address through
// a veth pair. Packets to other sites leave through a TUN device, which the forwarder reads.
//
// The namespaces have no names, so the kernel removes them, and the veth pairs, with the last
// process that uses them. Each instance takes a free /24 of 198.18.0.0/15, the benchmarking range.
class SiteNetwork {
 public:
  // Requires root and iproute2. Throws std::runtime_error.
  explicit SiteNetwork(std::size_t site_count);
  SiteNetwork(const SiteNetwork&) = delete;
  SiteNetwork& operator=(const SiteNetwork&) = delete;
  ~SiteNetwork();

  [[nodiscard]] std::size_t get_site_count() const { return sites_.size(); }
  [[nodiscard]] std::string get_address(std::size_t site_index) const;
  // A file that other processes can pass to setns() while this process runs.
  [[nodiscard]] std::string get_namespace_path(std::size_t site_index) const;
  // Non-blocking. Each packet is preceded by an OffloadHeader.
  [[nodiscard]] int get_tunnel(std::size_t site_index) const;
  // `address` is an IPv4 address in host byte order.
  [[nodiscard]] std::optional<std::size_t> find_site(std::uint32_t address) const;

 private:
  struct Site {
    FileDescriptor network_namespace;
    FileDescriptor tunnel;
  };

  void reserve_subnet();
  void configure_site(std::size_t site_index);
  [[nodiscard]] std::string get_host_interface(std::size_t site_index) const;
  [[nodiscard]] std::string get_veth_command(std::size_t site_index) const;
  [[nodiscard]] std::string format_address(std::size_t host_number) const;

  std::vector<Site> sites_;
  std::uint32_t subnet_index_ = 0;
};

// Moves the calling thread into the network namespace at `path`. Throws std::runtime_error.
void enter_namespace(const std::string& path);

}  // namespace quorate::emulator
