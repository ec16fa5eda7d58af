// The place where a test can stand between a node and its sockets.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/base/metrics.hpp"
#include "runtime/net/udp.hpp"

namespace tallycast {

/// Any of the node's threads may call it. The library has none of its own.
class Interposer {
 public:
  Interposer() = default;
  Interposer(const Interposer&) = delete;
  Interposer& operator=(const Interposer&) = delete;
  Interposer(Interposer&&) = delete;
  Interposer& operator=(Interposer&&) = delete;
  virtual ~Interposer() = default;

  /// If so, give deliveries to take() and not to the machine.
  [[nodiscard]] virtual bool impairs_receiving() const = 0;
  /// No datagram is due sooner than this after it has reached its socket.
  [[nodiscard]] virtual Duration least_delay() const = 0;
  /// `delivery.from` must be set. The reader of each socket has a number below kQueues. A train that is whole, due and
  /// next in turn is not copied: it is returned, as having waited since it was due.
  virtual std::optional<Delivery> take(const Delivery& delivery, Time now, std::size_t reader) = 0;
  /// Passes on the reader's deliveries that are due, as having waited since they were, and returns when more will be.
  virtual Time release(Time now, absl::FunctionRef<void(const Delivery&)> deliver, std::size_t reader) = 0;

  /// If so, give trains to send() and not to the kernel. SendBatch does that.
  [[nodiscard]] virtual bool impairs_sending() const = 0;
  virtual void send(NodeId to, Bytes train, std::size_t segment) = 0;

  /// Sets the counts of what it has lost.
  virtual void report(Metrics& metrics) const = 0;
};

}  // namespace tallycast
