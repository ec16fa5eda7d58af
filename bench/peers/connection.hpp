// A client of one publish-and-subscribe channel, on Valkey, Redis or NATS.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/wire/bytes.hpp"
#include "runtime/descriptor.hpp"
#include "tallycast/types.hpp"

namespace tallycast::peers {

enum class Broker : std::uint8_t { kValkey, kNats };

/// Both protocols frame a message as a fixed prefix, a decimal length, CRLF, the payload and CRLF.
struct Dialect;

/// The brokers' client libraries allocate for each message, which at millions a second would be held against the
/// broker. This one hands out messages from its read buffer. Every failure throws Error.
class Connection {
 public:
  /// Connects to 127.0.0.1, waiting for the server to start.
  Connection(Broker broker, std::uint16_t port);

  /// A Valkey connection that has subscribed cannot publish.
  void subscribe();
  /// Asks for no reply.
  void publish(Bytes payload);

  /// Returns when there is input, or at the deadline.
  void wait(Time deadline) const;
  /// Reads once, without waiting. Call it only after next() has returned nothing.
  void receive();
  /// The next whole message that has been read. Valid until receive().
  std::optional<Bytes> next();
  /// Whether the last read left more behind.
  [[nodiscard]] bool behind() const { return behind_; }

 private:
  void send(std::string_view text) const;
  bool skip_line();

  const Dialect* dialect_;
  Descriptor socket_;
  std::string outgoing_;
  std::string incoming_;
  std::string_view unread_;
  bool behind_ = false;
};

}  // namespace tallycast::peers
