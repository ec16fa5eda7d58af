#include "cli/clashes.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <map>

#include "detector/config/node_name.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::cli {
namespace {

class TakenPorts {
 public:
  /// A host is known only by its nodes' address, so one that has several passes for several.
  void take_port(const NodeSpec& node, std::string_view protocol, const std::string& address, const std::string& user) {
    const HostPort place = HostPort::split(address).value_or(HostPort{});
    if (in6_addr parsed{}; address.starts_with('[') &&
                           inet_pton(AF_INET6, place.host.substr(0, place.host.find('%')).c_str(), &parsed) != 1) {
      throw Error(fmt::format("{} has {}, which is no numeric address", user, address));
    }
    const std::string what = fmt::format("{} port {}", protocol, place.port);
    std::map<std::string, std::string>& users = ports_[{host_of(node), what}];
    for (const auto& [host, other] : users) {
      if (place.clashes_with({host, place.port})) {
        refuse(other, user, what, node);
      }
    }
    users[place.host] = user;
  }

  void take_folder(const NodeSpec& node, const std::string& user) {
    const std::string what = fmt::format("the folder {}", (node.data_dir / "").lexically_normal().string());
    if (const auto [other, is_new] = folders_.try_emplace({host_of(node), what}, user); !is_new) {
      refuse(other->second, user, what, node);
    }
  }

 private:
  /// A host, and something on it.
  using Place = std::pair<std::string, std::string>;

  static std::string host_of(const NodeSpec& node) { return HostPort::parse(node.address).host; }
  [[noreturn]] static void refuse(const std::string& first, const std::string& second, const std::string& what,
                                  const NodeSpec& node) {
    throw Error(fmt::format("{} and {} both have {} on {}; give each its own", first, second, what, host_of(node)));
  }

  /// The users of each, by the address that they listen on.
  std::map<Place, std::map<std::string, std::string>> ports_;
  std::map<Place, std::string> folders_;
};

}  // namespace

void refuse_clashes(const detector::Settings& settings) {
  TakenPorts places;
  for (const detector::NodeName name : detector::names_of(settings.cluster)) {
    const NodeSpec& node = name.in(settings.cluster);
    places.take_port(node, "UDP", node.address, name.to_string());
    if (!node.http.empty()) {
      places.take_port(node, "TCP", node.http, name.to_string());
    }
    if (!node.data_dir.empty()) {
      places.take_folder(node, name.to_string());
    } else if (name.role == Role::kWitness && settings.detects()) {
      throw Error(fmt::format("{} needs a data_dir", name.to_string()));
    }
  }
  for (const detector::InputSpec& input : settings.inputs) {
    if (!input.outdated.empty()) {
      throw Error(input.outdated);
    }
    for (const std::uint32_t id : input.replicas) {
      if (const NodeSpec& replica = settings.cluster.replicas[id]; input.listener && !replica.retired) {
        places.take_port(replica, "UDP", input.listener->listen, fmt::format("an input of replica {}", id));
      }
    }
  }
}

}  // namespace tallycast::cli
