// What a witness tells all replicas, through a switch.
#pragma once

#include <vector>

#include "protocol/state/lag.hpp"
#include "protocol/state/streams.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

class Receipts {
 public:
  Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives);

  /// The next receipt will say how far the disk has this publisher's newest life.
  void list(std::uint16_t publisher) { listed_.push_back(publisher); }
  /// One of this witness's receipts came back from a switch.
  void on_echo(NodeId from);
  void on_detour(const Detour& detour, Time now);
  void on_lag(NodeId from, const Lag& report, Time now) { subscribers_.on_report(from, report, now); }
  /// Without `with_progress` it proves no freshness. `lag` is this witness's own.
  Time poll(bool with_progress, Duration lag, Time now);

 private:
  /// Calls `send` with the current switch, and with each other that has been asked for lately.
  void for_each_switch(Time now, const auto& send) const;
  void send_saved(Duration lag, Time now);

  Context* context_;
  SwitchLink* link_;
  const Streams* streams_;
  const KnownLives* lives_;
  /// Whether acknowledgments go to the topics of their blocks, or all to one.
  bool in_blocks_;
  std::vector<std::uint16_t> listed_;
  SubscriberLags subscribers_;
  Buffer low_bits_;
  /// By the switch to send through, and then by the one to be avoided.
  std::vector<std::array<Time, kMaxSwitches>> detour_until_;
  Time progress_due_ = kLongAgo;
  /// When the oldest receipt that has not been echoed was sent.
  Time unechoed_since_ = kNever;
};

}  // namespace tallycast
