#include "emulator/site_network.h"

#include <array>
#include <future>

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "emulator/system_call.h"

namespace quorate::emulator {
namespace {

constexpr std::uint32_t first_subnet_address = (198U << 24U) | (18U << 16U);
constexpr std::uint32_t subnet_count = 512;
// Each site has a /30: the host's end of the veth pair is address 1, and the site is address 2.
constexpr std::size_t addresses_per_site = 4;
// TUN_F_USO4 | TUN_F_USO6, which Linux has since 6.2.
constexpr unsigned udp_offload_flags = 0x60;

// Namespaces belong to threads, so a temporary thread can change its own freely.
auto run_on_new_thread(auto function) {
  return std::async(std::launch::async, function).get();
}

FileDescriptor open_file(const std::string& path, int flags) {
  return FileDescriptor(require_success(::open(path.c_str(), flags | O_CLOEXEC), "open " + path));
}

// Runs `ip` commands, one per line. Returns their output if one fails.
std::optional<std::string> try_ip_commands(const std::string& commands) {
  const FileDescriptor input(require_success(::memfd_create("input", MFD_CLOEXEC), "run ip"));
  const FileDescriptor output(require_success(::memfd_create("output", MFD_CLOEXEC), "run ip"));
  require_success(::pwrite(input.get(), commands.data(), commands.size(), 0), "run ip");
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  std::array<const char*, 4> arguments{"ip", "-batch", "-", nullptr};
  pid_t process_id = 0;
  const int error = ::posix_spawnp(&process_id, "ip", &actions, nullptr,
                                   const_cast<char**>(arguments.data()), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return "cannot run ip, from the package iproute2: " + std::generic_category().message(error);
  }
  int status = 0;
  require_success(::waitpid(process_id, &status, 0), "wait for ip");
  if (status == 0) {
    return std::nullopt;
  }
  std::string message(1024, '\0');
  message.resize(
      require_success(::pread(output.get(), message.data(), message.size(), 0), "run ip"));
  return fmt::format("ip failed: {}in:\n{}", message, commands);
}

void run_ip_commands(const std::string& commands) {
  if (const std::optional<std::string> error = try_ip_commands(commands)) {
    throw std::runtime_error(*error);
  }
}

FileDescriptor create_tunnel() {
  FileDescriptor tunnel = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  std::string_view("wan").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  require_success(::ioctl(tunnel.get(), TUNSETIFF, &request), "create a TUN device");
  // With offloads, up to 64 KiB of packets cross the device in one system call.
  const unsigned tcp_offload_flags = TUN_F_CSUM | TUN_F_TSO4;
  if (::ioctl(tunnel.get(), TUNSETOFFLOAD, tcp_offload_flags | udp_offload_flags) != 0) {
    require_success(::ioctl(tunnel.get(), TUNSETOFFLOAD, tcp_offload_flags), "enable TUN offloads");
  }
  return tunnel;
}

}  // namespace

void enter_namespace(const std::string& path) {
  require_success(::setns(open_file(path, O_RDONLY).get(), CLONE_NEWNET),
                  "enter the network namespace " + path);
}

SiteNetwork::SiteNetwork(std::size_t site_count) {
  while (sites_.size() < site_count) {
    sites_.push_back(run_on_new_thread([] {
      require_success(::unshare(CLONE_NEWNET), "create a network namespace, which requires root");
      return Site{open_file("/proc/thread-self/ns/net", O_RDONLY), create_tunnel()};
    }));
  }
  reserve_subnet();
  for (std::size_t site_index = 0; site_index < site_count; ++site_index) {
    configure_site(site_index);
  }
}

SiteNetwork::~SiteNetwork() {
  // Processes may outlive the emulator in a namespace. The first interface reserves the subnet, so
  // it goes last.
  std::string commands;
  for (std::size_t site_index = sites_.size(); site_index-- > 0;) {
    commands += fmt::format("link delete {}\n", get_host_interface(site_index));
  }
  if (const std::optional<std::string> error = try_ip_commands(commands)) {
    fmt::print(stderr, "{}\n", *error);
  }
}

// Interface names are unique, so creating the first site's reserves the subnet atomically.
void SiteNetwork::reserve_subnet() {
  const auto is_name_used = [this](std::size_t site_index) {
    return ::if_nametoindex(get_host_interface(site_index).c_str()) != 0;
  };
  for (std::uint32_t attempt = 0; attempt < subnet_count; ++attempt) {
    subnet_index_ = (::getpid() + attempt) % subnet_count;
    bool is_free = true;
    for (std::size_t site_index = 0; site_index < sites_.size(); ++site_index) {
      is_free = is_free && !is_name_used(site_index);
    }
    if (!is_free) {
      continue;
    }
    const std::optional<std::string> error = try_ip_commands(get_veth_command(0));
    if (!error) {
      return;
    }
    if (!is_name_used(0)) {
      throw std::runtime_error(*error);
    }
  }
  throw std::runtime_error(fmt::format("all {} emulator subnets are in use", subnet_count));
}

void SiteNetwork::configure_site(std::size_t site_index) {
  run_ip_commands(fmt::format("{0}address add {1}/30 dev {2}\nlink set {2} up\n",
                              site_index == 0 ? "" : get_veth_command(site_index),
                              format_address(site_index * addresses_per_site + 1),
                              get_host_interface(site_index)));
  run_on_new_thread([&] {
    enter_namespace(get_namespace_path(site_index));
    run_ip_commands(
        fmt::format("link set lo up\n"
                    "address add {0}/30 dev clients\n"
                    "link set clients up\n"
                    "link set wan mtu 1500 txqueuelen 16384 up\n"
                    "route add {1}/24 dev wan src {0}\n",
                    get_address(site_index), format_address(0)));
  });
}

std::string SiteNetwork::get_address(std::size_t site_index) const {
  return format_address(site_index * addresses_per_site + 2);
}

std::string SiteNetwork::get_namespace_path(std::size_t site_index) const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), sites_[site_index].network_namespace.get());
}

int SiteNetwork::get_tunnel(std::size_t site_index) const {
  return sites_[site_index].tunnel.get();
}

std::optional<std::size_t> SiteNetwork::find_site(std::uint32_t address) const {
  const std::uint32_t host_number = address - (first_subnet_address + (subnet_index_ << 8U));
  if (host_number % addresses_per_site != 2 || host_number / addresses_per_site >= sites_.size()) {
    return std::nullopt;
  }
  return host_number / addresses_per_site;
}

std::string SiteNetwork::get_host_interface(std::size_t site_index) const {
  return fmt::format("quorate{}s{}", subnet_index_, site_index);
}

std::string SiteNetwork::get_veth_command(std::size_t site_index) const {
  return fmt::format("link add {} type veth peer name clients netns {}\n",
                     get_host_interface(site_index), get_namespace_path(site_index));
}

std::string SiteNetwork::format_address(std::size_t host_number) const {
  return fmt::format("198.{}.{}.{}", 18 + subnet_index_ / 256, subnet_index_ % 256, host_number);
}

}  // namespace quorate::emulator
