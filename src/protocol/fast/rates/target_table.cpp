#include "protocol/fast/rates/target_table.hpp"

#include <fmt/format.h>

#include "protocol/wire/sha256.hpp"

namespace tallycast {

TargetTable::TargetTable(std::span<const TargetLimit> limits, const TargetTable* before) {
  for (const std::optional<RateLimit>& old : before != nullptr ? before->blocks() : blocks()) {
    blocks_.push_back(std::ranges::count(limits, old, &TargetLimit::limit) > 0 ? old : std::nullopt);
  }
  for (const auto& [id, limit, also, scope] : limits) {
    const Row row{block_for(limit), also, rates::in_whole_bins(limit.window), rates::Scale::of(limit)};
    if (id == 0 || !rows_.try_emplace(id, row).second) {
      throw Error("two limits for hosts or kinds of traffic have the same digest: rename one of the groups");
    }
    const std::array<std::uint64_t, 6> fields{id,
                                              also,
                                              scope,
                                              std::bit_cast<std::uint64_t>(limit.rate.bits_per_s),
                                              std::bit_cast<std::uint64_t>(limit.rate.packets_per_s),
                                              std::bit_cast<std::uint64_t>(limit.window)};
    digest_ += static_cast<std::uint32_t>(load<4>(sha256({std::as_bytes(std::span(fields))}).data()));
  }
  query().validate();
}

std::uint32_t TargetTable::block_for(const RateLimit& limit) {
  auto found = std::ranges::find(blocks_, limit);
  found = found != blocks_.end() ? found : std::ranges::find(blocks_, std::optional<RateLimit>());
  const auto block = static_cast<std::uint32_t>(found - blocks_.begin());
  if (block == kMostTargetRates) {
    throw Error(fmt::format(
        "the rules have too many different limits for hosts and kinds of traffic. There is room for {} pairs of a rate "
        "and a window for hosts, or {} for prefixes. Any number of groups can share a pair, so round the rates",
        kMostTargetRates / 2, kMostTargetRates));
  }
  blocks_.resize(std::max<std::size_t>(blocks_.size(), block + 1));
  blocks_[block] = limit;
  return block;
}

RateQuery TargetTable::query() const {
  RateQuery query;
  for (std::uint32_t block = 0; const std::optional<RateLimit>& limit : blocks_) {
    if (limit) {
      query.limit.window = limit->window;
      query.each.push_back({"hosts", *limit, {Key{block}}});
    }
    ++block;
  }
  return query;
}

}  // namespace tallycast
