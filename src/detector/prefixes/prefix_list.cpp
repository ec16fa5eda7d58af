#include "detector/prefixes/prefix_list.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <bit>
#include <istream>
#include <utility>

#include "detector/prefixes/text.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {
namespace {

static_assert(std::endian::native == std::endian::little, "the digest and the packed form are in little-endian words");

constexpr std::uint32_t kPackedVersion = 1;

/// Follows the magic. The IPv4 and then the IPv6 prefixes follow it.
struct PackedHeader {
  std::uint32_t version;
  std::uint32_t ipv4_count;
  std::uint32_t ipv6_count;
  std::uint32_t checksum;
};

template <typename Item>
std::string_view chars_of(std::span<Item> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

template <typename Item>
void fill(std::istream& in, std::span<Item> items) {
  in.read(reinterpret_cast<char*>(items.data()), static_cast<std::streamsize>(items.size_bytes()));
}

template <typename Packed>
void make_canonical(std::vector<Packed>& prefixes) {
  if (!std::ranges::is_sorted(prefixes)) {
    std::ranges::sort(prefixes);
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
  return index < ipv4_.size() ? unpack_ipv4(ipv4_[index]) : unpack_ipv6(ipv6_[index - ipv4_.size()]);
}

std::size_t PrefixList::lower_bound(const Prefix& prefix) const {
  return prefix.family() == Family::kIpv4 ? count_before(ipv4_, pack_ipv4(prefix))
                                          : ipv4_.size() + count_before(ipv6_, pack_ipv6(prefix));
}

std::string PrefixList::digest() const {
  const std::array<std::uint64_t, 2> sizes{ipv4_.size(), ipv6_.size()};
  return sha256_hex(
      {std::as_bytes(std::span(sizes)), std::as_bytes(std::span(ipv4_)), std::as_bytes(std::span(ipv6_))});
}

std::uint32_t PrefixList::checksum() const {
  const auto crc_of = [](std::string_view bytes) {
    return static_cast<std::uint32_t>(crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()));
  };
  return crc_of(chars_of(std::span(ipv4_))) ^ crc_of(chars_of(std::span(ipv6_)));
}

bool PrefixList::canonical() const {
  const auto valid_ipv4 = [](std::uint64_t packed) {
    return static_cast<std::uint32_t>(packed) <= 32 && pack_ipv4(unpack_ipv4(packed)) == packed;
  };
  const auto valid_ipv6 = [](const Ipv6& packed) {
    return packed.length <= 128 && pack_ipv6(unpack_ipv6(packed)) == packed;
  };
  return std::ranges::all_of(ipv4_, valid_ipv4) && std::ranges::all_of(ipv6_, valid_ipv6) &&
         std::ranges::adjacent_find(ipv4_, std::greater_equal()) == ipv4_.end() &&
         std::ranges::adjacent_find(ipv6_, std::greater_equal()) == ipv6_.end();
}

std::string PrefixList::pack() const {
  const PackedHeader header{kPackedVersion, static_cast<std::uint32_t>(ipv4_.size()),
                            static_cast<std::uint32_t>(ipv6_.size()), checksum()};
  return fmt::format("{}{}{}{}", kPackedMagic, chars_of(std::span(&header, 1)), chars_of(std::span(ipv4_)),
                     chars_of(std::span(ipv6_)));
}

PrefixList PrefixList::unpack(std::istream& in, std::size_t size) {
  constexpr const char* kDamaged = "the packed prefix list is damaged or cut short; copy it again from another node";
  PackedHeader header{};
  in.ignore(kPackedMagic.size());
  fill(in, std::span(&header, 1));
  if (in && header.version != kPackedVersion) {
    throw Error(
        fmt::format("the packed prefix list is version {}, and this release reads {}", header.version, kPackedVersion));
  }
  if (std::uint64_t{header.ipv4_count} + header.ipv6_count > kMaxKeys ||
      size != kPackedMagic.size() + sizeof header + header.ipv4_count * sizeof(std::uint64_t) +
                  header.ipv6_count * sizeof(Ipv6)) {
    throw Error(kDamaged);
  }
  PrefixList list;
  list.ipv4_.resize(header.ipv4_count);
  list.ipv6_.resize(header.ipv6_count);
  fill(in, std::span(list.ipv4_));
  fill(in, std::span(list.ipv6_));
  if (!in || list.checksum() != header.checksum || !list.canonical()) {
    throw Error(kDamaged);
  }
  return list;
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

}  // namespace tallycast::detector
