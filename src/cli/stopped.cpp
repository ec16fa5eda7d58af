#include "cli/stopped.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "detector/service/http_client.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/host_port.hpp"

namespace tallycast::cli {
namespace {

using service::NodeName;

constexpr int kProbeLimitMs = 3000;

/// Zero if a connection was accepted, and otherwise an errno. Only a closed port gives ECONNREFUSED.
int probe(const std::string& address, int type) {
  const sockaddr_in to = HostPort::parse(address).socket_address();
  const Descriptor socket(checked(::socket(AF_INET, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a socket"));
  if ((::connect(socket.fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0 && errno != EINPROGRESS) ||
      (type == SOCK_DGRAM && ::send(socket.fd(), "", 0, 0) != 0)) {
    return errno;
  }
  pollfd wait{.fd = socket.fd(), .events = static_cast<short>(type == SOCK_STREAM ? POLLOUT : 0)};
  int error = ETIMEDOUT;
  if (socklen_t size = sizeof error; ::poll(&wait, 1, kProbeLimitMs) == 1) {
    ::getsockopt(socket.fd(), SOL_SOCKET, SO_ERROR, &error, &size);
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
