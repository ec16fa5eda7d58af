#include "migrations/bans/old_orders.hpp"

#include <algorithm>
#include <fstream>
#include <limits>
#include <map>
#include <tuple>
#include <utility>

#include "detector/bans/command.hpp"
#include "detector/bans/message.hpp"
#include "detector/policy/config.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint32_t kKeys = 16'384;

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
/// The record starts at an even key, and has its stamp's time in place of the packets a second and the version.
/// With kIsRoute, which release 0.4.0 passes over, it is a sweep, or else a request whose digest fills the next key.
/// Release 0.3.0 described a Flowspec rule with the four bits below this one.
constexpr std::uint64_t kStamped = 0x8000;
/// With kStamped, an unban or a sweep that holds against the floods that had begun at the time of its stamp.
constexpr std::uint64_t kDated = 0x1000;
constexpr unsigned kVersionBits = 24;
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

std::optional<BanTarget> sum_with_hash(std::uint32_t id, const Policy& policy) {
  for (const Group& group : policy.groups) {
    std::uint64_t hash = 1;
    for (const unsigned char c : group.name) {
      hash = mix(hash + c);
    }
    if (static_cast<std::uint32_t>(hash) == id) {
      return BanTarget{.group = group.name};
    }
  }
  return std::nullopt;
}

/// A record without its check.
struct Stored {
  Counts head;
  Counts ipv6;

  [[nodiscard]] bool has(std::uint64_t bit) const { return (head.packets & bit) != 0; }
  [[nodiscard]] bool is_stamped() const { return has(kVersion2) && has(kStamped); }
  /// Of two on one subject, the greater stands.
  [[nodiscard]] auto rank() const { return std::tuple(head.bytes & kVersionMask, !has(kInForce)); }

  [[nodiscard]] std::optional<BanTarget> target(const Policy& policy, const PrefixTable& table) const {
    const auto id = static_cast<std::uint32_t>(head.bytes >> 32U);
    if (has(kIsSum)) {
      return has(kIsOrder) ? std::nullopt : sum_with_hash(id, policy);
    }
    if (!has(kVersion2)) {
      const std::optional<Prefix> prefix = table.prefix_of(Key{id});
      return prefix ? std::optional(BanTarget{prefix}) : std::nullopt;
    }
    return prefix() ? std::optional(BanTarget{prefix()}) : std::nullopt;
  }

  [[nodiscard]] std::optional<Prefix> prefix() const {
    const Address address = has(kIsIpv6) ? Address::ipv6(ipv6.bytes, ipv6.packets)
                                         : Address::ipv4(static_cast<std::uint32_t>(head.bytes >> 32U));
    const unsigned length = static_cast<std::uint8_t>(head.bytes >> kVersionBits);
    return length > address.width() ? std::nullopt : std::optional(Prefix(address, length));
  }
};

std::optional<Stored> first_in(std::span<const Counts> counters) {
  const std::uint64_t check_mask = (counters[0].packets & kVersion2) != 0 ? kCheckMask : kVersion1CheckMask;
  Stored stored{{counters[0].bytes, counters[0].packets & ~check_mask}};
  stored.ipv6 = stored.has(kIsIpv6) && counters.size() > 1 ? counters[1] : Counts{};
  const bool is_sound = ((check_of(stored.head, stored.ipv6) ^ counters[0].packets) & check_mask) == 0;
  return stored.has(kPresent) && is_sound ? std::optional(stored) : std::nullopt;
}

std::optional<OutputRecord> record_in(std::span<const Counts> slot, Time now, Duration wall) {
  const std::optional<Stored> stored = first_in(slot);
  if (!stored || !stored->is_stamped()) {
    return std::nullopt;
  }
  const std::uint64_t time = (stored->head.packets >> 32U) << kVersionBits | (stored->head.bytes & kVersionMask);
  OutputRecord record{.stamp = time == 0 ? 1 : (time << kIdBits) - 1, .at = kAgesAgo};
  record.since = record.stamp;
  if (!stored->has(kIsRoute)) {
    record.subject = {RecordKind::kOldOrder, {stored->prefix()}};
    record.on = stored->has(kInForce);
  } else if (stored->has(kIsIpv6)) {
    record.subject = {.kind = RecordKind::kOldRequest, .name = stored->ipv6.bytes};
    record.failed = !stored->has(kInForce);
  } else {
    record.subject.kind = RecordKind::kOldUnbanOfAll;
  }
  const bool is_sound = time < kLastStamp >> kIdBits && (stored->has(kIsRoute) || record.subject.target.prefix);
  // One from the future would void the next floods too.
  if (is_sound && stored->has(kDated) && std::cmp_less_equal(time, wall / kStampUnit)) {
    record.at = now - wall + kStampUnit * static_cast<Duration::rep>(time);
  }
  return is_sound ? std::optional(record) : std::nullopt;
}

}  // namespace

OrderSet convert_old_orders(std::span<const OutputRecord> records) {
  OrderSet orders;
  std::vector<OrderSet::Request> requests;
  for (const OutputRecord& record : records) {
    const auto& [kind, target, filter, name] = record.subject;
    if (kind == RecordKind::kOldRequest) {
      requests.push_back({name, record.failed, record.stamp});
    }
    if (kind != RecordKind::kOldOrder && kind != RecordKind::kOldUnbanOfAll) {
      continue;
    }
    // The variable has only the time of a stamp, which is read as the last stamp before that time.
    const std::uint64_t time = (record.stamp + 1) >> kIdBits;
    const bool is_from_variable = record.stamp == 1 || record.stamp + 1 == time << kIdBits;
    const OrderId id{name_of(target.prefix ? target.prefix->to_string() : "all"), 2 * time + (record.on ? 1 : 2)};
    if (!orders.has_seen(id)) {
      orders.add(target.prefix, {.kind = record.on ? Order::Kind::kBan : Order::Kind::kExemption,
                                 .id = id,
                                 .stamp = record.stamp,
                                 .since = record.since,
                                 .given = record.at,
                                 .dating = is_from_variable ? Order::Dating::kFromRegister : Order::Dating::kOverReboot,
                                 .lasts = record.on ? Duration::zero() : kDefaultExemption});
    }
  }
  orders.add(std::move(requests));
  return orders;
}

std::optional<Key> key_named_by(const Counts& record) {
  const std::optional<Stored> stored = (record.packets & kVersion2) == 0 ? first_in({&record, 1}) : std::nullopt;
  return stored && !stored->has(kIsSum) ? std::optional(Key{static_cast<std::uint32_t>(record.bytes >> 32U)})
                                        : std::nullopt;
}

Counts with_key(const Counts& record, Key key) {
  Counts head{std::uint64_t{raw(key)} << 32U | (record.bytes & UINT32_MAX), record.packets & ~kVersion1CheckMask};
  head.packets |= check_of(head, {}) & kVersion1CheckMask;
  return head;
}

std::vector<OutputRecord> OldBackup::decode(std::vector<Counts> counters, std::span<const Counts> notes, Time now,
                                            Duration wall) const {
  // The notes follow the banks. Renumbering brings the variable up to date, but not them.
  std::vector<std::uint16_t> owners = actors;
  owners.resize(kMaxActors + 1, reader);
  const bool is_renumbered = numbering_of(table->schema()) != 0;
  counters.resize(kKeys);
  std::ranges::copy_if(notes, std::back_inserter(counters),
                       [&](const Counts& note) { return !is_renumbered || !key_named_by(note); });
  std::map<std::pair<BanTarget, bool>, Stored> standing;
  // Each host that ran the ban script must run the unban script.
  std::map<BanTarget, decltype(OutputRecord::history)> holders;
  std::vector<OutputRecord> records;
  for (std::size_t key = 0; key < counters.size(); ++key) {
    if (std::optional<OutputRecord> record =
            key % 2 == 0 ? record_in(std::span(counters).subspan(key), now, wall) : std::nullopt) {
      records.push_back(std::move(*record));
      ++key;
      continue;
    }
    std::optional<Stored> stored = first_in(std::span(counters).subspan(key));
    const std::size_t bank = key / (kKeys / kMaxActors);
    key += stored && stored->has(kIsIpv6) ? 1 : 0;
    // Routes follow from the bans.
    if (const auto target = stored && !stored->has(kIsRoute) && !stored->is_stamped() ? stored->target(*policy, *table)
                                                                                      : std::nullopt) {
      if (stored->has(kInForce) && !stored->has(kIsOrder) && !stored->has(kIdle) && bank < owners.size()) {
        holders[*target][owners[bank]] = 1;
      }
      Stored& best = standing.try_emplace({*target, stored->has(kIsOrder)}, *stored).first->second;
      best = stored->rank() > best.rank() ? *stored : best;
    }
  }
  for (const auto& [subject, stored] : standing) {
    const auto& [target, is_order] = subject;
    OutputRecord record{.subject = {is_order ? RecordKind::kOldOrder : RecordKind::kBanLine, target},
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
      // Those releases did not say whether there was a script, or which.
      record.in_doubt = true;
      record.history = holders[target];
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

bool has_old_backup(const Cluster& cluster) {
  const auto found = std::ranges::find(cluster.variables, kOldVariable, &VariableSpec::name);
  return found != cluster.variables.end() && found->keys >= kKeys;
}

std::optional<std::vector<Counts>> read_old_backup(const Replica& replica) {
  std::vector<Key> keys(kKeys);
  std::ranges::generate(keys, [key = 0U]() mutable { return Key{key++}; });
  const std::optional<Reading> reading = replica.variable(kOldVariable).read(keys);
  if (!reading) {
    return std::nullopt;
  }
  // Nothing writes the variable any more, so a stale copy lacks nothing.
  return std::vector(reading->even_if_stale().begin(), reading->even_if_stale().end());
}

}  // namespace tallycast::detector
