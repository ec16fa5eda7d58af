#include "detector/owners/rivals.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using State = ExporterGate::State;

/// A replica meets a switch within this time, and a rise reaches all others.
constexpr Duration kFirstNews = 500ms;
/// Its owner has then stopped signalling, even what comes here by a slower path.
constexpr Duration kStandInWaits = kPathsDiffer;
/// It outlasts a change of switches. A forcing is told for longer before its first signal.
constexpr Duration kNewsLasts = 2s;

/// A generation is a Unix time in seconds.
std::uint64_t rank_of(RevisionId revision) {
  constexpr unsigned kNumberBits = 28;
  return (revision.generation << kNumberBits) + std::min(revision.number, (std::uint64_t{1} << kNumberBits) - 1);
}

}  // namespace

void Rivals::hear(const Rumour& heard, Time now) {
  // The first that it hears may be long past.
  if (heard.stand_ins != heard_.value_or(Rumour{}).stand_ins) {
    stand_in_until_ = now + (heard_ ? kNewsLasts : kFirstNews);
  }
  if (heard.forcings != heard_.value_or(Rumour{}).forcings) {
    forced_at_ = now;
  }
  heard_ = heard;
  deaf_at_ = now + kNewsLasts;
}

Rumour Rivals::turn(const std::optional<Rumour>& heard, ExporterGates& gates, RevisionId own, Time now) {
  deaf_at_ = deaf_at_.value_or(now + kFirstNews);
  if (heard) {
    hear(*heard, now);
  }
  Rumour told = heard_.value_or(Rumour{});
  const bool is_behind = now >= *deaf_at_ || told.revision > rank_of(own);
  const bool stood_still = now - std::exchange(turned_, now) > kNewsLasts - kFirstNews;
  bool stands_in = false;
  gates.each([&](const Router& router, ExporterGate& gate) {
    const ExporterGate::Standing& standing = gate.standing();
    const bool is_unknown = standing.state == State::kUnknown;
    // It takes longer to force a holder away, so witnesses that fail during another's forcing silence nobody.
    const bool may_be_forced = forced_at_ > standing.confirmed + kGrantLasts;
    gate.set_rivalled(is_behind || (is_unknown ? now < stand_in_until_ : may_be_forced));
    // An heir tells early, so that a loan leaves no gap.
    const bool tells = router.owner != id_ && (standing.is_to_signal(now) || standing.state == State::kHeir);
    const Time known =
        tells ? std::min(stood_still ? Time::max() : standing.rivals_know, now + kStandInWaits) : Time::max();
    gate.set_rivals_know(router.owner == id_ ? Time{} : known);
    // A revision that it lacks may have declared the router elsewhere.
    stands_in = stands_in || tells || (told.revision > rank_of(own) && standing.is_to_signal(now));
  });
  gates.knows_rivals = true;
  told.merge({rank_of(own)});
  told.stand_ins += heard && stands_in ? 1 : 0;
  told.forcings += heard && std::exchange(will_force_, false) ? 1 : 0;
  return told;
}

}  // namespace tallycast::detector
