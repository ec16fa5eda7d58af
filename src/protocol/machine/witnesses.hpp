// Counting the word of two witnesses out of three.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// The highest value that each witness has stated, and so the highest that two of them have.
template <typename T>
class Tally {
 public:
  explicit Tally(T least = T{}) : least_(least) { stated_.fill(least); }

  void state(std::size_t witness, T value) { stated_[witness] = std::max(stated_[witness], value); }
  /// A witness that has restarted may have lost what its earlier life stated.
  void forget(std::size_t witness) { stated_[witness] = least_; }
  [[nodiscard]] T of(std::size_t witness) const { return stated_[witness]; }
  [[nodiscard]] T of_any() const { return std::ranges::max(stated_); }
  [[nodiscard]] T of_two() const {
    return std::clamp(stated_[2], std::min(stated_[0], stated_[1]), std::max(stated_[0], stated_[1]));
  }

 private:
  std::array<T, kWitnesses> stated_{};
  T least_;
};

/// The latest life heard of for each witness.
class KnownLives {
 public:
  /// Learns the lives that a message from `sender` names, calling `restarted(witness)` for each that is new.
  /// Returns whether the message counts: it does not if the life that sent it is superseded.
  bool admit(std::size_t sender, const WitnessLives& named, const auto& restarted) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      if (named[witness] > lives_[witness]) {
        lives_[witness] = named[witness];
        restarted(witness);
      }
    }
    return named[sender] == lives_[sender];
  }
  [[nodiscard]] const WitnessLives& all() const { return lives_; }

 private:
  WitnessLives lives_{};
};

/// A life above `earlier`: a 24-bit count, then 40 random bits that tell apart two runs which took the same count.
constexpr Life life_after(Life earlier, std::uint64_t random) {
  constexpr unsigned kRandomBits = 40;
  return Life{(((raw(earlier) >> kRandomBits) + 1) << kRandomBits) | (random >> (64 - kRandomBits))};
}

}  // namespace tallycast
