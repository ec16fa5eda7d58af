#include "detector/prefixes/key_log.hpp"

#include <endian.h>

#include <algorithm>
#include <array>
#include <bit>

namespace tallycast::detector {
namespace {

/// The low bits of an entry's first byte are a KeyRecord::State, or this.
constexpr unsigned kImported = 3;
constexpr unsigned kIsIpv6 = 4;
constexpr unsigned kHasCounts = 8;

using Octets = std::array<std::uint8_t, 16>;
using Words = std::array<std::uint64_t, 2>;

std::size_t octets_in(unsigned length) { return (length + 7) / 8; }

}  // namespace

Buffer KeyLog::encode() const {
  Buffer bytes;
  Writer write(bytes);
  for (const auto& [key, state, prefix, counts] : records) {
    const unsigned tag =
        raw(state) | (prefix.family() == Family::kIpv6 ? kIsIpv6 : 0) | (counts != Counts{} ? kHasCounts : 0);
    write(static_cast<std::uint8_t>(tag), key, static_cast<std::uint8_t>(prefix.length()));
    const auto octets = std::bit_cast<Octets>(Words{htobe64(prefix.address().high), htobe64(prefix.address().low)});
    write.append(Bytes(octets).first(octets_in(prefix.length())));
    if (counts != Counts{}) {
      write(counts.bytes, counts.packets);
    }
  }
  if (lines_imported != 0) {
    write(std::uint8_t{kImported}, lines_imported);
  }
  return bytes;
}

std::set<Key> KeyLog::changed_since_import() const {
  std::set<Key> keys;
  for (const KeyRecord& record : std::span(records).subspan(first_imported)) {
    if (record.state != KeyRecord::State::kReserved) {
      keys.insert(record.key);
    }
  }
  return keys;
}

KeyLog KeyLog::decode(Bytes bytes) {
  KeyLog log;
  Reader read(bytes);
  bool is_sound = true;
  while (is_sound && !read.rest().empty()) {
    std::uint8_t tag = 0;
    std::uint32_t number = 0;
    read(tag, number);
    if (tag == kImported) {
      log.first_imported = log.lines_imported == 0 ? log.records.size() : log.first_imported;
      log.lines_imported = std::max(log.lines_imported, number);
      continue;
    }
    std::uint8_t length = 0;
    read(length);
    Octets octets{};
    std::ranges::copy(read.take(std::min(octets_in(length), octets.size())), octets.begin());
    const auto [high, low] = std::bit_cast<Words>(octets);
    const Address address{(tag & kIsIpv6) != 0 ? Family::kIpv6 : Family::kIpv4, be64toh(high), be64toh(low)};
    Counts counts;
    if ((tag & kHasCounts) != 0) {
      read(counts.bytes, counts.packets);
    }
    is_sound = tag < 2 * kHasCounts && (tag & kImported) != kImported && length <= address.width();
    log.records.push_back({Key{number}, static_cast<KeyRecord::State>(tag & kImported), {address, length}, counts});
  }
  if (!is_sound || !read.ok()) {
    throw Error("the list of prefix changes is malformed");
  }
  return log;
}

}  // namespace tallycast::detector
