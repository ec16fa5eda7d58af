// What the fast lane knows of a RateMeter.
#pragma once

#include "protocol/fast/signal/signal.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

class TargetMeter;

/// How a signal reached this node.
struct SignalArrival {
  std::uint16_t publisher = 0;
  /// Signals come faster than this node gets through them.
  bool backlogged = false;
  Time now;
  CommonTime common;
  /// How long it lay in this node's socket.
  Duration waited{};
};

class SignalSink {
 public:
  /// Calls the job once for each of a divided meter's sectors, on any threads, and returns when all are done.
  using Crew = std::function<void(const std::function<void(std::size_t)>& job)>;

  /// Call once, before the others. It takes the memory. The cluster must outlive the sink's last use.
  /// Throws Error if the cluster lacks the meter's variable.
  virtual void join(const Cluster& cluster) = 0;
  /// The caller may wrap `on_report`.
  [[nodiscard]] virtual RateMeterOptions& options() = 0;
  /// For its heavy turns. The reports are the same without.
  virtual void set_crew(Crew crew) = 0;
  virtual void receive(const Signal& signal, const SignalArrival& arrival) = 0;
  /// Call after each batch of signals, and by the time that it returns.
  virtual Time poll(Time now) = 0;
  /// The part of it that measures targets.
  [[nodiscard]] virtual TargetMeter& targets() = 0;
  /// These two are for that part, about its own meter: the limits by blocks of keys, and whether anything but cells is
  /// kept of a key.
  virtual void set_table(std::shared_ptr<const rates::Table> table) = 0;
  [[nodiscard]] virtual bool remembers(Key key) const = 0;
  virtual ~SignalSink() = default;
};

}  // namespace tallycast
