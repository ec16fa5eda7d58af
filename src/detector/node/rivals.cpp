#include "detector/node/rivals.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;

/// A replica that has just started has met a switch by then, and has seen a rise if there are any.
constexpr Duration kFirstNews = 500ms;
/// It outlasts a change of switches. A forcing is told for longer before its first signal.
constexpr Duration kNewsLasts = 2s;

/// A generation is a Unix time in seconds.
std::uint64_t rank_of(RevisionId revision) {
  constexpr unsigned kNumberBits = 28;
  return (revision.generation << kNumberBits) + std::min(revision.number, (std::uint64_t{1} << kNumberBits) - 1);
}

}  // namespace

void Rivals::note_table(RevisionId revision, bool will_force) {
  table_revision_ = revision;
  will_force_ = will_force_ || will_force;
}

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

Rumour Rivals::turn(const std::optional<Rumour>& heard, ingest::ExporterGates& gates, RevisionId own, Time now) {
  deaf_at_ = deaf_at_.value_or(now + kFirstNews);
  if (heard) {
    hear(*heard, now);
  }
  Rumour told = heard_.value_or(Rumour{});
  const bool is_behind = now >= *deaf_at_ || told.revision > rank_of(own);
  RevisionId claimed = table_revision_;
  bool stands_in = false;
  gates.each([&](const ingest::Router& router, ingest::ExporterGate& gate) {
    const ingest::ExporterGate::Standing& standing = gate.standing();
    const bool is_unknown = standing.state == ingest::ExporterGate::State::kUnknown;
    // It takes longer to force a holder away, so witnesses that fail during another's forcing silence nobody.
    const bool may_be_forced = forced_at_ > standing.confirmed + ingest::kGrantLasts;
    gate.set_rivalled(is_behind || (is_unknown ? now < stand_in_until_ : may_be_forced));
    if (standing.heard && standing.signals(now)) {
      claimed = is_unknown ? std::max(claimed, own) : claimed;
      stands_in = stands_in || router.owner != id_;
    }
  });
  told.merge({rank_of(claimed)});
  told.stand_ins += heard && stands_in ? 1 : 0;
  told.forcings += heard && std::exchange(will_force_, false) ? 1 : 0;
  return told;
}

}  // namespace tallycast::service
