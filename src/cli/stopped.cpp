#include "cli/stopped.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "detector/config/own_addresses.hpp"
#include "detector/http/http_client.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/net/port_probe.hpp"

namespace tallycast::cli {
namespace {

using detector::NodeName;

/// As PortProbe::outcome. A datagram that reaches a process as it exits gets no answer.
int probe(const std::string& address, int type) {
  constexpr int kProbes = 3;
  int error = ETIMEDOUT;
  for (int sent = 0; sent < kProbes && error == ETIMEDOUT; ++sent) {
    error = PortProbe(HostPort::parse(address).socket_address(), type).outcome(std::chrono::seconds(1));
  }
  return error;
}

/// Whatever has a witness's port open may yet save something, so no assumption excuses that.
void require_closed(NodeName node, const std::string& address, int type, bool assumes_stopped) {
  const int error = probe(address, type);
  const bool is_excusable = error != 0 || node.role != Role::kWitness;
  if (error != ECONNREFUSED && !(assumes_stopped && is_excusable)) {
    throw Error(fmt::format(
        "{} may still run: {} port {} {}. Stop it first{}", node.to_string(), type == SOCK_STREAM ? "TCP" : "UDP",
        address,
        error == 0 ? "is open" : fmt::format("is not known to be closed ({})", std::generic_category().message(error)),
        is_excusable ? ". If you are sure that every node is stopped, add --assume-stopped" : ""));
  }
}

}  // namespace

void refuse_answering_nodes(const detector::Settings& settings) {
  const std::vector<NodeName> names = detector::names_of(settings.cluster);
  // Any answer that is signed with the key shows a node of this cluster, even one that refuses the call.
  const auto answers = detector::Client(settings.cluster).ask_all(names, {.path = "/v1/status"});
  const auto has_come = [](const detector::HttpAnswer& answer) { return answer.status != 0; };
  if (const auto running = std::ranges::find_if(answers, has_come); running != answers.end()) {
    const NodeName name = names[running - answers.begin()];
    throw Error(fmt::format("{} of this cluster still runs, on {}; stop it first", name.to_string(),
                            name.in(settings.cluster).http));
  }
}

void require_closed_ports(const detector::Settings& settings, bool assumes_stopped) {
  const Cluster& cluster = settings.cluster;
  for (const NodeName node :
       assumes_stopped ? detector::names_of(cluster, Role::kWitness) : detector::names_of(cluster)) {
    const NodeSpec& spec = node.in(cluster);
    if (!spec.http.empty()) {
      require_closed(node, spec.http, SOCK_STREAM, assumes_stopped);
    }
    // A witness that another program embeds serves no HTTP.
    if (node.role == Role::kWitness && !settings.detects()) {
      require_closed(node, spec.address, SOCK_DGRAM, assumes_stopped);
    }
  }
}

std::optional<NodeName> first_listener(const Cluster& cluster, std::span<const NodeName> nodes) {
  // A silent host takes the whole second, and each probe takes a descriptor.
  constexpr std::size_t kProbesAtOnce = 256;
  while (!nodes.empty()) {
    std::vector<std::pair<NodeName, PortProbe>> probes;
    for (; !nodes.empty() && probes.size() < kProbesAtOnce; nodes = nodes.subspan(1)) {
      if (const std::string& http = nodes.front().in(cluster).http; !http.empty()) {
        probes.emplace_back(nodes.front(), PortProbe(HostPort::parse(http).socket_address(), SOCK_STREAM));
      }
    }
    for (const Time end = Clock::now() + std::chrono::seconds(1); const auto& [node, probe] : probes) {
      if (probe.outcome(std::chrono::ceil<std::chrono::milliseconds>(std::max(end - Clock::now(), Duration{}))) == 0) {
        return node;
      }
    }
  }
  return std::nullopt;
}

bool is_stopped_here(const NodeSpec& node) {
  const sockaddr_in address = HostPort::parse(node.address).socket_address();
  const Descriptor socket(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  return detector::OwnAddresses().contain(address) &&
         ::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace tallycast::cli
