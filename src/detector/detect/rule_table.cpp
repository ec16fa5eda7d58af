#include "detector/detect/rule_table.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <map>
#include <utility>

namespace tallycast::detect {
namespace {

constexpr double kStepsInLimit = 32;
/// A strict group of up to this many keys is pinned. Lowering the step for it would slow the merge of every key.
constexpr std::size_t kMostKeysToPin = 65'536;

Counts step_for(const Rate& limit, Duration window) {
  const double seconds = std::chrono::duration<double>(window).count();
  const auto part = [&](double per_s) {
    return per_s > 0 ? per_s * seconds / kStepsInLimit : std::numeric_limits<double>::infinity();
  };
  return step_within(part(limit.bits_per_s / 8), part(limit.packets_per_s));
}

}  // namespace

Counts step_within(double bytes, double packets) {
  const auto round_down = [](double value, double most) {
    return std::bit_floor(static_cast<std::uint64_t>(std::clamp(value, 1.0, most)));
  };
  return {round_down(bytes, 0x1p20), round_down(packets, 0x1p10)};
}

RuleTable::RuleTable(Rules rules, Duration window) : rules_(std::move(rules)) {
  rules_.validate();
  step_ = step_for(rules_.fallback.limit, window);
  profiles_.push_back({.rule = &rules_.fallback, .scale = Scale(rules_.fallback.limit, window)});
  for (const GroupRule& group : rules_.each) {
    add_each(group, window);
  }
  for (std::uint32_t position = 0; position < rules_.sums.size(); ++position) {
    add_sum(position);
  }
  for (std::uint32_t key = 0; key < profile_of_.size(); ++key) {
    if (profiles_[profile_of_[key]].pinned) {
      pinned_keys_.push_back(Key{key});
    }
  }
}

std::uint32_t& RuleTable::slot(Key key) {
  if (raw(key) >= profile_of_.size()) {
    profile_of_.resize(std::size_t{raw(key)} + 1);
  }
  return profile_of_[raw(key)];
}

void RuleTable::add_each(const GroupRule& group, Duration window) {
  const Counts needed = step_for(group.rule.limit, window);
  const bool finer = needed.bytes < step_.bytes || needed.packets < step_.packets;
  const bool pinned = finer && group.keys.size() <= kMostKeysToPin;
  if (!pinned) {
    step_ = {std::min(step_.bytes, needed.bytes), std::min(step_.packets, needed.packets)};
  }
  for (const Key key : group.keys) {
    slot(key) = static_cast<std::uint32_t>(profiles_.size());
  }
  profiles_.push_back({.rule = &group.rule, .scale = Scale(group.rule.limit, window), .pinned = pinned});
}

// Carpet bombing stays under the step on every member, so they are pinned, or else every entry passes.
void RuleTable::add_sum(std::uint32_t position) {
  const bool pinned = rules_.sums[position].keys.size() <= kMostKeysToPin;
  step_ = pinned ? step_ : Counts{1, 1};
  const auto first_new = static_cast<std::uint32_t>(profiles_.size());
  std::map<std::uint32_t, std::uint32_t> with_this_sum;
  for (const Key key : rules_.sums[position].keys) {
    std::uint32_t& current = slot(key);
    if (current >= first_new) {
      continue;  // Named twice.
    }
    const auto [found, is_new] = with_this_sum.try_emplace(current, profiles_.size());
    if (is_new) {
      Profile profile = profiles_[current];
      profile.sums.push_back(position);
      profile.pinned = profile.pinned || pinned;
      profiles_.push_back(std::move(profile));
    }
    current = found->second;
  }
}

}  // namespace tallycast::detect
