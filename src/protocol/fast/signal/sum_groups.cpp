#include "protocol/fast/signal/sum_groups.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {

void SumGroups::add(std::span<const Key> keys) {
  if (size_ == kMostSums) {
    throw Error(fmt::format("there are too many limits on sums: use at most {}", kMostSums));
  }
  std::vector<Key> members(keys.begin(), keys.end());
  std::ranges::sort(members);
  members.erase(std::ranges::unique(members).begin(), members.end());
  set_of_.resize(std::max<std::size_t>(set_of_.size(), members.empty() ? 0 : std::size_t{raw(members.back())} + 1));
  std::map<std::uint32_t, std::uint32_t> with_this_group;
  for (const Key key : members) {
    std::uint32_t& set = set_of_[raw(key)];
    const auto [found, is_new] = with_this_group.try_emplace(set, sets_.size());
    if (is_new) {
      sets_.push_back(sets_[set]);
      sets_.back().push_back(size_);
    }
    set = found->second;
  }
  ++size_;
  Buffer text;
  Writer{text}(digest_, members);
  digest_ = static_cast<std::uint32_t>(load<4>(sha256(text).data())) | 1U;
}

}  // namespace tallycast
