#include "detector/owners/ownership.hpp"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "detector/owners/bequests.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using State = ExporterGate::State;

constexpr Duration kUsualRest = 500ms;
constexpr Duration kRestInMove = 100ms;
/// An heir keeps datagrams for so long before it asks, so that the cut falls among them however the paths differ.
constexpr Duration kHeirListens = kPathsDiffer;
/// A holder that has not answered by then has also stopped flagging, since it is no longer declared.
constexpr Duration kHolderAnswers = kGrantLasts + 2s;
/// After a longer gap between answers, the holder may have had no witnesses either.
constexpr Duration kLongestGap = 2s;
/// From when the fences stand until no datagram that comes here can have counted at the old holder.
constexpr Duration kForcingTakes = kGrantLasts + kPathsDiffer;

OwnerCut shifted(OwnerCut cut, Duration by) {
  cut.since += by;
  cut.made += by;
  std::ranges::for_each(std::views::values(cut.ends), [by](Arrived& end) { end.time += by; });
  return cut;
}

/// Each of the router's senders may have had another holder.
void add_cut(std::optional<OwnerCut>& all, const OwnerCut& one) {
  if (!all) {
    all = one;
    return;
  }
  all->since = std::max(all->since, one.since);
  all->made = std::min(all->made, one.made);
  for (const auto& [stream, end] : one.ends) {
    Arrived& known = all->ends.try_emplace(stream, end).first->second;
    known = end.time > known.time ? end : known;
  }
}

void force(OwnerTable& table, RouterHolding& holding, std::uint16_t heir) {
  ++table.forcings[holding.holder];
  holding = {.holder = heir, .is_lent = holding.is_lent, .is_forced = true, .will = holding.will};
}

/// The replica that is to hold it.
std::uint16_t wanted_for(const Router& router, const OwnerTable& table) {
  const auto found = table.holdings.find(router.senders.front());
  return found != table.holdings.end() && found->second.is_lent ? router.standby.value_or(router.owner) : router.owner;
}

/// A new owner waits for the router to send to it. A standby that has ever heard the router does not, since the owner
/// may be gone before the next batch.
Time listening_since(const Router& router, const ExporterGate& gate, std::uint16_t id) {
  const Time kept = gate.kept().counts_since().value_or(Time::max());
  const bool is_borrowing = router.standby == id && gate.state() == State::kHeir && gate.standing().heard;
  return is_borrowing ? std::min(kept, gate.standing().expected) : kept;
}

}  // namespace

Duration Ownership::holder_answers() const { return kHolderAnswers + shards_.front()->travel(); }

bool Ownership::step(Time now) {
  if (now - answered_ > kLongestGap) {
    heir_since_.clear();
  }
  const auto table_in = [this](const Cell& cell) { return cell == cell_ ? table_ : OwnerTable::decode(cell); };
  const auto change = [&](const Cell& cell) -> std::optional<std::string> {
    const OwnerTable before = table_in(cell);
    OwnerTable table = before;
    host_->with_gates([&](ExporterGates& gates, RevisionId revision, Time time) {
      if (revision >= table.revision) {
        plan(table, gates, time);
        table.revision = table == before ? table.revision : revision;
      }
      plan_bequests(id_, table, gates);
    });
    return table == before ? std::nullopt : std::optional(table.encode(cell));
  };
  rest_ = kRestInMove;
  const std::optional<Cell> cell = shards_.front()->update(kOwnersCell, cell_, change, kOwnerCallLimit);
  if (!cell) {
    return false;
  }
  table_ = table_in(*cell);
  cell_ = *cell;
  std::erase_if(heir_since_, [this](const auto& one) {
    const auto found = table_.holdings.find(one.first);
    return found == table_.holdings.end() || found->second.heir != id_;
  });
  rest_ = kUsualRest;
  is_forcing_ = false;
  host_->with_gates([&](ExporterGates& gates, RevisionId revision, Time time) {
    answered_ = time;
    basis_.reset();
    gates.each([&](const Router& router, ExporterGate& gate) {
      follow(router, gate, revision >= table_.revision, {now, time});
      rest_ = make_bequest(gate.estate, time + host_->unix_offset()) ? Duration{} : rest_;
    });
    if (!is_stopping_) {
      inherit_bequests(id_, table_, gates, time);
    }
    gates.note_answer(now);
    const auto is_overdue = [&](Time since) { return time - since > holder_answers() - kGrantLasts; };
    if (is_forcing_ || std::ranges::any_of(std::views::values(heir_since_), is_overdue)) {
      rivals_.note_forcing();
    }
  });
  if (!is_forcing_) {
    fenced_.reset();
  } else if (!fenced_ || fenced_->first != table_.forcings) {
    raise_fences();
  }
  return true;
}

void Ownership::renew(ExporterGates& gates, const GrantBasis& basis, Time asked) const {
  if (basis == basis_) {
    gates.each([asked](const Router&, ExporterGate& gate) { gate.renew(asked); });
  }
}

bool Ownership::owes_routers(ExporterGates& gates) const {
  bool owes = false;
  gates.each([&](const Router& router, const ExporterGate& gate) {
    const bool is_to_stay = router.owner == id_ && gate.standing().is_declared;
    owes = owes || !gate.estate.unread.empty() || gate.estate.leaving;
    owes = owes || gate.state() == State::kLeaving || (gate.state() == State::kHolder && !is_to_stay);
  });
  return owes;
}

void Ownership::raise_fences() {
  fenced_.reset();
  const auto raise = [this](ControlRegister* shard) { return raise_fence(*shard, cell_.history, table_.forcings); };
  if (std::ranges::all_of(std::span(shards_).subspan(1), raise)) {
    host_->with_gates([this](ExporterGates&, RevisionId, Time time) { fenced_ = {table_.forcings, time}; });
  }
}

// Whoever comes first does this for all routers, so that replicas which start together do not queue for the cell.
void Ownership::enter_routers(OwnerTable& table, const Routers& routers) const {
  std::map<Sender, RouterHolding> entered;
  for (const Router& router : routers.all()) {
    // A new address goes with the router's others, wherever those are held.
    std::optional<RouterHolding> usual;
    for (const Sender& sender : router.senders) {
      each_overlapping(table.holdings, sender, [&](const auto& entry) { usual = entry.second; });
    }
    for (const Sender& sender : router.senders) {
      std::map<std::uint16_t, RouterHolding> by_holder;
      each_overlapping(table.holdings, sender, [&](const auto& old) { by_holder[old.second.holder] = old.second; });
      RouterHolding& holding = entered[sender] = usual.value_or(RouterHolding{.holder = router.owner});
      holding.will.reset();
      // Several holders of what is now one sender could not agree on a cut.
      for (const RouterHolding& old : std::views::values(by_holder)) {
        holding = old;
        if (by_holder.size() > 1) {
          force(table, holding, router.owner);
        }
      }
    }
  }
  // Only its holder can say that it has stopped counting a router that is no longer declared.
  for (const auto& [sender, holding] : table.holdings) {
    if (holding.holder != id_ && routers.find(sender) == nullptr) {
      entered.emplace(sender, holding);
    }
  }
  table.holdings = std::move(entered);
}

void Ownership::plan(OwnerTable& table, ExporterGates& gates, Time now) const {
  enter_routers(table, *gates.routers());
  gates.each([&](const Router& router, const ExporterGate& gate) {
    const bool is_ready = gate.state() == State::kHolder || gate.state() == State::kForcing ||
                          listening_since(router, gate, id_) <= now - (is_stopping_ ? 0s : kHeirListens);
    const bool is_lent = is_to_be_lent(router, table.holdings.at(router.senders.front()));
    std::ranges::for_each(router.senders, [&](const Sender& sender) { table.holdings.at(sender).is_lent = is_lent; });
    const std::uint16_t wanted = wanted_for(router, table);
    for (const Sender& sender : router.senders) {
      RouterHolding& holding = table.holdings.at(sender);
      const auto since = heir_since_.find(sender);
      if (holding.heir != wanted) {
        holding.heir.reset();
      }
      if (holding.holder == id_) {
        // A cut that the gate has not had shows that another replica has held the router meanwhile.
        if (!holding.cut || gate.cuts_had.contains(holding.cut->made)) {
          plan_as_holder(holding, wanted, gate, now);
        }
      } else if (wanted != id_) {
        continue;
      } else if (!holding.heir || since == heir_since_.end()) {
        holding.heir = is_ready ? std::optional(id_) : std::nullopt;
      } else if (now - since->second > holder_answers()) {
        force(table, holding, id_);
      }
    }
  });
}

// A loan that nobody has taken up ends, since a standby that is down would have to be forced away.
bool Ownership::is_to_be_lent(const Router& router, const RouterHolding& holding) const {
  if (!router.standby) {
    return false;
  }
  if (router.owner == id_) {
    return is_lending_ && (holding.holder == id_ ? !is_stopping_ : holding.is_lent);
  }
  return holding.is_lent && !(router.standby == id_ && is_stopping_);
}

void Ownership::plan_as_holder(RouterHolding& holding, std::uint16_t wanted, const ExporterGate& gate, Time now) const {
  if (holding.cut && now + host_->unix_offset() > holding.cut->made + kLongestLag) {
    holding.cut.reset();
  }
  if (holding.is_forced) {
    if (fenced_ && fenced_->first == table_.forcings && gate.state() == State::kForcing &&
        now >= fenced_->second + kForcingTakes) {
      holding.is_forced = false;
      holding.cut = shifted({.since = fenced_->second + kGrantLasts, .made = now}, host_->unix_offset());
    }
  } else if (gate.state() == State::kLeaving && wanted != id_ && (holding.heir || is_stopping_)) {
    holding = {.holder = wanted,
               .is_lent = holding.is_lent,
               .cut = shifted(gate.cut(), host_->unix_offset()),
               .will = holding.will};
  }
}

void Ownership::follow(const Router& router, ExporterGate& gate, bool is_current, Period step) {
  std::vector<const Entry*> own;
  bool has_other_holder = false;
  bool is_unknown = false;
  for (const Sender& sender : router.senders) {
    is_unknown = is_unknown || (is_current && !table_.holdings.contains(sender));
    each_overlapping(table_.holdings, sender, [&](const auto& entry) {
      const RouterHolding& holding = entry.second;
      has_other_holder = has_other_holder || holding.holder != id_;
      if (holding.holder == id_) {
        own.push_back(&entry);
      } else if (holding.heir == id_) {
        heir_since_.try_emplace(entry.first, step.to);
      }
    });
  }
  const bool is_declared = wanted_for(router, table_) == id_;
  gate.declare(is_declared, step.to);
  if (is_unknown) {
    // It was declared during this step.
    rest_ = {};
  } else if (own.empty() || (has_other_holder && !is_current)) {
    gate.yield(step.from);
    rest_ = is_declared && gate.standing().heard ? std::min(rest_, kRestInMove) : rest_;
  } else if (std::ranges::any_of(own, [](const Entry* entry) { return entry->second.is_forced; })) {
    // It cannot pass the router on yet, so an heir will force it away in turn.
    const bool has_heir = std::ranges::any_of(own, [](const Entry* entry) { return entry->second.heir.has_value(); });
    gate.force(has_heir ? gate.standing().confirmed : step.from);
    is_forcing_ = true;
    rest_ = std::min(rest_, kRestInMove);
  } else {
    hold(router, own, gate, is_current, step);
  }
}

void Ownership::hold(const Router& router, std::span<const Entry* const> own, ExporterGate& gate, bool is_current,
                     Period step) {
  const bool is_declared = gate.standing().is_declared;
  std::optional<OwnerCut> cut;
  bool has_heir = false;
  std::set<Time> cuts;
  for (const Entry* const entry : own) {
    const RouterHolding& holding = entry->second;
    has_heir = has_heir || holding.heir;
    if (holding.cut && cuts.insert(holding.cut->made).second && !gate.cuts_had.contains(holding.cut->made)) {
      add_cut(cut, shifted(*holding.cut, -host_->unix_offset()));
    }
  }
  gate.cuts_had = std::move(cuts);
  const bool is_asked = is_current && !is_declared && (is_stopping_ || has_heir);
  // A release whose outcome is unknown may still take effect, until the cell has changed.
  if (cut || gate.state() != State::kLeaving || (!is_asked && cell_.version != left_at_)) {
    gate.hold(router, cut, step.from);
  }
  if (is_asked && gate.state() == State::kHolder && gate.kept().size() == 0) {
    gate.leave(step.to);
  }
  TALLYCAST_ASSERT(gate.state() == State::kHolder || gate.state() == State::kLeaving);
  if (is_asked && gate.state() == State::kLeaving) {
    left_at_ = cell_.version;
    rest_ = {};
  } else if (!is_declared) {
    rest_ = std::min(rest_, 2 * kRestInMove);
  }
  const auto forced = table_.forcings.find(id_);
  basis_ = {cell_.history, forced == table_.forcings.end() ? 0 : forced->second};
}

}  // namespace tallycast::detector
