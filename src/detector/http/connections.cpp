#include "detector/http/connections.hpp"

#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <vector>

#include "runtime/os/process_limits.hpp"

namespace tallycast::detector {
namespace {

/// This part of the limit is kept for probes, scrapes and first calls, however many connections have the token.
constexpr std::size_t kAnonymousPart = 8;
/// So is this part for the calls of other nodes.
constexpr std::size_t kNodesPart = 2;
constexpr std::uint64_t kLeastConnections = 16;
/// For the node's disk, inputs and calls to other nodes.
constexpr std::uint64_t kOwnFiles = 1024;
/// Each connection has a thread, and the limits on threads are often shared by all nodes of a host.
constexpr std::uint64_t kThreadsPerConnection = 6;

std::uint64_t raise_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur =
      std::clamp<rlim_t>(kOwnFiles + (rlim_t{kSocketsPerConnection} * kMaxConnections), limit.rlim_cur, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

/// The lowest of the user's limit and those of the control groups around this process.
std::uint64_t thread_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NPROC, &limit);
  return std::min<std::uint64_t>(limit.rlim_cur, group_limit("pids.max"));
}

}  // namespace

unsigned connections_within(std::uint64_t files, std::uint64_t threads) {
  const std::uint64_t by_files = (files - std::min(files / 2, kOwnFiles)) / kSocketsPerConnection;
  return static_cast<unsigned>(std::clamp<std::uint64_t>(std::min(by_files, threads / kThreadsPerConnection),
                                                         kLeastConnections, kMaxConnections));
}

unsigned connection_limit() {
  static const unsigned limit = connections_within(raise_file_limit(), thread_limit());
  return limit;
}

void Connections::opened(int socket, std::uint32_t peer) {
  const std::scoped_lock lock(mutex_);
  anonymous_.push_back({socket, peer});
  while (anonymous_.size() > std::max(limit_ / kAnonymousPart, limit_ - trusted_.size())) {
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
  for (List* const list : {&anonymous_, &trusted_, &nodes_}) {
    list->remove_if([&](const Connection& connection) { return connection.socket == socket; });
  }
}

bool Connections::trust(int socket, const std::string& token) {
  const std::scoped_lock lock(mutex_);
  for (List* const list : {&trusted_, &nodes_}) {
    if (const auto found = std::ranges::find(*list, socket, &Connection::socket); found != list->end()) {
      found->token = token;
      list->splice(list->end(), *list, found);
      return true;
    }
  }
  const auto found = std::ranges::find(anonymous_, socket, &Connection::socket);
  List& places = token.empty() && nodes_.size() < limit_ / kNodesPart ? nodes_ : trusted_;
  if (found != anonymous_.end() && places.size() >= limit_) {
    make_room_for(token);
  }
  if (found == anonymous_.end() || places.size() >= limit_) {
    return false;
  }
  found->token = token;
  places.splice(places.end(), anonymous_, found);
  return true;
}

void Connections::make_room_for(const std::string& token) {
  std::map<std::string_view, std::vector<List::iterator>> held;
  for (auto connection = trusted_.begin(); connection != trusted_.end(); ++connection) {
    held[connection->token].push_back(connection);
  }
  const auto take_back = [this](List::iterator one) { anonymous_.splice(anonymous_.begin(), trusted_, one); };
  for (const auto& [shown, places] : held) {
    if (!shown.empty() && !is_good_(places.front()->token)) {
      std::ranges::for_each(places, take_back);
    }
  }
  const auto& most = std::ranges::max_element(held, {}, [](const auto& one) { return one.second.size(); })->second;
  if (trusted_.size() >= limit_ && most.size() > held[token].size() + 1) {
    take_back(most.front());
  }
}

void Connections::distrust(int socket) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = std::ranges::find(trusted_, socket, &Connection::socket); found != trusted_.end()) {
    anonymous_.splice(anonymous_.begin(), trusted_, found);
  }
}

}  // namespace tallycast::detector
