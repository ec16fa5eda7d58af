// Follows how much of an exporter's traffic is in records that cannot be read. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <span>
#include <utility>

#include "detector/inputs/ipfix/ipfix_record.hpp"
#include "detector/inputs/pulse.hpp"

namespace tallycast::detector {

/// A flood may be one record among thousands, so it weighs packets as well as records.
class FlowLegibility {
 public:
  void note_misfits(std::uint32_t sets, Time now) { by_records_.note({.malformed = sets}, now); }

  void note(std::span<const FlowRecord> records, Time now) {
    if (now >= round_ends_) {
      read_before_ = std::exchange(read_, 0);
      unread_ = 0;
      round_ends_ = now + kRound;
    }
    Legibility::Frames kinds;
    for (const FlowRecord& record : records) {
      kinds.add(record.packet.kind);
    }
    by_records_.note(kinds, now);
    const std::uint64_t before = unread_;
    for (const FlowRecord& record : records) {
      read_ += record.packet.kind == Packet::Kind::kIp ? record.packet.counts(1).packets : 0;
      unread_ += record.unread_packets;
    }
    if (unread_ > before && unread_ >= kEnoughToJudge && unread_ > std::max(read_, read_before_) / 100) {
      by_packets_.note(now);
    }
  }

  [[nodiscard]] bool poor(Time now, bool is_sending) const {
    return by_packets_.at(now) || (is_sending && by_records_.poor(now));
  }
  [[nodiscard]] bool stays_poor(Time now, bool is_sending) const {
    return by_packets_.goes_on(now) || (is_sending && by_records_.poor(now));
  }

 private:
  static constexpr Duration kRound = std::chrono::seconds(2);

  Legibility by_records_;
  Lately by_packets_;
  /// Measured packets, in this round and the last.
  std::uint64_t read_ = 0;
  std::uint64_t unread_ = 0;
  std::uint64_t read_before_ = 0;
  Time round_ends_;
};

}  // namespace tallycast::detector
