#include "protocol/fast/rates/table.hpp"

#include <algorithm>
#include <bit>

#include "protocol/wire/frame.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::rates {
namespace {

std::uint64_t digest_of(const RateQuery& query) {
  Buffer text;
  text.reserve(kMaxBody);
  Writer write(text);
  const auto write_limit = [&](const RateLimit& limit) {
    write(std::bit_cast<std::uint64_t>(limit.rate.bits_per_s), std::bit_cast<std::uint64_t>(limit.rate.packets_per_s),
          limit.window.count(), std::uint8_t{limit.polices});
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

Table::Table(const RateQuery& query, unsigned block_bits)
    : names_(query.names), min_samples_(query.min_samples), digest_(digest_of(query)), block_bits_(block_bits) {
  query.validate();
  profiles_.push_back(make_profile(query.limit, std::nullopt));
  for (std::uint32_t position = 0; position < query.each.size(); ++position) {
    for (const Key key : query.each[position].keys) {
      profile_of_.resize(std::max(profile_of_.size(), std::size_t{raw(key)} + 1));
      profile_of_[raw(key)] = position + 1;
    }
    profiles_.push_back(make_profile(query.each[position].limit, position));
  }
  for (std::uint32_t position = 0; position < query.sums.size(); ++position) {
    const RateGroup& group = query.sums[position];
    sums_.emplace_back(make_profile(group.limit, position)).subject = subject_of_sum(group.name);
    sum_of_.emplace(sums_.back().subject, position);
    members_.add(group.keys);
    std::vector<Key>& keys = keys_of_sums_.emplace_back(group.keys);
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    sums_.back().members = static_cast<std::uint32_t>(load<4>(sha256({std::as_bytes(std::span(keys))}).data()));
  }
}

const Profile* Table::find(Subject subject) const {
  if (const std::optional<Key> key = key_of(subject)) {
    return &profile(*key);
  }
  const auto sum = sum_of_.find(subject);
  return sum != sum_of_.end() ? &sums_[sum->second] : nullptr;
}

bool Table::continues(const Table& old, Subject subject) const {
  const Profile* const own = find(subject);
  const Profile* const before = old.find(subject);
  return key_of(subject) || (own != nullptr && before != nullptr &&
                             std::ranges::includes(keys_of_sums_[*own->group], old.keys_of_sums_[*before->group]));
}

Profile Table::make_profile(const RateLimit& limit, std::optional<std::uint32_t> group) {
  const Duration length = in_whole_bins(limit.window);
  const auto window = static_cast<std::uint32_t>(std::ranges::find(windows_, length) - windows_.begin());
  if (window == windows_.size()) {
    windows_.push_back(length);
  }
  polices_ = polices_ || limit.polices;
  return {.limit = limit, .scale = Scale::of(limit), .window = window, .group = group};
}

}  // namespace tallycast::rates
