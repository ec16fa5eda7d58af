// Whether a replica that the witnesses do not answer may still flag its routers.
#pragma once

#include <cstdint>
#include <optional>

#include "detector/config/revision.hpp"
#include "detector/inputs/exporter_gate.hpp"
#include "protocol/fast/signal/rumour.hpp"

namespace tallycast::detector {

/// A true owner that is cut off must flag, and one that has lost its router must not, or the router's rate doubles. The
/// two differ in whether a *rival* signals the router. A rival does harm only through the fast lane, so that lane's
/// rumour can tell of it. A replica loses a router unawares in three ways, and each has a number in the rumour:
///
/// - `revision` is the latest that any replica has.
/// - `stand_ins` keeps rising while a replica signals a router that is or may be declared elsewhere, as a standby does.
/// That
///   concerns only a replica that has not read the table since its start. The stand-in waits until that can have heard.
/// - `forcings` rises before and while a router is taken by force.
///
/// None says which router, so a true owner may be silenced too. It then reports that. This has no I/O and no clock.
class Rivals {
 public:
  explicit Rivals(std::uint16_t id) : id_(id) {}

  /// After each reading of the table that shows this replica forcing a router, or about to.
  void note_forcing() { will_force_ = true; }
  /// Marks the gates that may have a rival, and gives what to tell next. `heard` is empty while no switch answers.
  Rumour turn(const std::optional<Rumour>& heard, ExporterGates& gates, RevisionId own, Time now);

 private:
  void hear(const Rumour& heard, Time now);

  std::uint16_t id_;
  bool will_force_ = false;
  std::optional<Rumour> heard_;
  /// From then on, it may have missed a rumour.
  std::optional<Time> deaf_at_;
  Time turned_;
  Time stand_in_until_;
  Time forced_at_;
};

}  // namespace tallycast::detector
