// How heavy an entry is, beside the limit of its key.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "protocol/wire/entries.hpp"
#include "tallycast/limits.hpp"

namespace tallycast {

class KeyLimits {
 public:
  /// No key has a limit. Entries then weigh next to nothing, in the order of their bytes.
  KeyLimits() = default;
  /// Throws Error for a figure that is negative or not finite, and for a key that is out of range.
  KeyLimits(const Limits& limits, std::uint32_t keys);

  /// The limits of some of the keys, which it numbers from 0.
  [[nodiscard]] KeyLimits part(KeyRange keys) const {
    KeyLimits part;
    part.scales_ = scales_;
    if (!scale_of_.empty()) {
      part.scale_of_.assign(scale_of_.begin() + keys.begin, scale_of_.begin() + keys.end);
    }
    return part;
  }

  /// For how many seconds the key's limit would have to last to bring these counts, by whichever counter gives more.
  [[nodiscard]] float weight(const Entry& entry) const {
    const Scale& scale = scales_[scale_of_.empty() ? 0 : scale_of_[raw(entry.key)]];
    return std::max(static_cast<float>(entry.counts.bytes) * scale.per_byte,
                    static_cast<float>(entry.counts.packets) * scale.per_packet);
  }

 private:
  struct Scale {
    /// A petabit a second stands for no limit.
    float per_byte = 8e-15F;
    float per_packet = 0;

    void lower_to(const Rate& limit);
    friend bool operator==(const Scale&, const Scale&) = default;
  };

  /// The index of a scale that is like the one at `index`, and within `limit` too.
  std::uint8_t lowered(std::uint8_t index, const Rate& limit);

  /// The general one is first.
  std::vector<Scale> scales_{1};
  /// By key. Empty if no group has a lower limit.
  std::vector<std::uint8_t> scale_of_;
};

}  // namespace tallycast
