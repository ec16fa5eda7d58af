// What a witness tells all replicas, through a switch.
#pragma once

#include <set>

#include "state/streams.hpp"
#include "sync/switch_link.hpp"

namespace tallycast {

class Receipts {
 public:
  Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives);

  /// The next receipt will say how far the disk has this publisher's newest life.
  void list(std::uint16_t publisher) { listed_.push_back(publisher); }
  /// One of this witness's receipts came back from a switch.
  void on_echo(NodeId from);
  /// Without `with_progress` it proves no freshness.
  Time poll(bool with_progress, Time now);

 private:
  void send_saved();

  Context* context_;
  SwitchLink* link_;
  const Streams* streams_;
  const KnownLives* lives_;
  std::vector<std::uint16_t> listed_;
  Buffer low_bits_;
  Time progress_due_ = kLongAgo;
  /// When the oldest receipt that has not been echoed was sent.
  Time unechoed_since_ = kNever;
};

}  // namespace tallycast
