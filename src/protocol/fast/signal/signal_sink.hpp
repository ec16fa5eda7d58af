// What the fast lane knows of a RateMeter.
#pragma once

#include "protocol/fast/signal/signal.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

class TargetMeter;
namespace rates {
class Naming;
}

/// How a signal reached this node.
struct SignalArrival {
  std::uint16_t publisher = 0;
  /// Signals come faster than this node gets through them.
  bool backlogged = false;
  Time now;
  CommonTime common;
  /// How long it lay in this node's socket.
  Duration waited{};
  /// Its sender's home, by the cluster file, whichever way it came.
  std::uint8_t region = 0;
};

class SignalSink {
 public:
  /// Calls the job once for each of a divided meter's sectors, on any threads, and returns when all are done.
  using Crew = std::function<void(const std::function<void(std::size_t)>& job)>;

  /// Call before join(). `send_sums` takes a body for all other aggregators, and is for poll() to call. It is empty
  /// except at an aggregator of a cluster with regions.
  virtual void set_place(std::uint8_t region, std::uint16_t aggregator, std::function<void(Bytes body)> send_sums) = 0;
  /// If so, and it has `send_sums`, it is given only the signals that come through its own region's switches.
  [[nodiscard]] virtual bool shares_sums() const = 0;
  /// The arrival's publisher is the aggregator that sent it. A body may be repeated, reordered or a recording.
  virtual void receive_sums(Bytes body, const SignalArrival& arrival) = 0;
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
  /// These three are for that part, about its own meter: what other meters call its keys, the limits by blocks of keys,
  /// and whether anything but cells is kept of a key. The first is called before join(), and must outlive the sink.
  virtual void set_naming(rates::Naming& naming) = 0;
  virtual void set_table(std::shared_ptr<const rates::Table> table) = 0;
  [[nodiscard]] virtual bool remembers(Key key) const = 0;
  virtual ~SignalSink() = default;
};

}  // namespace tallycast
