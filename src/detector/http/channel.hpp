// A client's TCP connection to a node, with or without TLS, on which nothing waits past a deadline.
#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "runtime/config/host_port.hpp"
#include "runtime/os/descriptor.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

/// A connection is used again only for this long after a call.
inline constexpr std::chrono::seconds kLongestRest{3};

/// Accepts only the cluster's own certificates. It lasts as long as the process. Throws Error.
SSL_CTX* trust_in(const Cluster& cluster);
/// The same for those of the authorities in a PEM text.
SSL_CTX* trust_in_authorities(const std::string& text);

/// For one thread at a time.
class Channel {
 public:
  enum class Handshake : std::uint8_t { kDone, kFailed, kStranger };

  explicit Channel(Descriptor socket);
  /// Null if that fails. Otherwise a call has begun. The kernel chooses the source if it is INADDR_ANY.
  static std::unique_ptr<Channel> connect(const HostPort& server, Duration timeout, in_addr source = {});

  /// From now on it fails after a silence of `timeout`, or when it has taken twice that beyond what its bytes need on a
  /// very narrow link.
  void begin_call(Duration timeout);
  [[nodiscard]] Handshake secure(SSL_CTX* trust, const std::string& host);

  /// As recv.
  ssize_t read(std::span<char> to);
  /// Whether all of it has been sent.
  [[nodiscard]] bool write(std::span<const char> from);

  /// Keeps it for a few seconds, since a handshake costs a round trip and most of a short call's processor time.
  static void rest(const HostPort& server, std::unique_ptr<Channel> channel);
  /// One that has rested and that the server has not closed, or null.
  static std::unique_ptr<Channel> rested(const HostPort& server, const SSL_CTX* trust);

 private:
  [[nodiscard]] bool await(short event) const;
  ssize_t move(short event, const std::function<ssize_t()>& transfer);
  ssize_t receive(std::span<char> to);
  bool send(std::span<const char> from);
  /// Repeats a call of OpenSSL, and carries its bytes, until it has a result.
  int drive(const std::function<int()>& step);

  Descriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  Duration timeout_{};
  Time deadline_;
};

}  // namespace tallycast::detector
