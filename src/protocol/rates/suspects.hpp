// What a meter notes of a few warm subjects beyond their sums: their ingresses, their entries' sizes, their samples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/rates/evidence.hpp"

namespace tallycast::rates {

/// Makes room in a full map, so that the search is rare. Returns the highest level that gave way.
float drop_quietest(auto& map, std::uint64_t& dropped) {
  std::vector<std::pair<float, Subject>> levels;
  levels.reserve(map.size());
  for (const auto& [subject, kept] : map) {
    levels.emplace_back(kept.level, subject);
  }
  const auto last = levels.begin() + ((std::ssize(levels) - 1) / 8);
  std::ranges::nth_element(levels, last);
  std::for_each(levels.begin(), last + 1, [&](const auto& quiet) { dropped += map.erase(quiet.second); });
  return last->first;
}

/// A subject whose every record is looked at.
struct Suspect {
  /// These three are of shares of the limit, with the older ones counting for less. The last may be empty.
  float level = 0;
  float squares = 0;
  std::vector<float> by_ingress;
  Time next_fade;

  void add(std::uint16_t ingress, float share, bool notes_ingresses) {
    level += share;
    squares += share * share;
    if (notes_ingresses || !by_ingress.empty()) {
      by_ingress.resize(std::max<std::size_t>(by_ingress.size(), (ingress | 63U) + 1));
      by_ingress[ingress] += share;
    }
  }
  /// Halves what it has, every two and a half windows.
  void fade(Duration window, Time now);
  /// How many entries of equal size the recent traffic amounts to.
  [[nodiscard]] std::uint8_t comparable_entries() const;
  [[nodiscard]] std::vector<IngressShare> top_ingresses() const;
};

/// A subject that has had estimates from samples.
struct Sampled {
  /// A bucket of shares of the limit that leaks a third of it. It keeps the proof between rare samples.
  float level = 0;
  std::unique_ptr<Proof> proof;
};

}  // namespace tallycast::rates
