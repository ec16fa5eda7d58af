// Searches a std::set or std::map of prefixes, in time that hardly grows with its size.
#pragma once

#include <array>
#include <iterator>
#include <set>
#include <utility>
#include <vector>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

inline Prefix prefix_in(const Prefix& element) { return element; }
template <typename Value>
Prefix prefix_in(const std::pair<const Prefix, Value>& element) {
  return element.first;
}

/// The element with the longest prefix that holds `inner` or is it, or null.
template <typename Sorted>
const Sorted::value_type* longest_around(const Sorted& sorted, Prefix inner) {
  // What holds `inner` also holds all that lies between the two in canonical order.
  for (auto after = sorted.upper_bound(inner); after != sorted.begin(); after = sorted.upper_bound(inner)) {
    const Prefix before = prefix_in(*std::prev(after));
    if (before.contains(inner)) {
      return &*std::prev(after);
    }
    if (before.family() != inner.family()) {
      break;
    }
    while (!inner.contains(before)) {
      inner = {inner.address(), inner.length() - 1};
    }
  }
  return nullptr;
}

/// The first element whose prefix lies in `outer` or is it, or null.
template <typename Sorted>
const Sorted::value_type* first_within(const Sorted& sorted, const Prefix& outer) {
  const auto first = sorted.lower_bound(outer);
  return first != sorted.end() && outer.contains(prefix_in(*first)) ? &*first : nullptr;
}

/// The prefix must be wider than one address.
inline std::array<Prefix, 2> halves_of(const Prefix& prefix) {
  Address upper = prefix.address();
  (prefix.length() < 64 ? upper.high : upper.low) |= std::uint64_t{1} << (63 - (prefix.length() % 64));
  return {Prefix(prefix.address(), prefix.length() + 1), Prefix(upper, prefix.length() + 1)};
}

/// The prefixes, and each that they fill, so that longest_around() finds whatever they cover.
inline std::set<Prefix> with_wholes(const std::vector<Prefix>& prefixes) {
  std::set<Prefix> all;
  for (Prefix prefix : prefixes) {
    while (all.insert(prefix).second && prefix.length() > 0) {
      prefix = {prefix.address(), prefix.length() - 1};
      if (const auto [lower, upper] = halves_of(prefix); !all.contains(lower) || !all.contains(upper)) {
        break;
      }
    }
  }
  return all;
}

/// The fewest prefixes that fill `whole` and each have one value, in order and with that value. `value_of` is asked
/// only about prefixes that no element divides.
template <typename Sorted, typename ValueOf>
auto uniform_parts(const Sorted& sorted, const Prefix& whole, const ValueOf& value_of) {
  std::vector<std::pair<Prefix, decltype(value_of(whole))>> parts;
  for (std::vector waiting{whole}; !waiting.empty();) {
    Prefix part = waiting.back();
    waiting.pop_back();
    if (const auto inner = sorted.upper_bound(part); inner != sorted.end() && part.contains(prefix_in(*inner))) {
      const auto [lower, upper] = halves_of(part);
      waiting.insert(waiting.end(), {upper, lower});
      continue;
    }
    const auto value = value_of(part);
    for (; !parts.empty(); parts.pop_back()) {
      const Prefix both(part.address(), part.length() - 1);
      if (parts.back() != std::pair(halves_of(both)[0], value)) {
        break;
      }
      part = both;
    }
    parts.emplace_back(part, value);
  }
  return parts;
}

}  // namespace tallycast::detector
