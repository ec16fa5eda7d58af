#include "protocol/fast/signal/key_limits.hpp"

#include <fmt/format.h>

#include <cmath>

namespace tallycast {
namespace {

void require_in_range(Key key, std::uint32_t keys) {
  if (raw(key) >= keys) {
    throw Error(fmt::format("the limits name key {}, and the variable has {} keys", raw(key), keys));
  }
}

void require_in_range(const Limits::Group& group, std::uint32_t keys) {
  std::ranges::for_each(group.keys, [keys](Key key) { require_in_range(key, keys); });
}

}  // namespace

void KeyLimits::Scale::lower_to(const Rate& limit) {
  const auto inverse = [](double figure, double unit) {
    if (!std::isfinite(figure) || figure < 0) {
      throw Error(fmt::format("a limit must be zero or a positive number, not {}", figure));
    }
    // The floor keeps every weight finite.
    return figure > 0 ? static_cast<float>(unit / std::max(figure, 1e-9)) : 0;
  };
  per_byte = std::max(per_byte, inverse(limit.bits_per_s, 8));
  per_packet = std::max(per_packet, inverse(limit.packets_per_s, 1));
}

KeyLimits::KeyLimits(const Limits& limits, std::uint32_t keys) : keys_(keys) {
  scales_.front().lower_to(limits.general);
  const std::size_t all_keys = keys + limits.sums.size();
  for (const Limits::Group& group : limits.groups) {
    require_in_range(group, keys);
    if (const std::uint8_t usual = lowered(scales_.front(), group.limit); usual != 0) {
      scale_of_.resize(all_keys);
      for (const Key key : group.keys) {
        std::uint8_t& index = scale_of_[raw(key)];
        index = index == 0 ? usual : lowered(scales_[index], group.limit);
      }
    }
  }
  for (const Limits::Group& group : limits.sums) {
    require_in_range(group, keys);
    scale_of_.resize(all_keys);
    scale_of_[keys + sums_.size()] = lowered({}, group.limit);
    sums_.add(group.keys);
  }
  std::ranges::for_each(limits.names, [keys](const KeyName& named) { require_in_range(named.key, keys); });
  names_ = KeyNames(limits.names);
}

KeyLimits::KeyLimits(std::span<const Rate> blocks, unsigned block_bits)
    : scales_(blocks.size()), block_bits_(block_bits) {
  for (const Rate& limit : blocks) {
    scales_[scale_of_.size()].lower_to(limit);
    scale_of_.push_back(static_cast<std::uint8_t>(scale_of_.size()));
  }
}

void KeyLimits::grow(std::uint32_t keys) {
  if (keys > keys_ && !scale_of_.empty()) {
    scale_of_.insert(scale_of_.begin() + keys_, keys - keys_, 0);
  }
  keys_ = std::max(keys_, keys);
}

std::uint8_t KeyLimits::lowered(Scale scale, const Rate& limit) {
  scale.lower_to(limit);
  const auto found = static_cast<std::size_t>(std::ranges::find(scales_, scale) - scales_.begin());
  if (found > UINT8_MAX) {
    // The indexes have run out, so the remaining keys share the last, at the lowest of their limits.
    scales_.back() = {std::max(scales_.back().per_byte, scale.per_byte),
                      std::max(scales_.back().per_packet, scale.per_packet)};
    return UINT8_MAX;
  }
  if (found == scales_.size()) {
    scales_.push_back(scale);
  }
  return static_cast<std::uint8_t>(found);
}

}  // namespace tallycast
