// Keeps nodes that mean different things by a key from adding up, or flagging, each other's traffic.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/wire/bytes.hpp"
#include "tallycast/limits.hpp"

namespace tallycast {

/// What one node calls each key. A key with no name has the name 0.
///
/// A list of records is followed on the wire by a label for each record whose key has a name: its position in the
/// list, and the name. So keys with no name cost nothing.
class KeyNames {
 public:
  static constexpr std::size_t kLabelBytes = 6;

  KeyNames() = default;
  explicit KeyNames(std::span<const KeyName> names) {
    if (!names.empty()) {
      const auto [least, most] = std::ranges::minmax(names, {}, &KeyName::key);
      first_ = raw(least.key);
      names_.resize(raw(most.key) - first_ + 1);
      std::ranges::for_each(names, [this](const KeyName& one) { names_[raw(one.key) - first_] = one.name; });
    }
  }

  [[nodiscard]] bool empty() const { return names_.empty(); }
  [[nodiscard]] std::uint32_t of(Key key) const {
    return raw(key) - first_ < names_.size() ? names_[raw(key) - first_] : 0;
  }
  /// Whether the key has lost the name that it had in `earlier`. All that is known of it is then another's.
  [[nodiscard]] bool renames(Key key, const KeyNames& earlier) const {
    return earlier.of(key) != 0 && earlier.of(key) != of(key);
  }
  [[nodiscard]] bool renames_any(const KeyNames& earlier) const {
    for (std::uint32_t index = 0; index < earlier.names_.size(); ++index) {
      if (renames(Key{earlier.first_ + index}, earlier)) {
        return true;
      }
    }
    return false;
  }

  /// How much of `room` to set aside for labels, where `named` of the records that may go there need one.
  static std::size_t room_for_labels(std::size_t named, std::size_t room, std::size_t record_bytes) {
    return std::min(room, kLabelBytes * std::min(named, (room / (record_bytes + kLabelBytes)) + 1));
  }
  /// Appends the label of the record at `position`, if it needs one. Positions must rise.
  void label(Key key, std::size_t position, Buffer& labels) const {
    if (const std::uint32_t name = of(key); name != 0) {
      Writer{labels}(static_cast<std::uint16_t>(position), name);
    }
  }
  /// The records of a slice whose sender calls their keys what this node does. The result may point into `kept`.
  Bytes agreed(const auto& slice, Buffer& kept) const {
    if ((empty() && slice.labels.empty()) || slice.size() == 0) [[likely]] {
      return slice.records;
    }
    constexpr std::size_t kRecordBytes = decltype(slice[0])::kBytes;
    kept.clear();
    Bytes labels = slice.labels;
    std::size_t run = 0;
    for (std::size_t position = 0; position < slice.size(); ++position) {
      std::uint64_t name = 0;
      if (labels.size() >= kLabelBytes && load<2>(labels.data()) == position) {
        name = load<4>(&labels[2]);
        labels = labels.subspan(kLabelBytes);
      }
      if (name != of(slice[position].key())) [[unlikely]] {
        Writer(kept).append(slice.records.first(position * kRecordBytes).subspan(run));
        run = (position + 1) * kRecordBytes;
      }
    }
    if (run == 0) {
      return slice.records;
    }
    Writer(kept).append(slice.records.subspan(run));
    return kept;
  }

 private:
  std::uint32_t first_ = 0;
  /// By key, from `first_`.
  std::vector<std::uint32_t> names_;
};

}  // namespace tallycast
