// Finding losses from the sequence numbers that a switch stamps on each topic.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// Follows one run of one switch.
class SequenceGaps {
 public:
  /// Returns the stamps that an update shows to be missing, if it is worth asking for them.
  std::optional<RangeRequest> follow(const Frame& update, Context& context) {
    if (raw(update.topic()) >= context.layout.all_topics()) {
      return std::nullopt;
    }
    const Stamp stamp = update.stamp();
    highest_.resize(context.layout.all_topics());
    Sequence& highest = highest_[raw(update.topic())];
    const Sequence before = std::exchange(highest, std::max(highest, stamp.sequence));
    if (before == Sequence{} || raw(stamp.sequence) == raw(before) + 1 || stamp.sequence == before) {
      return std::nullopt;
    }
    // On a path that reorders more than it loses, a request for each gap would only fetch what is on its way.
    const bool is_late = stamp.sequence < before;
    late_lead_ = std::clamp(late_lead_ + (is_late ? 1 : -1), -kMemory, kMemory);
    context.metrics.sequence_gaps += is_late ? 0 : 1;
    if (is_late || late_lead_ > 0) {
      return std::nullopt;
    }
    const std::uint64_t missed = std::min<std::uint64_t>(raw(stamp.sequence) - raw(before) - 1, UINT16_MAX);
    return RangeRequest{stamp.epoch, Sequence{raw(stamp.sequence) - missed}, static_cast<std::uint16_t>(missed)};
  }

 private:
  /// How many gaps or late frames it takes to forget the other kind.
  static constexpr int kMemory = 16;

  /// By topic.
  std::vector<Sequence> highest_;
  /// By how many, lately, frames that came out of turn have outnumbered gaps.
  int late_lead_ = -kMemory / 4;
};

}  // namespace tallycast
