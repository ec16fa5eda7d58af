// Searches a std::set or std::map of prefixes, in time that hardly grows with its size.
#pragma once

#include <iterator>
#include <utility>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::act {

inline ingest::Prefix prefix_in(const ingest::Prefix& element) { return element; }
template <typename Value>
ingest::Prefix prefix_in(const std::pair<const ingest::Prefix, Value>& element) {
  return element.first;
}

/// The element with the longest prefix that holds `inner` or is it, or null.
template <typename Sorted>
const Sorted::value_type* longest_around(const Sorted& sorted, ingest::Prefix inner) {
  // What holds `inner` also holds all that lies between the two in canonical order.
  for (auto after = sorted.upper_bound(inner); after != sorted.begin(); after = sorted.upper_bound(inner)) {
    const ingest::Prefix before = prefix_in(*std::prev(after));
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
const Sorted::value_type* first_within(const Sorted& sorted, const ingest::Prefix& outer) {
  const auto first = sorted.lower_bound(outer);
  return first != sorted.end() && outer.contains(prefix_in(*first)) ? &*first : nullptr;
}

}  // namespace tallycast::act
