// Whether the ways from the switches to the witnesses are about to overflow, which digests tell the publishers.
#pragma once

#include <array>

#include "protocol/machine/brink.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

class Crowding {
 public:
  /// The context must outlive it.
  explicit Crowding(const Context& context) : context_(&context) {}

  /// Shows it every admitted frame, after the link has seen it.
  void on_frame(NodeId from, const Frame& frame, Time now);
  void on_report(std::size_t witness, bool is_crowded, Time now) { reports_.at(witness) = {now, is_crowded}; }

  /// On the way to this witness.
  [[nodiscard]] bool is_here(Time now) const;
  /// Saving needs two witnesses, so one that is crowded holds nobody up unless another is missing.
  [[nodiscard]] bool hinders_saving(Time now) const;

 private:
  /// On a lossy link there is one in every period, and a wait for a core seldom outlasts so many.
  static constexpr int kLosses = 16;

  /// From one run of one switch.
  struct Way {
    Epoch epoch{};
    Brink brink{kLosses};
  };
  struct Report {
    Time at = kLongAgo;
    bool is_crowded = false;
  };

  const Context* context_;
  std::array<Way, kMaxSwitches> ways_;
  /// The gaps that the link had found in the stamps by the last frame.
  std::uint64_t gaps_ = 0;
  std::array<Report, kWitnesses> reports_;
};

}  // namespace tallycast
