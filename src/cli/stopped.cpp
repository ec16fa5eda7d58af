#include "cli/stopped.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "detector/http/http_client.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/net/port_probe.hpp"

namespace tallycast::cli {
namespace {

using service::NodeName;

/// As PortProbe::outcome. A datagram that reaches a process as it exits gets no answer.
int probe(const std::string& address, int type) {
  constexpr int kProbes = 3;
  int error = ETIMEDOUT;
  for (int sent = 0; sent < kProbes && error == ETIMEDOUT; ++sent) {
    error = PortProbe(HostPort::parse(address).socket_address(), type).outcome(std::chrono::seconds(1));
  }
  return error;
}

void require_closed(NodeName node, const std::string& address, int type) {
  if (const int error = probe(address, type); error != ECONNREFUSED) {
    throw Error(fmt::format(
        "{} may still run: {} port {} {}. Stop it first. If you are sure that every node is stopped, add "
        "--assume-stopped",
        node.to_string(), type == SOCK_STREAM ? "TCP" : "UDP", address,
        error == 0 ? "is open"
                   : fmt::format("is not known to be closed ({})", std::generic_category().message(error))));
  }
}

}  // namespace

void refuse_answering_nodes(const service::Settings& settings) {
  const std::vector<NodeName> names = service::names_of(settings.cluster);
  const auto answers = service::operator_client(settings).ask_all(names, {.path = "/v1/status"});
  if (const auto running = std::ranges::find_if(answers, &service::Answer::ok); running != answers.end()) {
    const NodeName name = names[running - answers.begin()];
    throw Error(fmt::format("{} of this cluster still runs, on {}; stop it first", name.to_string(),
                            name.in(settings.cluster).http));
  }
}

void require_closed_ports(const service::Settings& settings) {
  for (const NodeName node : service::names_of(settings.cluster)) {
    const NodeSpec& spec = node.in(settings.cluster);
    if (!spec.http.empty()) {
      require_closed(node, spec.http, SOCK_STREAM);
    }
    // A witness that another program embeds serves no HTTP.
    if (node.role == Role::kWitness && !settings.detects()) {
      require_closed(node, spec.address, SOCK_DGRAM);
    }
  }
}

}  // namespace tallycast::cli
