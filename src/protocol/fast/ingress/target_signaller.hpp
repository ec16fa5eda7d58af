// The half of a replica that tells the meters of its heavy targets.
#pragma once

#include <vector>

#include "protocol/base/handover.hpp"
#include "protocol/fast/ingress/signaller.hpp"
#include "protocol/fast/ingress/target_adder.hpp"
#include "protocol/fast/rates/target_table.hpp"

namespace tallycast {

/// Lends each of a tick's targets a key, for that tick alone, and gives those to a Signaller of its own.
class TargetSignaller {
 public:
  /// It only keeps the context's address, so any thread may make it.
  TargetSignaller(Context& context, std::uint32_t run, Time now);

  /// For any thread. With no limits, nothing is sent. Throws Error as TargetTable does.
  void set_limits(std::span<const TargetLimit> limits);
  [[nodiscard]] TargetAdder& adder() { return adder_; }
  /// For the context's thread.
  void end_tick(Ways ways, Time now);

 private:
  struct Offer {
    TargetTable table;
    KeyLimits limits;
  };

  void collect(Time now);
  /// Weighs the targets of a scan, and fills `hashes_`.
  Sieve::Buckets sift(std::size_t adds);
  /// The place of the target among the tick's. The first `slots` of the index are in use.
  std::uint32_t lend(const RateTarget& target, std::size_t slots);

  TargetAdder adder_;
  Replacement<Offer> offers_;
  TargetTable table_;
  std::uint64_t seed_;
  TickTargets tick_;
  /// By hash, a place plus 1, or zero.
  std::vector<std::uint32_t> index_;
  /// Of each add of a scan.
  std::vector<Key> hashes_;
  /// Those that share a mark.
  std::vector<Entry> entries_;
  Signaller signaller_;
};

}  // namespace tallycast
