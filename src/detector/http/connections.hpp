// Decides which HTTP connections may stay open, so that no client can lock the others out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <utility>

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
  using IsGood = std::function<bool(const std::string& token)>;

  Connections(unsigned limit, IsGood is_good) : limit_(limit), is_good_(std::move(is_good)) {}

  void opened(int socket, std::uint32_t peer);
  /// Call it before the socket is closed.
  void closed(int socket);
  /// The connection has shown a good token, or else a node's signature. Nodes have places of their own, and may use
  /// the clients' too. When those are full, revoked tokens lose theirs, and then the token that has the most loses one.
  /// False if there is no room, and it stays anonymous.
  [[nodiscard]] bool trust(int socket, const std::string& token);
  /// Takes the place back, from a connection whose token is no longer good.
  void distrust(int socket);

 private:
  struct Connection {
    int socket;
    std::uint32_t peer;
    /// The last that it showed.
    std::string token;
  };
  using List = std::list<Connection>;

  void evict();
  void make_room_for(const std::string& token);

  std::size_t limit_;
  IsGood is_good_;
  std::mutex mutex_;
  /// Oldest first.
  List anonymous_;
  /// The one that has been idle for longest comes first.
  List trusted_;
  List nodes_;
};

}  // namespace tallycast::detector
