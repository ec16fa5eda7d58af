// Selecting the heaviest of some items.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

namespace tallycast {

/// std::nth_element mispredicts a branch for every other item. This only counts until it knows the dividing weight, and
/// then moves each item once. No order of the weights makes it slow.
class Selector {
 public:
  void make_room(std::size_t items) { weights_.resize(std::max(weights_.size(), items)); }
  void anticipate() const { __builtin_prefetch(weights_.data()); }

  /// Puts the `count` with the largest `weight` first, in no order, and the largest of the others next. No weight may
  /// be negative.
  template <typename Item>
  void put_largest_first(std::span<Item> items, std::size_t count) {
    if (count >= items.size()) {
      return;
    }
    make_room(items.size());
    const std::span weights = std::span(weights_).first(items.size());
    std::ranges::transform(items, weights.begin(), [](const Item& item) { return bits_of(item); });
    const std::int32_t next = nth_largest(weights, count);
    std::size_t placed = 0;
    for (std::size_t at = 0; at < items.size(); ++at) {
      swap_whole(items[at], items[placed]);
      placed += weights[at] > next ? 1 : 0;
    }
    for (std::size_t at = placed; placed <= count; ++at) {
      if (bits_of(items[at]) == next) {
        swap_whole(items[at], items[placed++]);
      }
    }
  }
  /// Puts those that are `wanted` first, and returns how many they are.
  template <typename Item>
  static std::size_t put_first(std::span<Item> items, const auto& wanted) {
    auto placed = static_cast<std::size_t>(std::ranges::find_if_not(items, wanted) - items.begin());
    for (std::size_t at = placed; at < items.size(); ++at) {
      const bool is_wanted = wanted(items[at]);
      swap_whole(items[at], items[placed]);
      placed += is_wanted ? 1 : 0;
    }
    return placed;
  }
  /// The largest is the 0th.
  static std::int32_t nth_largest(std::span<const std::int32_t> weights, std::size_t nth);

 private:
  /// They are in the order of the weights.
  static std::int32_t bits_of(const auto& item) { return std::bit_cast<std::int32_t>(item.weight); }
  /// Written field by field, an item could not be read back whole without a stall.
  template <typename Item>
  static void swap_whole(Item& one, Item& other) {
    using Whole = std::array<std::byte, sizeof(Item)>;
    const auto first = std::bit_cast<Whole>(one);
    const auto second = std::bit_cast<Whole>(other);
    std::memcpy(static_cast<void*>(&one), second.data(), sizeof(Item));
    std::memcpy(static_cast<void*>(&other), first.data(), sizeof(Item));
  }

  std::vector<std::int32_t> weights_;
};

}  // namespace tallycast
