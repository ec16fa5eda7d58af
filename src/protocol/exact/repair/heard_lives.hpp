// Which life of each witness counts, at a node that is no witness.
#pragma once

#include <array>

#include "protocol/machine/context.hpp"
#include "protocol/machine/witnesses.hpp"

namespace tallycast {

class HeardLives {
 public:
  explicit HeardLives(Context& context) : context_(&context) {}

  /// As KnownLives::admit.
  bool admit(std::size_t witness, const WitnessLives& named, const auto& restarted) {
    outranked_[witness] = !lives_.admit(witness, named, restarted);
    return !outranked_[witness];
  }

  [[nodiscard]] const WitnessLives& all() const { return lives_.all(); }

  /// A life that died before it was announced may be known here alone. Its witness must hear of it and take a higher
  /// one, or nothing that it says would ever count here again.
  void tell_outranked(Time now) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      if (outranked_[witness] && now >= told_ + kBetweenTellings) {
        context_->send(node_id(Role::kWitness, witness), VectorRequest{.announce = lives_.all()[witness]});
        outranked_[witness] = false;
        told_ = now;
      }
    }
  }

 private:
  static constexpr Duration kBetweenTellings = std::chrono::milliseconds(100);

  Context* context_;
  KnownLives lives_;
  /// By witness: its last message came from a life below the latest known.
  std::array<bool, kWitnesses> outranked_{};
  Time told_ = kLongAgo;
};

}  // namespace tallycast
