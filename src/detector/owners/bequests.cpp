#include "detector/owners/bequests.hpp"

#include <chrono>
#include <utility>

namespace tallycast::detector {
namespace {

/// In the whole table, which every replica reads.
constexpr std::size_t kMostNames = 16'384;
/// The inputs look ten times a second.
constexpr Duration kSearchTakes = std::chrono::seconds(1);

}  // namespace

void plan_bequests(std::uint16_t id, OwnerTable& table, const OwnerTable::Places& places, ExporterGates& gates) {
  std::size_t names = 0;
  for (const RouterHolding& holding : table.holdings) {
    names += holding.will ? holding.will->bequest.names.size() : 0;
  }
  gates.each([&](const Router& router, ExporterGate& gate) {
    const std::vector<std::size_t>& own = places[gates.place_of(router)];
    if (own.empty()) {
      return;
    }
    RouterHolding& holding = table.holdings[own.front()];
    std::optional<Will>& will = holding.will;
    if (will &&
        (will->bequest.made == gate.estate.inherited.made || (will->bequest.sets == 0 && holding.is_held_by(id)))) {
      names -= will->bequest.names.size();
      will.reset();
    }
    if (const auto& answer = gate.estate.answer;
        answer && !will && holding.is_held_by(id) && names + answer->names.size() <= kMostNames) {
      names += answer->names.size();
      will = Will{id, *answer};
    }
    if (!gate.estate.leaving || (will && will->bequest.made == gate.estate.leaving->made)) {
      return;
    }
    gate.estate.heir = gate.estate.heir.value_or(holding.holder);
    Will next{gate.estate.heir.value_or(id), *gate.estate.leaving};
    next.bequest.sets += will ? will->bequest.sets : 0;
    if (next.heir == id || names + next.bequest.names.size() > kMostNames) {
      next.bequest.names.clear();
    }
    names += next.bequest.names.size();
    will = std::move(next);
  });
}

bool make_bequest(Estate& estate, Time unix_now) {
  Bequest bequest{std::chrono::floor<std::chrono::microseconds>(unix_now)};
  for (const auto& [ticket, name] : std::exchange(estate.unread, {})) {
    const std::optional<Fate> fate = ticket.present_fate();
    bequest.sets += fate != Fate::kOthers ? 1 : 0;
    if (name && fate == Fate::kCounted) {
      bequest.names.insert(*name);
    }
  }
  estate.heir.reset();
  estate.left = bequest.sets != 0 ? bequest.made : estate.left;
  estate.leaving = bequest.sets != 0 ? std::optional(std::move(bequest)) : std::nullopt;
  return estate.leaving.has_value();
}

void inherit_bequests(std::uint16_t id, const OwnerTable& table, const OwnerTable::Places& places, ExporterGates& gates,
                      Time now) {
  gates.each([&](const Router& router, ExporterGate& gate) {
    const std::vector<std::size_t>& found = places[gates.place_of(router)];
    const RouterHolding* const holding = found.empty() ? nullptr : &table.holdings[found.front()];
    const bool has_looked = std::exchange(gate.estate.has_looked, true);
    if (holding == nullptr || !holding->will) {
      return;
    }
    const auto& [heir, bequest] = *holding->will;
    if (bequest.sets == 0) {
      if (bequest.made == gate.estate.left && bequest.made != gate.estate.returned.made) {
        gate.estate.returned = bequest;
      }
    } else if (Bequest& own = gate.estate.inherited; holding->is_held_by(id) && own.made != bequest.made) {
      // Only one replica may go by the names, and the first may have done so.
      own = {bequest.made, own.sets + bequest.sets, heir == id ? bequest.names : decltype(bequest.names)()};
      gate.estate.sought_until = now + kSearchTakes;
      gate.estate.owes_answer = has_looked && heir == id;
    }
  });
}

}  // namespace tallycast::detector
