#include "detector/inputs/early_traffic.hpp"

#include <algorithm>
#include <utility>

#include "detector/prefixes/matcher.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {

bool EarlyTraffic::is_settled(Key key) const { return key != kNoKey && table_.is_confirmed(key); }

void EarlyTraffic::follow(PrefixTable table) {
  table_ = std::move(table);
  for (Destination& destination : destinations_) {
    destination.counts = is_settled(destination.key) ? Counts{} : destination.counts;
  }
  absl::erase_if(overflow_, [this](const auto& entry) { return is_settled(entry.first); });
}

std::optional<Key> EarlyTraffic::stand_in(const Address& address, Key key) {
  if (is_settled(key)) {
    return std::nullopt;
  }
  const std::tuple name{address.family, address.high, address.low};
  if (const auto known = stand_ins_.find(name); known != stand_ins_.end()) {
    return known->second;
  }
  if (destinations_.size() >= (key == kNoKey ? kMostAddresses / 2 : kMostAddresses)) {
    return std::nullopt;
  }
  const Key next{kMaxKeys + static_cast<std::uint32_t>(destinations_.size())};
  destinations_.push_back({address, key, {}});
  return stand_ins_[name] = next;
}

std::optional<Address> EarlyTraffic::address_of(Key key) const {
  return raw(key) < kMaxKeys ? std::nullopt : std::optional(destinations_.at(raw(key) - kMaxKeys).address);
}

void EarlyTraffic::note(const Address& address, Key key, Counts counts) {
  if (const std::optional<Key> place = stand_in(address, key)) {
    Destination& destination = destinations_[raw(*place) - kMaxKeys];
    destination.key = key;
    destination.counts += counts;
  } else if (!is_settled(key)) {
    overflow_[key] += counts;
  }
}

std::vector<Entry> EarlyTraffic::give_up(const PrefixTable& next) {
  std::vector<Entry> lost;
  if (overflow_.empty()) {
    return lost;
  }
  const auto look_at = [&](const KeyRecord& record) {
    const std::optional<Key> now = next.find(record.prefix);
    const std::optional<Key> before = table_.find(record.prefix);
    if (record.state != KeyRecord::State::kReserved && now && !next.retired(*now) &&
        (!before || table_.retired(*before))) {
      if (const auto mixed = overflow_.extract(table_.longest_around(record.prefix).value_or(kNoKey))) {
        lost.push_back({mixed.key(), mixed.mapped()});
      }
    }
  };
  std::ranges::for_each(table_.records(), look_at);
  std::ranges::for_each(next.records(), look_at);
  if (!next.keeps_keys_of(table_)) {
    for (const auto& [key, counts] : std::exchange(overflow_, {})) {
      overflow_[key == kNoKey ? key : next.heir_of(key, table_).value_or(kNoKey)] += counts;
    }
  }
  return lost;
}

std::vector<Entry> EarlyTraffic::held() const {
  std::vector<Entry> entries;
  for (const auto& [address, key, counts] : destinations_) {
    if (key != kNoKey && counts != Counts{}) {
      entries.push_back({key, counts});
    }
  }
  return entries;
}

std::vector<EarlyTraffic::Destination> EarlyTraffic::take() {
  std::vector<Destination> taken;
  for (auto& [address, key, counts] : destinations_) {
    if (counts != Counts{}) {
      taken.push_back({address, key, std::exchange(counts, {})});
    }
  }
  return taken;
}

}  // namespace tallycast::detector
