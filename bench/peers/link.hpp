// A client of publish and subscribe, on Valkey, Redis or NATS.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire/bytes.hpp"
#include "runtime/os/descriptor.hpp"
#include "setup.hpp"

namespace tallycast::peers {

/// One connection on 127.0.0.1, with at most one subscription. It never blocks, and connects again by itself.
///
/// The brokers' client libraries allocate for each message, which would be held against the broker. This one hands out
/// messages from its read buffer.
class Link {
 public:
  /// `ports` are tried in turn. A Valkey link with a subject cannot publish.
  Link(Broker broker, std::vector<std::uint16_t> ports, std::string subject = {}, std::size_t read_bytes = 4096);

  /// Connects if need be. False if no server answers.
  bool connected();
  /// Counts the connections that were lost, along with whatever was on its way.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }

  /// False if the message was dropped, for lack of a server or of room. `reply` is for NATS.
  bool queue(std::string_view subject, Bytes payload, std::string_view reply = {});
  /// The same for a Valkey stream, which keeps only its latest entries in memory. The entry's id comes as a message.
  bool append(std::string_view stream, Bytes payload);
  /// Sends as much as the socket takes.
  void flush();
  [[nodiscard]] bool blocked() const { return !outgoing_.empty(); }

  /// Reads once, and hands over each whole message. Returns true if more may be waiting.
  bool read(const std::function<void(Bytes)>& take);
  /// Returns when one of them has input, or after `most`.
  static void wait(std::deque<Link>& links, Duration most);

 private:
  void connect(std::uint16_t port);
  void drop();
  bool has_room();
  /// Takes one message or line off the front of `rest`. False if none is whole.
  bool parse(std::string_view& rest, const std::function<void(Bytes)>& take);

  bool nats_;
  std::vector<std::uint16_t> ports_;
  std::size_t next_port_ = 0;
  std::string subject_;
  /// What every message begins with. Then comes a line that ends with the payload's length.
  std::string prefix_;
  std::optional<Descriptor> socket_;
  std::uint64_t losses_ = 0;
  bool gets_replies_ = false;
  Time retry_;
  std::string outgoing_;
  std::string incoming_;
  std::size_t unread_ = 0;
};

inline Bytes bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view text_of(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

}  // namespace tallycast::peers
