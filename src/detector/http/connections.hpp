// Decides which HTTP connections may stay open, so that clients with no token cannot lock the others out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <mutex>

namespace tallycast::detector {

inline constexpr unsigned kMaxConnections = 1024;
/// Sockets for each connection that is allowed, because those that are ended take a moment to close.
inline constexpr unsigned kSocketsPerConnection = 3;

/// How many connections leave the node most of its threads, and the files that it needs itself.
unsigned connections_within(std::uint64_t files, std::uint64_t threads);

/// The most connections that have shown the token, by the limits of this process. The first call raises its limit on
/// files as far as it may.
unsigned connection_limit();

/// A connection is anonymous until it shows the token. Anonymous ones may use whatever room the others leave, and a
/// little more. Past that, a new one ends the oldest of the address that has the most. Usable from any thread.
class Connections {
 public:
  explicit Connections(unsigned limit) : limit_(limit) {}

  void opened(int socket, std::uint32_t peer);
  /// Call it before the socket is closed.
  void closed(int socket);
  /// The connection has shown the token, or a node's signature. Nodes have places of their own, and may use the
  /// clients' too. False if there is no room, and it stays anonymous.
  [[nodiscard]] bool trust(int socket, bool is_node);
  /// Takes the place back, from a connection whose token is no longer good.
  void distrust(int socket);

 private:
  struct Connection {
    int socket;
    std::uint32_t peer;
  };
  using List = std::list<Connection>;

  void evict();

  std::size_t limit_;
  std::mutex mutex_;
  /// Oldest first.
  List anonymous_;
  List trusted_;
  List nodes_;
};

}  // namespace tallycast::detector
