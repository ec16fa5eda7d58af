#include "detector/act/backup.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "detector/act/config.hpp"

namespace tallycast::act {
namespace {

constexpr std::uint32_t kKeys = 2 * kMostBansByHand;
constexpr std::size_t kSlots = kKeys / 2;
/// Enough for an attempt that is still on its way. The rest of the room is for unbans.
constexpr std::size_t kMostRequests = 512;
/// These may be waiting to be confirmed. Each has freed the room of its ban, so they go before the requests.
constexpr std::size_t kNewUnbans = 256;
constexpr int kLongestPauseMs = 200;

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
  [[nodiscard]] bool is_stamped() const { return has(kVersion2) && has(kStamped); }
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
    return prefix() ? std::optional(Target{prefix()}) : std::nullopt;
  }

  [[nodiscard]] std::optional<ingest::Prefix> prefix() const {
    const ingest::Address address = has(kIsIpv6) ? ingest::Address::ipv6(ipv6.bytes, ipv6.packets)
                                                 : ingest::Address::ipv4(static_cast<std::uint32_t>(head.bytes >> 32U));
    const unsigned length = static_cast<std::uint8_t>(head.bytes >> kVersionBits);
    return length > address.width() ? std::nullopt : std::optional(ingest::Prefix(address, length));
  }
};

std::optional<Stored> first_in(std::span<const Counts> counters) {
  const std::uint64_t check_mask = (counters[0].packets & kVersion2) != 0 ? kCheckMask : kVersion1CheckMask;
  Stored stored{{counters[0].bytes, counters[0].packets & ~check_mask}};
  stored.ipv6 = stored.has(kIsIpv6) && counters.size() > 1 ? counters[1] : Counts{};
  const bool is_sound = ((check_of(stored.head, stored.ipv6) ^ counters[0].packets) & check_mask) == 0;
  return stored.has(kPresent) && is_sound ? std::optional(stored) : std::nullopt;
}

std::array<Counts, 2> slot_for(const Record& record) {
  const std::uint64_t time = (record.stamp + 1) >> kIdBits;
  Counts head{time & kVersionMask, (time >> kVersionBits) << 32U | kPresent | kVersion2 | kStamped};
  Counts rest;
  const bool is_dated = !record.on && record.at > kLongAgo + std::chrono::years(10);
  head.packets |= is_dated && record.subject.kind != RecordKind::kRequest ? kDated : 0;
  if (record.subject.kind == RecordKind::kOrder) {
    const ingest::Prefix& prefix = *record.subject.target.prefix;
    const bool is_ipv6 = prefix.family() == ingest::Family::kIpv6;
    rest = is_ipv6 ? Counts{prefix.address().high, prefix.address().low} : Counts{};
    head.bytes |= std::uint64_t{prefix.address().ipv4_bits()} << 32U | prefix.length() << kVersionBits;
    head.packets |= kIsOrder | (record.on ? kInForce : 0) | (is_ipv6 ? kIsIpv6 : 0);
  } else if (record.subject.kind == RecordKind::kRequest) {
    rest.bytes = record.subject.name;
    head.packets |= kIsRoute | kIsIpv6 | (record.text.empty() ? kInForce : 0);
  } else {
    head.packets |= kIsRoute;
  }
  head.packets |= check_of(head, rest) & kCheckMask;
  return {head, rest};
}

std::optional<Record> record_in(std::span<const Counts> slot, Time now = {}, Duration wall = {}) {
  const std::optional<Stored> stored = first_in(slot);
  if (!stored || !stored->is_stamped()) {
    return std::nullopt;
  }
  const std::uint64_t time = (stored->head.packets >> 32U) << kVersionBits | (stored->head.bytes & kVersionMask);
  Record record{.stamp = time == 0 ? 1 : (time << kIdBits) - 1, .at = kLongAgo};
  record.since = record.stamp;
  if (!stored->has(kIsRoute)) {
    record.subject.target.prefix = stored->prefix();
    record.on = stored->has(kInForce);
  } else if (stored->has(kIsIpv6)) {
    record.subject = {.kind = RecordKind::kRequest, .name = stored->ipv6.bytes};
    record.text = stored->has(kInForce) ? "" : "the order was refused";
  } else {
    record.subject.kind = RecordKind::kSweep;
  }
  const bool is_sound = time < kLastStamp >> kIdBits && (stored->has(kIsRoute) || record.subject.target.prefix);
  // One from the future would void the next floods too.
  if (is_sound && stored->has(kDated) && std::cmp_less_equal(time, wall / kStampUnit)) {
    record.at = now - wall + kStampUnit * static_cast<Duration::rep>(time);
  }
  return is_sound ? std::optional(record) : std::nullopt;
}

/// Leaves the bans, the last unban, the sweep, the other new unbans, the newest requests and older unbans, in this
/// order, as far as there is room.
void choose(std::vector<Record>& orders) {
  const auto rank = [](const Record& it) { return std::tuple(it.on, it.subject.kind, it.stamp); };
  std::ranges::stable_sort(orders, std::greater(), rank);
  std::size_t requests = 0;
  std::erase_if(
      orders, [&](const Record& it) { return it.subject.kind == RecordKind::kRequest && ++requests > kMostRequests; });
  const auto rest = std::ranges::find(orders, false, &Record::on);
  const auto unbans =
      std::find_if(rest, orders.end(), [](const Record& it) { return it.subject.kind == RecordKind::kOrder; });
  const auto others = std::rotate(rest, unbans, std::ranges::next(unbans, kNewUnbans, orders.end()));
  if (others != rest && others != orders.end() && others->subject.kind == RecordKind::kSweep) {
    std::rotate(rest + 1, others, others + 1);
  }
  orders.resize(std::min(orders.size(), kSlots));
}

}  // namespace

std::uint64_t stamp_in_backup(std::uint64_t stamp) {
  const std::uint64_t time = (stamp + 1) >> kIdBits;
  return time == 0 ? std::min<std::uint64_t>(stamp, 1) : (time << kIdBits) - 1;
}

bool is_from_backup(const Record& record) { return record.stamp == stamp_in_backup(record.stamp); }

std::vector<Counts> encode_backup(std::vector<Record> orders, std::span<const Counts> held, std::uint16_t writer) {
  choose(orders);
  std::map<Subject, std::size_t> places;
  for (std::size_t key = 0; key + 1 < held.size(); key += 2) {
    if (const std::optional<Record> record = record_in(held.subspan(key))) {
      places.try_emplace(record->subject, key);
    }
  }
  std::vector<Counts> counters(kKeys);
  const auto put = [&](const Record& record, std::size_t key) {
    std::ranges::copy(slot_for(record), std::span(counters).subspan(key).begin());
  };
  for (const Record& record : orders) {
    if (const auto place = places.find(record.subject); place != places.end()) {
      put(record, place->second);
    }
  }
  std::size_t free = 2 * (mix(writer) % kSlots);
  for (const Record& record : orders) {
    if (!places.contains(record.subject)) {
      for (; counters[free] != Counts{}; free = (free + 2) % kKeys) {
      }
      put(record, free);
    }
  }
  return counters;
}

std::vector<Record> forgotten_unbans(std::span<const Counts> counters, const Board& board) {
  std::set<Subject> held;
  std::optional<Record> oldest_unban;
  std::uint64_t newest = 0;
  bool is_spoilt = false;
  for (std::size_t key = 0; key + 1 < counters.size(); key += 2) {
    if (counters[key] == Counts{}) {
      return {};
    }
    const std::optional<Record> record = record_in(counters.subspan(key));
    is_spoilt = is_spoilt || !record;
    if (record && record->subject.kind == RecordKind::kOrder) {
      held.insert(record->subject);
      newest = std::max(newest, record->stamp);
      if (!record->on && (!oldest_unban || record->stamp < oldest_unban->stamp)) {
        oldest_unban = record;
      }
    }
  }
  // A spoilt record may be that of a ban, so a board that has kept up with the unbans is believed.
  if (is_spoilt && (!oldest_unban || board.ordered_at(oldest_unban->subject.target.prefix) >= oldest_unban->stamp)) {
    return {};
  }
  // Bans get their places first, so one that stood when a later order was written would be there.
  const std::uint64_t complete_until = oldest_unban ? oldest_unban->stamp : newest;
  std::vector<Record> unbans;
  for (const Record& order : board.of(RecordKind::kOrder)) {
    if (order.on && order.stamp < complete_until && !held.contains(order.subject)) {
      unbans.push_back(lifting(order));
    }
  }
  return unbans;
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

std::vector<Record> decode_backup(std::span<const Counts> counters, const Policy& policy,
                                  const ingest::PrefixTable& table, Time now, Duration wall,
                                  std::span<const std::uint16_t> owners) {
  std::map<std::pair<Target, bool>, Stored> standing;
  // Each host that ran the ban script must run the unban script.
  std::map<Target, decltype(Record::history)> holders;
  std::vector<Record> records;
  for (std::size_t key = 0; key < counters.size(); ++key) {
    if (std::optional<Record> record = key % 2 == 0 ? record_in(counters.subspan(key), now, wall) : std::nullopt) {
      records.push_back(std::move(*record));
      ++key;
      continue;
    }
    std::optional<Stored> stored = first_in(counters.subspan(key));
    const std::size_t bank = key / (kKeys / kMaxActors);
    key += stored && stored->has(kIsIpv6) ? 1 : 0;
    // Routes follow from the bans.
    if (const auto target =
            stored && !stored->has(kIsRoute) && !stored->is_stamped() ? stored->target(policy, table) : std::nullopt) {
      if (stored->has(kInForce) && !stored->has(kIsOrder) && !stored->has(kIdle) && bank < owners.size()) {
        holders[*target][owners[bank]] = 1;
      }
      Stored& best = standing.try_emplace({*target, stored->has(kIsOrder)}, *stored).first->second;
      best = stored->rank() > best.rank() ? *stored : best;
    }
  }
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

Backup::Backup(Variable variable, std::uint16_t writer) : variable_(variable), writer_(writer), keys_(kKeys) {
  std::ranges::generate(keys_, [key = 0U]() mutable { return Key{key++}; });
}

std::optional<Backup::Copy> Backup::read() const {
  const std::optional<Reading> reading = variable_.read(keys_);
  if (!reading) {
    return std::nullopt;
  }
  const std::optional<Duration> age = reading->freshness().age;
  return Copy{{reading->even_if_stale().begin(), reading->even_if_stale().end()},
              age ? reading->at() - *age : kLongAgo};
}

void Backup::take_outcome() {
  if (outcome_.valid() && outcome_.wait_for(Duration::zero()) == std::future_status::ready) {
    last_outcome_ = Clock::now() + pause_;
    if (outcome_.get().outcome == Outcome::kUnknown) {
      last_unknown_ = Clock::now();
    }
  }
}

bool Backup::is_saved(const Copy& held) {
  take_outcome();
  return !outcome_.valid() && held.time >= last_unknown_;
}

bool Backup::may_write(const Copy& held) {
  take_outcome();
  return !outcome_.valid() && held.time > last_outcome_;
}

bool Backup::keep(std::vector<Record> orders, const Copy& held, bool is_contested) {
  const std::vector<Counts> wanted = encode_backup(std::move(orders), held.counters, writer_);
  std::vector<Entry> differences;
  for (const Key key : keys_) {
    const Counts& old = held.counters[raw(key)];
    if (const Counts& next = wanted[raw(key)]; next != old) {
      differences.push_back({key, {next.bytes - old.bytes, next.packets - old.packets}});
    }
  }
  if (!differences.empty()) {
    outcome_ = variable_.publish(differences);
    pause_ = std::chrono::milliseconds(is_contested ? random_() % kLongestPauseMs : 0);
  }
  return differences.empty();
}

}  // namespace tallycast::act
