// What a witness tells the replicas through a switch: digests, and Progress.
#pragma once

#include "protocol/exact/witness/digests.hpp"

namespace tallycast {

/// Both come back to the witness, which leaves a switch that does not return them.
class Receipts {
 public:
  /// Only a dated Progress proves freshness.
  enum class Telling : std::uint8_t { kNone, kUndated, kDated };

  /// All four must outlive it.
  Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives);

  /// Shows it every admitted frame, after the ledger has seen it.
  void on_frame(NodeId from, const Frame& frame, Time now);
  /// In place of that, for a frame that is the second thread's. It has not been checked.
  void on_passed(NodeId from, const Frame& frame, Time now);
  void on_synced() { digests_.on_disks(); }
  /// Only while this witness's word counts. `head` is all of a digest but its rows. The disk has all that came
  /// before `synced_until`.
  Time poll(const BlockDigest& head, Telling progress, Time synced_until, Time now);

 private:
  void on_detour(NodeId from, Topic topic, const Detour& detour, Time now);
  void send_progress(bool is_dated, Time synced_until, Time now);

  Context* context_;
  SwitchLink* link_;
  const Streams* streams_;
  const KnownLives* lives_;
  Detours detours_;
  Digests digests_;
  Buffer low_bits_;
  /// The last Progress went through the current switch.
  bool went_straight_ = false;
  Time progress_due_ = kLongAgo;
  /// When the oldest frame was sent that the current switch has not returned.
  Time unreturned_since_ = kNever;
  /// Only the first of several moves repeats what was lost.
  Time moved_at_ = kLongAgo;
};

}  // namespace tallycast
