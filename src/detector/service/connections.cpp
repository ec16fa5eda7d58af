#include "detector/service/connections.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <unordered_map>

namespace tallycast::service {
namespace {

/// Kept for probes, scrapes and first calls, however many connections have the token.
constexpr std::size_t kLeastAnonymous = 128;

}  // namespace

void Connections::opened(int socket, std::uint32_t peer) {
  const std::scoped_lock lock(mutex_);
  anonymous_.push_back({socket, peer});
  while (anonymous_.size() > std::max(kLeastAnonymous, kMaxConnections - trusted_.size())) {
    evict();
  }
}

void Connections::evict() {
  std::unordered_map<std::uint32_t, std::size_t> counts;
  for (const Connection& connection : anonymous_) {
    ++counts[connection.peer];
  }
  const auto oldest = std::ranges::max_element(anonymous_, {}, [&](const auto& one) { return counts[one.peer]; });
  // Its thread wakes to the end of the stream, and closes it.
  ::shutdown(oldest->socket, SHUT_RDWR);
  anonymous_.erase(oldest);
}

void Connections::closed(int socket) {
  const std::scoped_lock lock(mutex_);
  for (List* const list : {&anonymous_, &trusted_}) {
    list->remove_if([&](const Connection& connection) { return connection.socket == socket; });
  }
}

bool Connections::trust(int socket) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::find(trusted_, socket, &Connection::socket) != trusted_.end()) {
    return true;
  }
  const auto found = std::ranges::find(anonymous_, socket, &Connection::socket);
  if (found == anonymous_.end() || trusted_.size() >= kMaxConnections) {
    return false;
  }
  trusted_.splice(trusted_.end(), anonymous_, found);
  return true;
}

}  // namespace tallycast::service
