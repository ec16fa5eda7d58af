// What the witnesses tell each other about their disks, so that each knows what is saved without a switch.
#pragma once

#include <array>

#include "protocol/exact/repair/proof.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Each message holds a whole vector, so a lost one needs no repair. It also says what the receiver's clock had surely
/// reached when the vector was captured, which dates the proof.
class DiskExchange {
 public:
  /// All four must outlive it.
  DiskExchange(Context& context, const Streams& streams, const KnownLives& lives, Proof& proof, Time now)
      : context_(&context), streams_(&streams), lives_(&lives), proof_(&proof), began_(now) {}

  /// These two only while this witness's word counts. The first also needs a sender whose word does.
  void receive(std::size_t witness, const DiskVector& vector, Time now);
  Time poll(bool has_synced, bool is_crowded, Time now);

 private:
  /// That life's clock had reached `shown_us` by `at`.
  struct Reading {
    Life life{};
    std::uint64_t shown_us = 0;
    Time at;
    [[nodiscard]] std::uint64_t reached_us(Time now) const;
  };

  Context* context_;
  const Streams* streams_;
  const KnownLives* lives_;
  Proof* proof_;
  Time began_;
  std::array<Reading, kWitnesses> clocks_;
  Time due_ = kLongAgo;
  Buffer low_bits_;
};

}  // namespace tallycast
