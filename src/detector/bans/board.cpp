#include "detector/bans/board.hpp"

#include <algorithm>
#include <set>
#include <tuple>

namespace tallycast::detector {
namespace {

/// An ingress that comes and goes twice a second for ten minutes gives each of four actors a quarter of these.
constexpr std::size_t kMostSpells = 4800;

OutputRecord joined(const OutputRecord& a, const OutputRecord& b) {
  OutputRecord record = a.stamp >= b.stamp ? a : b;
  const OutputRecord& earlier = a.stamp >= b.stamp ? b : a;
  if (earlier.runner && earlier.on != record.on && earlier.history.contains(*earlier.runner) &&
      record.history[*earlier.runner] < earlier.history.at(*earlier.runner)) {
    record.unseen_until = std::max(record.unseen_until, std::optional(earlier.until));
  }
  for (const auto& [actor, stamp] : earlier.history) {
    record.history[actor] = std::max(record.history[actor], stamp);
  }
  const bool a_knows_all = a.history == record.history;
  const bool b_knows_all = b.history == record.history;
  record.in_doubt = a_knows_all || b_knows_all ? (a_knows_all && a.in_doubt) || (b_knows_all && b.in_doubt)
                                               : a.on != b.on || a.in_doubt || b.in_doubt;
  return record;
}

// Times move a little on their way between actors, which is no news.
bool same(const OutputRecord& a, const OutputRecord& b) {
  return a.stamp == b.stamp && a.on == b.on && a.history == b.history && a.in_doubt == b.in_doubt;
}

}  // namespace

void BanBoard::merge(OutputRecord record, std::uint64_t source) {
  const BanSubject subject = record.subject;
  const OutputRecord* const own = records_.find(subject);
  // One that was pruned would go round the actors, since each would take it for new.
  if (own == nullptr && !record.is_open() && record.stamp < kept_from_[subject.kind]) {
    return;
  }
  if (subject.kind == RecordKind::kOldOrder || subject.kind >= RecordKind::kOldRequest) {
    return;
  }
  if (own != nullptr) {
    const OutputRecord offered = std::exchange(record, joined(*own, record));
    if (same(record, *own)) {
      return;
    }
    source = same(record, offered) ? source : 0;
  }
  latest_stamp_ = std::max(latest_stamp_, record.stamp);
  records_.put(subject, std::move(record), ++serial_, source);
}

// What pruning would drop is not taken in either, or it would go round the actors.
void BanBoard::merge(Leases offered, Time now, std::uint64_t source) {
  for (Spell& spell : offered.spells) {
    const std::uint64_t number = spell.number;
    if (const Spell* own = spells_.find(number); own != nullptr ? own->stamp < spell.stamp : spell.kept_until >= now) {
      latest_stamp_ = std::max(latest_stamp_, spell.stamp);
      spells_.put(number, std::move(spell), ++serial_, source);
      hearing_.reset();
    }
  }
  for (Lease& lease : offered.leases) {
    const Lease::Key key = lease.key();
    const bool lacks_room = is_full_ && lease.lingers(now) && leases_of(key.first).empty();
    if (const Lease* own = find(key); own != nullptr ? own->stamp < lease.stamp : !lacks_room && !is_over(lease, now)) {
      latest_stamp_ = std::max(latest_stamp_, lease.stamp);
      leases_.put(key, std::move(lease), ++serial_, source);
      ++revision_;
    }
  }
}

void BanBoard::merge(const OrderSet& orders) {
  if (orders_.merge(orders)) {
    note_new_orders();
  }
}

void BanBoard::change_orders(const std::function<void(OrderSet&)>& change) {
  change(orders_);
  note_new_orders();
}

void BanBoard::mark_caught_up() {
  if (!std::exchange(is_caught_up_, true)) {
    note_new_orders();
    caught_up_serial_ = orders_serial_;
  }
}

void BanBoard::note_new_orders() {
  latest_stamp_ = std::max(latest_stamp_, orders_.latest_stamp());
  orders_serial_ = ++serial_;
  ++revision_;
}

const Hearing& BanBoard::hearing() const {
  if (!hearing_) {
    hearing_.emplace(spells_.changes(0, serial_, {}));
  }
  return *hearing_;
}

bool BanBoard::is_over(const Lease& lease, Time now) const {
  return now > lease.latest_end() || hearing().has_run_out(lease);
}

void BanBoard::prune_leases(Time now) {
  revision_ += leases_.erase_if([&](const Lease& it) { return is_over(it, now); });
  make_room(now);
  // Without its oldest spells, a lease only lasts longer.
  std::size_t excess = spells_.size() - std::min(spells_.size(), kMostSpells);
  const auto is_dropped = [&](const Spell& it) {
    return std::exchange(excess, excess - (excess > 0)) > 0 || it.kept_until < now;
  };
  if (spells_.erase_if(is_dropped) != 0) {
    hearing_.reset();
  }
}

void BanBoard::make_room(Time now) {
  // For each target: whether its flood goes on, and its size.
  std::vector<std::tuple<bool, double, const BanTarget*>> ranks;
  for (const Lease& lease : leases()) {
    if (ranks.empty() || *std::get<const BanTarget*>(ranks.back()) != lease.remedy.target) {
      ranks.emplace_back(false, 0, &lease.remedy.target);
    }
    auto& [goes_on, size, target] = ranks.back();
    goes_on = goes_on || !lease.lingers(now);
    size = std::max(size, lease.flood.size);
  }
  is_full_ = ranks.size() >= kMostBanned;
  if (ranks.size() <= kMostBanned) {
    return;
  }
  std::ranges::stable_sort(ranks, {},
                           [](const auto& it) { return std::pair(std::get<bool>(it), std::get<double>(it)); });
  std::set<BanTarget> dropped;
  for (const auto& [goes_on, size, target] : std::span(ranks).first(ranks.size() - kMostBanned)) {
    if (!goes_on) {
      dropped.insert(*target);
    }
  }
  revision_ += leases_.erase_if([&](const Lease& it) { return dropped.contains(it.remedy.target); });
}

void BanBoard::prune() {
  for (const RecordKind kind : {RecordKind::kScript, RecordKind::kBanLine, RecordKind::kRouteLine}) {
    if (const std::optional<std::uint64_t> oldest = oldest_to_keep(kind)) {
      kept_from_[kind] = *oldest;
      records_.erase_if(
          [&](const OutputRecord& it) { return it.subject.kind == kind && !it.is_open() && it.stamp < *oldest; });
    }
  }
}

std::optional<std::uint64_t> BanBoard::oldest_to_keep(RecordKind kind) const {
  constexpr std::size_t kMostOff = kMostKeptOff + kMostKeptOff / 10;
  if (size() <= kMostOff) {
    return std::nullopt;
  }
  std::vector<std::uint64_t> stamps;
  for (const OutputRecord& record : of(kind)) {
    if (!record.is_open()) {
      stamps.push_back(record.stamp);
    }
  }
  if (stamps.size() <= kMostOff) {
    return std::nullopt;
  }
  std::ranges::nth_element(stamps, stamps.end() - kMostKeptOff);
  return *(stamps.end() - kMostKeptOff);
}

BanBoard::Changes BanBoard::changes(std::uint64_t serial, std::size_t most,
                                    std::optional<std::uint64_t> skipped) const {
  const std::uint64_t up_to = std::min({serial_, records_.reach(serial, most, skipped),
                                        leases_.reach(serial, most, skipped), spells_.reach(serial, most, skipped)});
  return {records_.changes(serial, up_to, skipped),
          {leases_.changes(serial, up_to, skipped), spells_.changes(serial, up_to, skipped)},
          up_to};
}

}  // namespace tallycast::detector
