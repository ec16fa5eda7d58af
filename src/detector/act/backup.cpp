#include "detector/act/backup.hpp"

#include <algorithm>
#include <fstream>
#include <limits>
#include <map>
#include <tuple>

#include "detector/act/config.hpp"

namespace tallycast::act {
namespace {

constexpr std::uint32_t kKeys = 2 * kMostBansByHand;

// bytes:   an IPv4 address, a key or a group's hash (32), prefix length (8), version (24)
// packets: packets a second (32), check (16), the bits below (16)
// An IPv6 address fills the next key.
/// Without it the record is one of release 0.2.0, which names a key, and has a longer check in place of later bits.
constexpr std::uint64_t kVersion2 = 0x04;
constexpr std::uint64_t kIsRoute = 0x10;
constexpr std::uint64_t kIsSum = 0x20;
constexpr std::uint64_t kInForce = 0x40;
constexpr std::uint64_t kPresent = 0x80;
constexpr std::uint64_t kIsIpv6 = 0x100;
constexpr std::uint64_t kIsOrder = 0x200;
/// An order to leave a prefix alone, or a ban whose script had yet to start.
constexpr std::uint64_t kIdle = 0x400;
constexpr std::uint64_t kCheckMask = 0xFFFF'0000;
constexpr std::uint64_t kVersion1CheckMask = 0xFFFF'FF00;
constexpr std::uint64_t kVersionMask = 0xFF'FFFF;

/// Not linear, or a sum of valid records would be valid.
std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31U)) * 0x9E37'79B9'7F4A'7C15;
  return value ^ (value >> 29U);
}

std::uint64_t check_of(const Counts& head, const Counts& address) {
  return mix(mix(mix(head.bytes + mix(address.bytes + mix(address.packets))) + head.packets));
}

std::optional<Target> sum_with_hash(std::uint32_t id, const Policy& policy) {
  for (const Group& group : policy.groups) {
    std::uint64_t hash = 1;
    for (const unsigned char c : group.name) {
      hash = mix(hash + c);
    }
    if (static_cast<std::uint32_t>(hash) == id) {
      return Target{.group = group.name};
    }
  }
  return std::nullopt;
}

/// A record without its check.
struct Stored {
  Counts head;
  Counts ipv6;

  [[nodiscard]] bool has(std::uint64_t bit) const { return (head.packets & bit) != 0; }
  /// Of two on one subject, the greater stands.
  [[nodiscard]] auto rank() const { return std::tuple(head.bytes & kVersionMask, !has(kInForce)); }

  [[nodiscard]] std::optional<Target> target(const Policy& policy, const ingest::PrefixTable& table) const {
    const auto id = static_cast<std::uint32_t>(head.bytes >> 32U);
    if (has(kIsSum)) {
      return has(kIsOrder) ? std::nullopt : sum_with_hash(id, policy);
    }
    if (!has(kVersion2)) {
      const std::optional<ingest::Prefix> prefix = table.prefix_of(Key{id});
      return prefix ? std::optional(Target{prefix}) : std::nullopt;
    }
    const ingest::Address address =
        has(kIsIpv6) ? ingest::Address::ipv6(ipv6.bytes, ipv6.packets) : ingest::Address::ipv4(id);
    const unsigned length = static_cast<std::uint8_t>(head.bytes >> 24U);
    return length > address.width() ? std::nullopt : std::optional(Target{ingest::Prefix(address, length)});
  }
};

std::optional<Stored> first_in(std::span<const Counts> counters) {
  const std::uint64_t check_mask = (counters[0].packets & kVersion2) != 0 ? kCheckMask : kVersion1CheckMask;
  Stored stored{{counters[0].bytes, counters[0].packets & ~check_mask}};
  stored.ipv6 = stored.has(kIsIpv6) && counters.size() > 1 ? counters[1] : Counts{};
  const bool is_sound = ((check_of(stored.head, stored.ipv6) ^ counters[0].packets) & check_mask) == 0;
  return stored.has(kPresent) && is_sound ? std::optional(stored) : std::nullopt;
}

}  // namespace

std::vector<Counts> encode_backup(std::span<const ingest::Prefix> bans) {
  std::vector<Counts> counters;
  for (const ingest::Prefix& prefix : bans) {
    const ingest::Address& address = prefix.address();
    const bool is_ipv6 = prefix.family() == ingest::Family::kIpv6;
    const Counts ipv6 = is_ipv6 ? Counts{address.high, address.low} : Counts{};
    Counts head{std::uint64_t{address.ipv4_bits()} << 32U | prefix.length() << 24U,
                kPresent | kVersion2 | kInForce | kIsOrder | (is_ipv6 ? kIsIpv6 : 0)};
    head.packets |= check_of(head, ipv6) & kCheckMask;
    counters.push_back(head);
    if (is_ipv6) {
      counters.push_back(ipv6);
    }
  }
  counters.resize(kKeys);
  return counters;
}

std::vector<Record> decode_backup(std::span<const Counts> counters, const Policy& policy,
                                  const ingest::PrefixTable& table, Time now) {
  std::map<std::pair<Target, bool>, Stored> standing;
  for (std::size_t key = 0; key < counters.size(); ++key) {
    const std::optional<Stored> stored = first_in(counters.subspan(key));
    key += stored && stored->has(kIsIpv6) ? 1 : 0;
    // Routes follow from the bans.
    if (const auto target = stored && !stored->has(kIsRoute) ? stored->target(policy, table) : std::nullopt) {
      Stored& best = standing.try_emplace({*target, stored->has(kIsOrder)}, *stored).first->second;
      best = stored->rank() > best.rank() ? *stored : best;
    }
  }
  std::vector<Record> records;
  for (const auto& [subject, stored] : standing) {
    const auto& [target, is_order] = subject;
    Record record{.subject = {is_order ? RecordKind::kOrder : RecordKind::kBanLine, target},
                  .stamp = 1,
                  .on = !is_order || !stored.has(kIdle),
                  .since = 1,
                  .at = now,
                  .packets_per_s = static_cast<std::uint32_t>(stored.head.packets >> 32U)};
    if (stored.has(kInForce)) {
      records.push_back(record);
    }
    if (stored.has(kInForce) && !is_order && target.prefix && !stored.has(kIdle)) {
      record.subject.kind = RecordKind::kScript;
      records.push_back(record);
    }
  }
  return records;
}

std::filesystem::path old_notes_in(const std::filesystem::path& folder) {
  return folder.empty() ? folder : folder / "action-notes";
}

std::vector<Counts> read_old_notes(const std::filesystem::path& folder) {
  std::ifstream in(old_notes_in(folder), std::ios::binary);
  // Two lines name the format and the file.
  in.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  in.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  std::vector<Counts> counters;
  for (Counts counts; in.read(reinterpret_cast<char*>(&counts), sizeof counts);) {
    counters.push_back(counts);
  }
  return counters;
}

Backup::Backup(Variable variable) : variable_(variable), keys_(kKeys) {
  std::ranges::generate(keys_, [key = 0U]() mutable { return Key{key++}; });
}

bool Backup::keep(std::span<const ingest::Prefix> bans) {
  if (outcome_.valid()) {
    if (outcome_.wait_for(Duration::zero()) == std::future_status::ready) {
      outcome_ = {};
      last_outcome_ = Clock::now();
    }
    return false;
  }
  const std::optional<Reading> reading = read();
  // The reading must hold the last difference, or that would be published twice.
  if (!reading || !reading->freshness().age || reading->at() - *reading->freshness().age <= last_outcome_) {
    return false;
  }
  const std::vector<Counts> wanted = encode_backup(bans);
  std::vector<Entry> differences;
  for (const Key key : keys_) {
    const Counts& held = reading->even_if_stale()[raw(key)];
    if (const Counts& next = wanted[raw(key)]; next != held) {
      differences.push_back({key, {next.bytes - held.bytes, next.packets - held.packets}});
    }
  }
  if (!differences.empty()) {
    outcome_ = variable_.publish(differences);
  }
  return differences.empty();
}

}  // namespace tallycast::act
