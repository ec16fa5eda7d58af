// Selecting the heaviest of some items.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <functional>
#include <span>

namespace tallycast {

/// Moves those that pass the test to the front, with no branch to guess, and returns how many they are.
template <typename Item>
std::size_t put_first(std::span<Item> items, const auto& passes) {
  std::size_t count = 0;
  for (Item& item : items) {
    const Item own = item;
    item = items[count];
    items[count] = own;
    count += passes(own) ? 1 : 0;
  }
  return count;
}

/// Puts the `count` with the largest `weight` first, in no order, and the largest of the others next. Unlike
/// std::nth_element, it does not mispredict a branch for every other item.
template <typename Item>
void put_largest_first(std::span<Item> items, std::size_t count) {
  for (std::size_t tries = 2 * std::bit_width(items.size()); count < items.size(); --tries) {
    if (tries == 0) {
      // Traffic chooses the weights, so bad pivots must not make it quadratic.
      std::ranges::nth_element(items, items.begin() + static_cast<std::ptrdiff_t>(count), std::greater<>(),
                               &Item::weight);
      return;
    }
    const float first = items.front().weight;
    const float last = items.back().weight;
    const float pivot = std::clamp(items[items.size() / 2].weight, std::min(first, last), std::max(first, last));
    std::size_t placed = put_first(items, [pivot](const Item& item) { return item.weight > pivot; });
    if (count < placed) {
      items = items.first(placed);
      continue;
    }
    if (placed == 0) {
      // The pivot is the largest, as it is in a spray of equal weights.
      placed = put_first(items, [pivot](const Item& item) { return item.weight == pivot; });
      if (count < placed) {
        return;
      }
    }
    items = items.subspan(placed);
    count -= placed;
  }
}

}  // namespace tallycast
