// Decides which HTTP connections may stay open, so that clients with no token cannot lock the others out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <mutex>

namespace tallycast::service {

/// The most connections that have shown the token.
inline constexpr unsigned kMaxConnections = 1024;

/// A connection is anonymous until it shows the token. Anonymous ones may use whatever room the others leave, and a
/// little more. Past that, a new one ends the oldest of the address that has the most. Usable from any thread.
class Connections {
 public:
  void opened(int socket, std::uint32_t peer);
  /// Call it before the socket is closed.
  void closed(int socket);
  /// The connection has shown the token. False if there is no room, and it stays anonymous.
  [[nodiscard]] bool trust(int socket);

 private:
  struct Connection {
    int socket;
    std::uint32_t peer;
  };
  using List = std::list<Connection>;

  void evict();

  std::mutex mutex_;
  /// Oldest first.
  List anonymous_;
  List trusted_;
};

}  // namespace tallycast::service
