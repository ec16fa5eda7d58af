// An authenticated TCP connection between two hosts of one run.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/os/descriptor.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::bench {

struct HostAddress {
  static constexpr std::uint16_t kDefaultPort = 17'400;

  /// Takes `ADDRESS` or `ADDRESS:PORT`, where ADDRESS is IPv4 or a name that has such an address. Throws Error.
  explicit HostAddress(const std::string& text);

  /// The address with the port that lies `offset` above this one's.
  [[nodiscard]] std::string text(std::size_t offset = 0) const;

  sockaddr_in socket{};
};

/// HMAC-SHA-256.
ClusterKey authenticate(std::string_view key, std::string_view message);
std::string_view as_text(const ClusterKey& key);

/// Every message carries a code over its length, its place in the stream and both sides' fresh random numbers, so it
/// cannot be forged, replayed or reflected. Nothing is encrypted. Every failure throws Error.
class Link {
 public:
  /// Tries again until `deadline` while nothing listens there.
  static Link connect(const HostAddress& address, std::string_view secret, Time deadline);

  void send(std::string_view message);
  std::string receive(Time deadline);

 private:
  friend class Listener;
  Link(Descriptor socket, bool accepted, std::string_view secret, Time deadline);

  ClusterKey code(bool from_acceptor, std::uint64_t& count, std::string_view data) const;
  void write(std::string_view data);
  std::string read(std::size_t size, Time deadline);
  void check_code(std::string_view data, Time deadline);

  Descriptor socket_;
  bool accepted_;
  ClusterKey key_{};
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
};

class Listener {
 public:
  explicit Listener(const HostAddress& address);

  /// The next connection that proves that it knows the secret. Others are dropped. Empty at the deadline.
  std::optional<Link> accept(std::string_view secret, Time deadline);

 private:
  Descriptor socket_;
};

}  // namespace tallycast::bench
