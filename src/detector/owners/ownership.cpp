#include "detector/owners/ownership.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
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
  std::ranges::for_each(cut.ends, [by](Arrived& end) { end.time += by; });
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
  std::ranges::copy(one.ends, std::back_inserter(all->ends));
}

/// It then says only when it was made.
void shorten(OwnerCut& cut) { cut = {std::max(cut.since, cut.made), cut.made}; }

/// The replica that is to hold it.
std::uint16_t wanted_for(const Router& router, const OwnerTable& table, std::span<const std::size_t> places) {
  return !places.empty() && table.holdings[places.front()].is_lent ? router.standby.value_or(router.owner)
                                                                   : router.owner;
}

/// Whether the table has each of its senders.
bool is_entered(const Router& router, const OwnerTable& table, std::span<const std::size_t> places) {
  const auto is_held = [&](const Sender& sender) {
    return std::ranges::any_of(places,
                               [&](std::size_t at) { return std::ranges::count(table.holdings[at].senders, sender); });
  };
  return (!places.empty() && table.holdings[places.front()].senders == router.senders) ||
         std::ranges::all_of(router.senders, is_held);
}

/// By holder: how many of its holdings have an heir, or have been forced from it.
std::map<std::uint16_t, std::uint64_t> count_unanswered(const OwnerTable& table) {
  std::map<std::uint16_t, std::uint64_t> counts = table.forcings;
  for (const RouterHolding& holding : table.holdings) {
    counts[holding.holder] += holding.heir ? 1 : 0;
  }
  return counts;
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

void Ownership::with_routers(
    const std::function<void(const Routers&, RevisionId, const std::set<std::uint16_t>&)>& prepare,
    const std::function<void(ExporterGates&, RevisionId, Time)>& work) {
  std::shared_ptr<const Routers> routers;
  RevisionId revision;
  std::set<std::uint16_t> retired;
  for (bool is_done = false;; prepare(*routers, revision, retired)) {
    host_->with_gates([&](ExporterGates& gates, RevisionId latest, Time time) {
      is_done = std::exchange(routers, gates.routers()) == gates.routers() && revision == latest;
      revision = latest;
      retired = gates.retired;
      if (is_done) {
        work(gates, revision, time);
      }
    });
    if (is_done) {
      return;
    }
  }
}

OwnerTable Ownership::planned(const OwnerTable& before) {
  OwnerTable table;
  Places places;
  std::optional<RevisionId> current;
  const auto enter = [&](const Routers& routers, RevisionId revision, const std::set<std::uint16_t>& retired) {
    table = before;
    current = revision >= before.revision ? std::optional(revision) : std::nullopt;
    // Whoever comes first does this for all routers, so that replicas which start together do not queue for the cell.
    if (current) {
      table.enter(routers, [&](std::uint16_t holder) { return holder == id_ || retired.contains(holder); });
    }
    places = table.places_of(routers);
  };
  with_routers(enter, [&](ExporterGates& gates, RevisionId, Time time) {
    if (current) {
      plan(table, places, gates, time);
    }
    plan_bequests(id_, table, places, gates);
  });
  table.revision = table == before ? table.revision : current.value_or(table.revision);
  return table;
}

void Ownership::take(const Cell& cell) {
  if (cell == cell_) {
    return;
  }
  auto before = count_unanswered(std::exchange(table_, OwnerTable::decode(cell)));
  auto after = count_unanswered(table_);
  cell_ = cell;
  for (const auto old = std::exchange(heir_since_, {}); const RouterHolding& holding : table_.holdings) {
    // A large move takes several changes, and its holder answers for as long as those go on.
    if (const auto since = old.find(holding.senders.front());
        since != old.end() && holding.heir == id_ && after[holding.holder] >= before[holding.holder]) {
      heir_since_.insert(*since);
    }
  }
}

bool Ownership::step(Time now) {
  if (now - answered_ > kLongestGap) {
    heir_since_.clear();
  }
  const auto change = [&](const Cell& cell) -> std::optional<std::string> {
    take(cell);
    const OwnerTable table = planned(table_);
    return table == table_ ? std::nullopt : std::optional(table.encode(cell));
  };
  rest_ = kRestInMove;
  const std::optional<Cell> cell = shards_.front()->update(kOwnersCell, Cell(cell_), change, kOwnerCallLimit);
  if (!cell) {
    return false;
  }
  take(*cell);
  rest_ = kUsualRest;
  is_forcing_ = false;
  room_ = OwnerTable::kMostEnds - std::min(table_.ends(), OwnerTable::kMostEnds);
  Places places;
  const auto find_places = [&](const Routers& routers, auto&&...) { places = table_.places_of(routers); };
  with_routers(find_places, [&](ExporterGates& gates, RevisionId revision, Time time) {
    answered_ = time;
    basis_.reset();
    gates.each([&](const Router& router, ExporterGate& gate) {
      follow(router, gate, places[gates.place_of(router)], revision >= table_.revision, {now, time});
      rest_ = make_bequest(gate.estate, time + host_->unix_offset()) ? Duration{} : rest_;
    });
    if (!is_stopping_) {
      inherit_bequests(id_, table_, places, gates, time);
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
    const bool is_to_stay =
        router.owner == id_ && gate.standing().is_declared && !(is_lending_ && router.standby && gate.standing().heard);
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

std::size_t Ownership::make_room(OwnerTable& table, const Places& places, ExporterGates& gates, Time now) const {
  if (table.ends() > OwnerTable::kMostEnds / 2) {
    for (RouterHolding& holding : table.holdings) {
      if (holding.cut && now + host_->unix_offset() > holding.cut->made + kLongestLag) {
        shorten(*holding.cut);
      }
    }
    // Once a holder has its cut, the ends serve only if it restarts.
    gates.each([&](const Router& router, const ExporterGate& gate) {
      for (const std::size_t place : places[gates.place_of(router)]) {
        RouterHolding& holding = table.holdings[place];
        if (holding.is_held_by(id_) && holding.cut && gate.cuts_had.contains(holding.cut->made)) {
          shorten(*holding.cut);
        }
      }
    });
  }
  return OwnerTable::kMostEnds - std::min(table.ends(), OwnerTable::kMostEnds);
}

void Ownership::plan(OwnerTable& table, const Places& places, ExporterGates& gates, Time now) const {
  std::size_t room = make_room(table, places, gates, now);
  gates.each([&](const Router& router, const ExporterGate& gate) {
    const std::vector<std::size_t>& own = places[gates.place_of(router)];
    const bool is_lent = is_to_be_lent(router, table.holdings[own.front()]);
    std::ranges::for_each(own, [&](std::size_t place) { table.holdings[place].is_lent = is_lent; });
    const std::uint16_t wanted = wanted_for(router, table, own);
    for (const std::size_t place : own) {
      RouterHolding& holding = table.holdings[place];
      if (holding.heir != wanted) {
        holding.heir.reset();
      }
      if (holding.is_held_by(id_)) {
        // A cut that the gate has not had shows that another replica has held the router meanwhile.
        if (!holding.cut || gate.cuts_had.contains(holding.cut->made)) {
          plan_as_holder(holding, wanted, gate, room, now);
        }
      } else if (wanted == id_) {
        plan_as_heir(table, holding, router, gate, now);
      }
    }
  });
}

void Ownership::plan_as_heir(OwnerTable& table, RouterHolding& holding, const Router& router, const ExporterGate& gate,
                             Time now) const {
  const auto since = heir_since_.find(holding.senders.front());
  if (holding.is_vacant) {
    holding.is_vacant = is_stopping_ || (router.owner != id_ && !gate.standing().heard);
    holding.holder = holding.is_vacant ? holding.holder : id_;
  } else if (!holding.heir || since == heir_since_.end()) {
    const bool is_ready = gate.state() == State::kHolder || gate.state() == State::kForcing ||
                          listening_since(router, gate, id_) <= now - (is_stopping_ ? 0s : kHeirListens);
    holding.heir = is_ready ? std::optional(id_) : std::nullopt;
  } else if (now - since->second > holder_answers()) {
    table.force(holding, id_);
  }
}

bool Ownership::is_to_be_lent(const Router& router, const RouterHolding& holding) const {
  if (!router.standby) {
    return false;
  }
  if (router.owner == id_) {
    return is_lending_ && (holding.holder == id_ || holding.is_lent);
  }
  return holding.is_lent && !(router.standby == id_ && is_stopping_);
}

void Ownership::plan_as_holder(RouterHolding& holding, std::uint16_t wanted, const ExporterGate& gate,
                               std::size_t& room, Time now) const {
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
    OwnerCut cut = shifted(gate.cut(), host_->unix_offset());
    // Another replica's move may have taken the room since this one stopped counting. Its heir keeps what comes.
    if (cut.ends.size() > room && !is_stopping_) {
      return;
    }
    if (cut.ends.size() > room) {
      shorten(cut);
    }
    room -= cut.ends.size();
    holding = {.senders = std::move(holding.senders),
               .holder = wanted,
               .is_lent = holding.is_lent,
               .is_vacant = !holding.heir,
               .cut = std::move(cut),
               .will = holding.will};
  }
}

void Ownership::follow(const Router& router, ExporterGate& gate, std::span<const std::size_t> places, bool is_current,
                       Period step) {
  Holdings own;
  for (const std::size_t place : places) {
    if (const RouterHolding& holding = table_.holdings[place]; holding.is_held_by(id_)) {
      own.push_back(&holding);
    } else if (holding.heir == id_) {
      heir_since_.try_emplace(holding.senders.front(), step.to);
    }
  }
  const bool is_declared = wanted_for(router, table_, places) == id_;
  gate.declare(is_declared, step.to);
  if (is_current && !is_entered(router, table_, places)) {
    // It was declared during this step.
    rest_ = {};
  } else if (own.empty() || (own.size() < places.size() && !is_current)) {
    gate.yield(step.from);
    rest_ = is_declared && gate.standing().heard ? std::min(rest_, kRestInMove) : rest_;
  } else if (std::ranges::any_of(own, &RouterHolding::is_forced)) {
    // It cannot pass the router on yet, so an heir will force it away in turn.
    const bool has_heir = std::ranges::any_of(own, [](const RouterHolding* one) { return one->heir.has_value(); });
    gate.force(has_heir ? gate.standing().confirmed : step.from);
    is_forcing_ = true;
    rest_ = std::min(rest_, kRestInMove);
  } else {
    hold(router, own, gate, is_current, step);
  }
}

void Ownership::hold(const Router& router, const Holdings& own, ExporterGate& gate, bool is_current, Period step) {
  const bool is_declared = gate.standing().is_declared;
  std::optional<OwnerCut> cut;
  bool has_heir = false;
  std::set<Time> cuts;
  for (const RouterHolding* const one : own) {
    const RouterHolding& holding = *one;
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
  // It goes on counting until the table has room for its cut.
  const bool has_room = gate.streams() <= room_;
  if (is_asked && gate.state() == State::kHolder && gate.kept().empty() && (has_room || is_stopping_)) {
    gate.leave(step.to);
  }
  room_ -= gate.state() == State::kLeaving && has_room ? gate.streams() : 0;
  TALLYCAST_ASSERT(gate.state() == State::kHolder || gate.state() == State::kLeaving);
  if (is_asked && gate.state() == State::kLeaving) {
    left_at_ = cell_.version;
    rest_ = has_room ? Duration{} : std::min(rest_, kRestInMove);
  } else if (cut && room_ < OwnerTable::kMostEnds / 2) {
    rest_ = {};
  } else if (!is_declared) {
    rest_ = std::min(rest_, 2 * kRestInMove);
  }
  const auto forced = table_.forcings.find(id_);
  basis_ = {cell_.history, forced == table_.forcings.end() ? 0 : forced->second};
}

}  // namespace tallycast::detector
