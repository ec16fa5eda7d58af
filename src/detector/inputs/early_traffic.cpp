#include "detector/inputs/early_traffic.hpp"

#include <utility>

#include "detector/prefixes/matcher.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::ingest {

bool EarlyTraffic::is_settled(Key key) const { return key != kNoKey && table_.is_confirmed(key); }

void EarlyTraffic::follow(PrefixTable table) {
  table_ = std::move(table);
  for (Destination& destination : destinations_) {
    destination.counts = is_settled(destination.key) ? Counts{} : destination.counts;
  }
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
  }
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

}  // namespace tallycast::ingest
