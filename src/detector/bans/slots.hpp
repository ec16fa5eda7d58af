// A table that can list what has changed in it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

namespace tallycast::detector {

template <typename Key, typename Value>
class SerialSlots {
  struct Slot {
    Value value;
    std::uint64_t serial = 0;
    /// The life of the actor that sent it, which need not be sent it back. Zero if none did.
    std::uint64_t source = 0;
  };
  using Map = std::map<Key, Slot>;

  static auto values(Map::const_iterator first, Map::const_iterator last) {
    return std::ranges::subrange(first, last) |
           std::views::transform([](const auto& slot) -> const Value& { return slot.second.value; });
  }

 public:
  /// `serial` is above all earlier ones.
  void put(const Key& key, Value value, std::uint64_t serial, std::uint64_t source) {
    Slot& slot = slots_[key];
    by_serial_.erase(slot.serial);
    by_serial_.emplace(serial, key);
    slot = {std::move(value), serial, source};
  }
  /// Returns how many it has dropped.
  std::size_t erase_if(const auto& is_dropped) {
    return std::erase_if(slots_, [&](const auto& slot) {
      return is_dropped(slot.second.value) && by_serial_.erase(slot.second.serial) != 0;
    });
  }

  [[nodiscard]] const Value* find(const Key& key) const {
    const auto found = slots_.find(key);
    return found == slots_.end() ? nullptr : &found->second.value;
  }
  /// Both are in order of key. The second leaves `last` out.
  [[nodiscard]] auto all() const { return values(slots_.begin(), slots_.end()); }
  [[nodiscard]] auto between(const Key& first, const Key& last) const {
    return values(slots_.lower_bound(first), slots_.lower_bound(last));
  }
  [[nodiscard]] std::size_t size() const { return slots_.size(); }

  /// The last serial up to which changes() has no more than `most` values.
  [[nodiscard]] std::uint64_t reach(std::uint64_t after, std::size_t most, std::optional<std::uint64_t> skipped) const {
    for (auto next = by_serial_.upper_bound(after); next != by_serial_.end(); ++next) {
      if (slots_.at(next->second).source != skipped && most-- == 0) {
        return next->first - 1;
      }
    }
    return UINT64_MAX;
  }
  /// The values that changed between the serials, and are not from the life `skipped`.
  [[nodiscard]] std::vector<Value> changes(std::uint64_t after, std::uint64_t up_to,
                                           std::optional<std::uint64_t> skipped) const {
    std::vector<Value> changed;
    for (auto next = by_serial_.upper_bound(after); next != by_serial_.end() && next->first <= up_to; ++next) {
      if (const Slot& slot = slots_.at(next->second); slot.source != skipped) {
        changed.push_back(slot.value);
      }
    }
    return changed;
  }

 private:
  Map slots_;
  std::map<std::uint64_t, Key> by_serial_;
};

}  // namespace tallycast::detector
