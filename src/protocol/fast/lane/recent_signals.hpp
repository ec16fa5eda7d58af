// A replica's latest signals, for a way that takes over from ones that were dead before anybody knew.
#pragma once

#include <algorithm>
#include <ranges>
#include <span>
#include <vector>

#include "protocol/machine/machine.hpp"

namespace tallycast {

/// They are sent again unchanged, so a meter counts each once however often it comes. All memory is taken at the start.
class RecentSignals {
 public:
  /// Of each signal. The first have the largest entries, and the floods of a carpet outlast a change of ways.
  static constexpr std::size_t kMostFrames = 8;

  RecentSignals() : slots_(kSlots) {}

  void keep(std::span<const Buffer> frames, Time now) {
    for (const Buffer& frame : frames | std::views::take(kMostFrames)) {
      Slot& slot = slots_[kept_++ % kSlots];
      slot.sent = now;
      slot.size = frame.size();
      std::ranges::copy(frame, slot.bytes.begin());
    }
  }
  /// Oldest first, because a meter begins a replica's run at the first tick that it hears.
  void send_again(Network& network, NodeId through, Time since) const {
    for (std::size_t nth = kept_ - std::min(kept_, kSlots); nth < kept_; ++nth) {
      if (const Slot& slot = slots_[nth % kSlots]; slot.sent >= since) {
        network.send(through, Bytes(slot.bytes).first(slot.size));
      }
    }
  }

 private:
  /// The fullest signals of keys and of targets fill these in 320 ms.
  static constexpr std::size_t kSlots = 512;

  struct Slot {
    Time sent;
    std::size_t size = 0;
    std::array<std::uint8_t, kMaxDatagram> bytes{};
  };

  std::vector<Slot> slots_;
  std::size_t kept_ = 0;
};

}  // namespace tallycast
