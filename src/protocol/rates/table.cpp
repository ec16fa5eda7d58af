#include "protocol/rates/table.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include "protocol/wire/frame.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::rates {
namespace {

constexpr double kStepsInLimit = 32;
/// A strict group of up to this many keys is pinned. Lowering the step for it would slow the meter for every key.
constexpr std::size_t kMostKeysToPin = 65'536;

Counts step_for(const RateLimit& limit) {
  const double seconds = std::chrono::duration<double>(limit.window).count();
  const auto part = [&](double per_s) {
    return per_s > 0 ? per_s * seconds / kStepsInLimit : std::numeric_limits<double>::infinity();
  };
  return step_within(part(limit.rate.bits_per_s / 8), part(limit.rate.packets_per_s));
}

std::uint64_t digest_of(const RateQuery& query) {
  Buffer text;
  text.reserve(kMaxBody);
  Writer write(text);
  const auto write_limit = [&](const RateLimit& limit) {
    write(std::bit_cast<std::uint64_t>(limit.rate.bits_per_s), std::bit_cast<std::uint64_t>(limit.rate.packets_per_s),
          limit.window.count());
  };
  write(query.min_samples, query.each.size());
  for (const RateGroup& group : query.each) {
    write_limit(group.limit);
    write(group.keys);
  }
  for (const RateGroup& group : query.sums) {
    write_limit(group.limit);
    write(subject_of_sum(group.name), group.keys);
  }
  return load<8>(sha256(text).data());
}

}  // namespace

Counts step_within(double bytes, double packets) {
  const auto whole = [](double value) { return static_cast<std::uint64_t>(std::clamp(value, 1.0, 0x1p60)); };
  return {whole(bytes), whole(packets)};
}

Table::Table(const RateQuery& query) : min_samples_(query.min_samples), digest_(digest_of(query)) {
  query.validate();
  step_ = step_for(query.limit);
  profiles_.push_back(make_profile(query.limit, std::nullopt));
  for (std::uint32_t position = 0; position < query.each.size(); ++position) {
    add_each(query.each[position], position);
  }
  for (std::uint32_t position = 0; position < query.sums.size(); ++position) {
    const RateGroup& group = query.sums[position];
    sums_.emplace(subject_of_sum(group.name), make_profile(group.limit, position));
    members_.add(group.keys);
  }
  for (std::uint32_t key = 0; key < profile_of_.size(); ++key) {
    if (profiles_[profile_of_[key]].pinned) {
      pinned_keys_.push_back(Key{key});
    }
  }
}

const Profile* Table::find(Subject subject) const {
  if (const std::optional<Key> key = key_of(subject)) {
    return &profile(*key);
  }
  const auto sum = sums_.find(subject);
  return sum != sums_.end() ? &sum->second : nullptr;
}

Profile Table::make_profile(const RateLimit& limit, std::optional<std::uint32_t> group) {
  const auto window = static_cast<std::uint32_t>(std::ranges::find(windows_, limit.window) - windows_.begin());
  if (window == windows_.size()) {
    windows_.push_back(limit.window);
  }
  return {.limit = limit, .scale = Scale(limit), .window = window, .group = group};
}

std::uint32_t& Table::slot(Key key) {
  if (raw(key) >= profile_of_.size()) {
    profile_of_.resize(std::size_t{raw(key)} + 1);
  }
  return profile_of_[raw(key)];
}

void Table::add_each(const RateGroup& group, std::uint32_t position) {
  const Counts needed = step_for(group.limit);
  const bool finer = needed.bytes < step_.bytes || needed.packets < step_.packets;
  const bool pinned = finer && group.keys.size() <= kMostKeysToPin;
  if (!pinned) {
    step_ = {std::min(step_.bytes, needed.bytes), std::min(step_.packets, needed.packets)};
  }
  for (const Key key : group.keys) {
    slot(key) = static_cast<std::uint32_t>(profiles_.size());
  }
  profiles_.emplace_back(make_profile(group.limit, position)).pinned = pinned;
}

}  // namespace tallycast::rates
