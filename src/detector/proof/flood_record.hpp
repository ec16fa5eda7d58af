// What is remembered of a flood, from its start to its end, in bounded memory. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/proof/findings.hpp"

namespace tallycast::act {

/// A sample of a flood's packets, in which each part of the flood has the weight of its traffic. Packets wait until the
/// flood is known to have lasted to their time, so that the ordinary traffic around it stays out.
class Trace {
 public:
  void hear(const ingest::Sample& packet) { waiting_.push_back(packet); }
  /// Replaces what it has with these, which are in order of time and not empty.
  void start_with(std::span<const ingest::Sample> packets);
  void forget_before(Time time);
  /// The flood has lasted until then.
  void extend_to(Time time);
  /// Drops the waiting packets from before `oldest`, and thins the rest.
  void make_room(std::size_t room, Time oldest, const detect::Rate& limit);

  /// In order of time.
  [[nodiscard]] std::span<const ingest::Sample> packets() const { return packets_; }
  /// In order of time, after an extend_to().
  [[nodiscard]] std::span<const ingest::Sample> waiting() const { return waiting_; }

 private:
  std::vector<ingest::Sample> packets_;
  std::vector<ingest::Sample> waiting_;
};

/// The flood on one address that has been proved to be over the limit. All figures are of that address's own traffic.
struct VictimRecord {
  Time began;
  Time last_over;
  /// It has been calm for the rule's hold time.
  bool is_over = false;
  /// When it was proved, and at its highest. Both are estimates.
  detect::Rate rate;
  detect::Rate peak;
  detect::IngressLoads ingresses;
  Trace trace;
  /// Of the trace, and the time of the look that last renewed them.
  std::shared_ptr<const Findings> findings;
  Time described;

  /// `alert` with this victim's figures.
  [[nodiscard]] detect::Alert applied_to(detect::Alert alert) const;
};

}  // namespace tallycast::act
