#include "detector/http/call_source.hpp"

#include <atomic>

#include "detector/config/node_name.hpp"
#include "detector/config/own_addresses.hpp"
#include "detector/http/certificates.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::detector {
namespace {

/// INADDR_ANY in a command, and in a node that does not serve yet.
std::atomic<in_addr_t>& own_node() {
  static std::atomic<in_addr_t> address = INADDR_ANY;
  return address;
}

/// HTTP may have a network of its own, on which the other nodes' HTTP is too.
sockaddr_in address_of(const NodeSpec& node) {
  const std::string& text = !node.http.empty() && uses_tls(node.http) ? node.http : node.address;
  return HostPort::split(text).value_or(HostPort{}).socket_address();
}

bool is_loopback(in_addr address) { return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

in_addr any_node_here(const Cluster& cluster) {
  const OwnAddresses own;
  for (const NodeName name : names_of(cluster)) {
    const sockaddr_in address = address_of(name.in(cluster));
    if (own.contain(address) && !is_loopback(address.sin_addr)) {
      return address.sin_addr;
    }
  }
  return {};
}

}  // namespace

void call_as(const NodeSpec& node) { own_node() = address_of(node).sin_addr.s_addr; }

in_addr source_of_call(const Cluster& cluster, std::string_view server) {
  const in_addr node{own_node()};
  const bool stays_here = !uses_tls(server);
  if (node.s_addr == INADDR_ANY) {
    return stays_here ? in_addr{} : any_node_here(cluster);
  }
  return is_loopback(node) == stays_here ? node : in_addr{};
}

}  // namespace tallycast::detector
