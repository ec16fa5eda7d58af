#include "detector/inputs/target_counter.hpp"

#include <algorithm>

#include "protocol/fast/ingress/target_adder.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint64_t kUsualMtu = 1500;

/// The first address after the prefix. IPv6 follows IPv4, and nothing follows that.
std::optional<Address> after(const Prefix& prefix) {
  const auto [family, high, low] = prefix.address();
  const __uint128_t size = prefix.length() == 0 ? 0 : __uint128_t{1} << (128 - prefix.length());
  if (const __uint128_t next = (__uint128_t{high} << 64U) + low + size; next != 0) {
    return Address{family, static_cast<std::uint64_t>(next >> 64U), static_cast<std::uint64_t>(next)};
  }
  return family == Family::kIpv4 ? std::optional(Address::ipv6(0, 0)) : std::nullopt;
}

}  // namespace

TargetCounter::TargetCounter(const std::map<Prefix, std::vector<Counted>>& limits, const PrefixTable& table,
                             TargetAdder& adder)
    : adder_(&adder) {
  // The prefixes around the present address, widest first, and their places.
  std::vector<std::pair<Prefix, std::uint32_t>> around;
  const auto start_at = [&](const std::optional<Address>& address) {
    if (address) {
      starts_.push_back(*address);
      places_.push_back(around.empty() ? 0 : around.back().second);
    }
  };
  const auto leave = [&] {
    const Prefix left = around.back().first;
    around.pop_back();
    start_at(after(left));
  };
  bool needs_lengths = false;
  for (const auto& [prefix, own] : limits) {
    while (!around.empty() && !around.back().first.contains(prefix)) {
      leave();
    }
    around.emplace_back(prefix, limits_.size());
    start_at(prefix.address());
    for (const Counted& limit : limits_.emplace_back(own)) {
      has_kinds_ = has_kinds_ || !limit.match.is_all();
      needs_lengths = needs_lengths || limit.length < prefix.address().width();
    }
  }
  while (!around.empty()) {
    leave();
  }
  for (std::uint32_t key = 0; needs_lengths && key < table.keys(); ++key) {
    lengths_.push_back(static_cast<std::uint8_t>(table.prefix_of(Key{key}).value_or(Prefix()).length()));
  }
}

void TargetCounter::count(const Address& destination, Key key, const Noted& packet, Counts counts,
                          Period passed) const {
  if (packet.weight == 0) [[unlikely]] {
    return;
  }
  counts = {counts.bytes * packet.weight, counts.packets * packet.weight};
  const std::size_t next = std::ranges::upper_bound(starts_, destination) - starts_.begin();
  // Each change of the mark takes room in the queue, and meters allow for usual sizes anyway.
  const bool is_large = packet.sampling > 1 && counts.bytes > kUsualMtu * counts.packets;
  const auto largest_sample = static_cast<std::uint32_t>(is_large ? counts.bytes / counts.packets : 0);
  for (const Counted& limit : limits_[places_[next - 1]]) {
    const KindFit fit = has_kinds_ ? limit.match.fit(packet.fields) : KindFit::kSure;
    if (fit == KindFit::kUnknown || fit == KindFit::kSeeming) [[unlikely]] {
      adder_->note_omitted();
    }
    if (fit < KindFit::kSeeming) {
      continue;
    }
    const bool may_be_longer = limit.length < destination.width() && raw(key) < lengths_.size();
    const Prefix prefix(destination, may_be_longer ? std::max(limit.length, lengths_[raw(key)]) : limit.length);
    const std::uint64_t claimed = packet.claimed_bytes * counts.packets;
    adder_->mark({passed, packet.sampling, largest_sample});
    adder_->add(target_of(prefix, packet.proves && fit == KindFit::kSure ? limit.proving_limit : limit.limit),
                {counts.bytes - claimed, counts.packets});
    if (claimed > 0) [[unlikely]] {
      adder_->add(target_of(prefix, limit.limit), {.bytes = claimed});
    }
  }
}

void TargetCounter::count_whole(const Prefix& tracked, Counts counts, Period passed) const {
  const auto first = std::ranges::upper_bound(starts_, tracked.address()) - 1;
  const auto end = std::find_if(first + 1, starts_.end(),
                                [&](const Address& one) { return !tracked.contains(Prefix(one, one.width())); });
  for (auto range = first; range != end; ++range) {
    for (const Counted& limit : limits_[places_[range - starts_.begin()]]) {
      if (end - first == 1 && limit.match.is_all() && limit.length <= tracked.length()) {
        adder_->mark({passed});
        adder_->add(target_of(tracked, limit.proving_limit), counts);
      } else {
        adder_->note_omitted();
      }
    }
  }
}

void TargetCounter::flush() const { adder_->flush(); }

}  // namespace tallycast::detector
