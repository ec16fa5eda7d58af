#include "ingest/prefix_list.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "ingest/text.hpp"

namespace tallycast::ingest {
namespace {

template <typename Packed>
void make_canonical(std::vector<Packed>& prefixes) {
  if (!std::ranges::is_sorted(prefixes)) {
    // A merge sort: a sorted list with a few lines appended drives std::sort into its slow fallback.
    std::ranges::stable_sort(prefixes);
  }
  prefixes.erase(std::ranges::unique(prefixes).begin(), prefixes.end());
  prefixes.shrink_to_fit();
}

template <typename Packed>
std::size_t count_before(const std::vector<Packed>& prefixes, const Packed& prefix) {
  return static_cast<std::size_t>(std::ranges::lower_bound(prefixes, prefix) - prefixes.begin());
}

}  // namespace

PrefixList::PrefixList(std::span<const Prefix> prefixes) {
  Builder builder;
  for (const Prefix& prefix : prefixes) {
    builder.add(prefix);
  }
  *this = std::move(builder).finish();
}

Prefix PrefixList::operator[](std::size_t index) const {
  if (index < ipv4_.size()) {
    return {Address::ipv4(static_cast<std::uint32_t>(ipv4_[index] >> 32U)), static_cast<std::uint8_t>(ipv4_[index])};
  }
  const Ipv6& packed = ipv6_[index - ipv4_.size()];
  return {Address::ipv6(packed.high, packed.low), static_cast<unsigned>(packed.length)};
}

std::size_t PrefixList::lower_bound(const Prefix& prefix) const {
  return prefix.family() == Family::kIpv4 ? count_before(ipv4_, pack_ipv4(prefix))
                                          : ipv4_.size() + count_before(ipv6_, pack_ipv6(prefix));
}

std::string PrefixList::digest() const {
  static_assert(std::endian::native == std::endian::little, "the digest is defined over little-endian words");
  const std::array<std::uint64_t, 2> sizes{ipv4_.size(), ipv6_.size()};
  return sha256_hex(
      {std::as_bytes(std::span(sizes)), std::as_bytes(std::span(ipv4_)), std::as_bytes(std::span(ipv6_))});
}

void PrefixList::Builder::add(const Prefix& prefix) {
  if (prefix.family() == Family::kIpv4) {
    list_.ipv4_.push_back(pack_ipv4(prefix));
  } else {
    list_.ipv6_.push_back(pack_ipv6(prefix));
  }
}

PrefixList PrefixList::Builder::finish() && {
  make_canonical(list_.ipv4_);
  make_canonical(list_.ipv6_);
  return std::move(list_);
}

}  // namespace tallycast::ingest
