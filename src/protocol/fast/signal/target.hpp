// Subjects that are not keys, such as one host or one host's SYNs. They have rates and no totals.
//
// Targets have signals and reports of their own, so no limit on them can raise the cut of a key. Those are made by the
// same Signaller and RateMeter, which know only keys. So each end lends keys to the targets that it has in hand, and
// only the targets themselves travel.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/base/invariant.hpp"
#include "protocol/wire/bytes.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

/// In place of a variable, in a Signal or a RateReport.
inline constexpr std::uint32_t kTargetStream = 1U << 31U;
inline constexpr Subject kFirstTarget{std::uint64_t{1} << 47U};
inline constexpr Subject kLastTarget{(std::uint64_t{1} << 48U) - 1};
/// Their reports state this as the general limit. It is no target's, and only gives multiples a unit.
inline constexpr RateLimit kUnitOfTargets{{.bits_per_s = 8e9, .packets_per_s = 1e6}};

/// The high bits of a lent key choose its limit, and this many low ones its target.
inline constexpr unsigned kLentKeyBits = 18;
inline constexpr std::uint32_t kMostLentKeys = 1U << kLentKeyBits;
inline constexpr std::uint32_t kMostTargetRates = kMaxKeys >> kLentKeyBits;

constexpr Key lent_key(std::uint32_t block, std::uint32_t place) { return Key{(block << kLentKeyBits) | place}; }
constexpr std::uint32_t place_of(Key lent) { return raw(lent) % kMostLentKeys; }
constexpr std::uint32_t block_of(Key lent) { return raw(lent) >> kLentKeyBits; }

/// A digest, which is the same at every node. It only orders lists: an attacker can find addresses that share one.
Subject subject_of(const RateTarget& target);

/// What tells any two subjects apart. Whatever is kept about a subject that may be a target is kept under this.
struct WholeSubject {
  Subject digest{};
  RateTarget target;

  WholeSubject() = default;
  WholeSubject(Subject subject, const RateTarget& whole) : digest(subject), target(whole) {}
  explicit WholeSubject(const RateTarget& whole) : WholeSubject(subject_of(whole), whole) {}
  // NOLINTNEXTLINE(google-explicit-constructor): the subject of a key or a sum is whole already.
  WholeSubject(Subject subject) : digest(subject) { TALLYCAST_ASSERT(subject < kFirstTarget); }
  /// Of a RatePeak or a PresentRate.
  static WholeSubject of(const auto& rate) { return {rate.subject, rate.target}; }

  friend auto operator<=>(const WholeSubject&, const WholeSubject&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const WholeSubject& it) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), it.digest);
  }
};

/// Whether this is the first part of a list, of keys or of targets.
inline bool begins_list(const RateCoverage& part) { return part.first == Subject{} || part.first == kFirstTarget; }

/// Attackers choose the addresses, so they must not know the seed.
inline std::uint64_t hash_of(const RateTarget& target, std::uint64_t seed) {
  const auto mix = [](std::uint64_t word) {
    const auto product = static_cast<__uint128_t>(word) * 0x9E37'79B9'7F4A'7C15U;
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
  };
  return mix(mix(mix(seed ^ target.high) ^ target.low) ^ target.limit);
}

/// A label is a target on the wire: its limit, its length, and as many bytes of its address as that needs.
inline constexpr std::size_t kLongestTargetLabel = 21;
constexpr std::size_t label_bytes(const RateTarget& target) { return 5 + ((target.length + 7U) / 8); }
void write_label(Writer& write, const RateTarget& target);
/// False if the label is malformed.
bool read_label(Reader& read, RateTarget& target);
/// None if it is.
inline RateTarget read_label(Reader& read) {
  RateTarget target;
  return read_label(read, target) ? target : RateTarget{};
}

/// What a Signaller must know of the keys that are lent for one tick.
struct TickTargets {
  /// By place_of() their keys.
  std::vector<RateTarget> targets;
  std::size_t longest_label = 0;
  /// Of the limits.
  std::uint32_t digest = 0;
};

}  // namespace tallycast
