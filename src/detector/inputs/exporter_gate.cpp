#include "detector/inputs/exporter_gate.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using State = ExporterGate::State;

/// A datagram with a lower number that comes later than this belongs to a restart.
constexpr Duration kOvertakingLasts = kPathsDiffer / 2;
constexpr std::size_t kMostStreams = 1024;
/// So many datagrams are kept apart in all gates together, but a few in each whatever the others have.
constexpr std::size_t kMostKept = std::size_t{1} << 17U;
constexpr std::size_t kLeastKept = 256;
constexpr std::size_t kMostStrangers = 4096;
/// Longer than routers leave between two batches.
constexpr Duration kStrangerShown = 70s;
constexpr Duration kPause = 1s;
/// The witnesses have this long to answer before a replica flags by the declaration alone.
constexpr Duration kPatience = 500ms;
constexpr Duration kSweepInterval = 100ms;

}  // namespace

DatagramTicket ExporterGate::hear(const Arrived& datagram, bool is_crowded) {
  standing_.heard = datagram.time;
  // It belongs before the cut, where the new owner does not count it.
  if (note_end(datagram) && state() != State::kHolder && datagram.time < cut_.made + kOvertakingLasts) {
    return {.fate = Fate::kLeftOut, .signals = false};
  }
  if (state() == State::kOthers) {
    return {.fate = Fate::kOthers, .signals = false};
  }
  if (const Fate fate = state() == State::kHolder ? judge(datagram) : Fate::kCounted; fate != Fate::kCounted) {
    return {.fate = fate, .signals = false};
  }
  DatagramTicket ticket{.signals = standing_.signals(datagram.time), .proves = state() != State::kUnknown};
  if (state() != State::kHolder || datagram.time >= granted_until_) {
    if (is_crowded && kept_.size() > kLeastKept) {
      kept_.pile_up_oldest();
    }
    ticket.kept = kept_.add(datagram);
  }
  return ticket;
}

bool ExporterGate::note_end(const Arrived& datagram) {
  const auto end = ends_.find(datagram.mark.stream);
  if (end != ends_.end() && precedes(datagram.mark, end->second.mark) &&
      datagram.time - end->second.time < kOvertakingLasts) {
    return true;
  }
  if (end == ends_.end() && ends_.size() == kMostStreams) {
    const auto oldest = std::ranges::min_element(ends_, {}, [](const auto& one) { return one.second.time; });
    since_ = std::max(since_, oldest->second.time);
    ends_.erase(oldest);
  }
  ends_.insert_or_assign(datagram.mark.stream, datagram);
  return false;
}

Fate ExporterGate::judge(const Arrived& datagram) {
  if (handover_ && handover_->is_over(datagram.time)) {
    handover_.reset();
  }
  return handover_ ? handover_->judge(datagram) : Fate::kCounted;
}

void ExporterGate::decide(Fate fate) {
  kept_.decide([fate](const Arrived&) { return fate; }, decided_);
}

void ExporterGate::declare(bool is_here, Time now) {
  if (!std::exchange(standing_.is_declared, is_here) && is_here && state() == State::kOthers) {
    standing_.state = State::kHeir;
    standing_.expected = now;
    ends_before_ = ends_;
  }
}

void ExporterGate::hold(const Router& router, const std::optional<OwnerCut>& cut, Time asked) {
  const State before = std::exchange(standing_.state, State::kHolder);
  if (cut || before == State::kHeir || before == State::kOthers || before == State::kForcing) {
    handover_.reset();
    since_ = std::max(asked, cut ? cut->since : asked);
  }
  if (cut) {
    handover_.emplace(*cut, router.same_datagrams, std::exchange(ends_before_, {}), kept_.arrivals(), asked);
    // A further owner must not count what the one before this has, even if that never came here.
    for (const auto& [stream, end] : cut->ends) {
      Arrived& own = ends_.try_emplace(stream, end).first->second;
      own = precedes(own.mark, end.mark) ? end : own;
    }
  }
  if (cut || before != State::kHolder) {
    kept_.decide([this](const Arrived& datagram) { return judge(datagram); }, decided_);
  }
  standing_.confirmed = asked;
  renew(asked);
}

void ExporterGate::renew(Time asked) {
  if (state() == State::kHolder) {
    granted_until_ = std::max(granted_until_, asked + kGrantLasts);
    // An answer that took longer than a grant lasts covers only some of what is kept.
    if (kept_.is_before(granted_until_)) {
      decide(Fate::kCounted);
    }
  }
}

void ExporterGate::leave(Time now) {
  TALLYCAST_ASSERT(state() == State::kHolder && kept_.size() == 0);
  standing_.state = State::kLeaving;
  cut_ = {since_, now, ends_};
}

void ExporterGate::yield(Time asked) {
  const bool had_it = state() == State::kHolder || state() == State::kForcing;
  const bool was_heir = state() == State::kHeir || (state() == State::kUnknown && standing_.is_declared);
  if (had_it || (was_heir && !standing_.is_declared)) {
    decide(Fate::kLeftOut);
  } else if (!standing_.is_declared) {
    decide(Fate::kOthers);
  }
  standing_.state = standing_.is_declared ? State::kHeir : State::kOthers;
  standing_.confirmed = asked;
}

void ExporterGate::force(Time asked) {
  if (state() == State::kHolder) {
    decide(Fate::kLeftOut);
  }
  standing_.state = State::kForcing;
  standing_.confirmed = asked;
}

void ExporterGate::give_up() { decide(holds_counts() ? Fate::kLeftOut : Fate::kOthers); }

std::uint64_t ExporterGate::end_search(Time now) {
  if (estate.inherited.sets == 0 || now < estate.sought_until) {
    return 0;
  }
  estate.inherited.names.clear();
  standing_.lost = now;
  return standing_.lost_sets = std::exchange(estate.inherited.sets, 0);
}

bool ExporterGate::holds_counts() const { return (is_counted_here() || standing_.is_declared) && kept_.counts_since(); }

void ExporterGates::declare(std::shared_ptr<const Routers> routers, std::uint16_t self, bool is_contested, Time now) {
  std::vector<ExporterGate> gates;
  std::vector<bool> is_taken(gates_.size());
  self_ = self;
  is_contested_ = is_contested;
  for (const Router& router : routers->all()) {
    // Of two routers that become one, the gate that counts is carried over.
    std::optional<std::size_t> old;
    for (const Sender& sender : routers_ ? router.senders : std::vector<Sender>()) {
      if (const Router* const was = routers_->find(sender);
          was != nullptr && !is_taken[place_of(*was)] && (!old || !gates_[*old].is_counted_here())) {
        old = place_of(*was);
      }
    }
    if (old) {
      is_taken[*old] = true;
    } else if (router.owner == self) {
      ask(now);
    }
    gates.push_back(old ? std::move(gates_[*old]) : ExporterGate(now));
    // A loan lasts until the witnesses say otherwise.
    const bool is_lent_here =
        router.standby == self && old && routers_->all()[*old].standby == self && gates.back().standing().is_declared;
    gates.back().declare(router.owner == self || is_lent_here, now);
  }
  for (std::size_t place = 0; place < gates_.size(); ++place) {
    if (!is_taken[place]) {
      gates_[place].give_up();
      std::ranges::move(gates_[place].take_decided(), std::back_inserter(decided_));
    }
  }
  gates_ = std::move(gates);
  routers_ = std::move(routers);
  std::erase_if(strangers_, [this](const auto& stranger) {
    const Router* const router = routers_->find(stranger.first);
    return router != nullptr && router->protocol() == stranger.second.protocol;
  });
  has_question = true;
}

DatagramTicket ExporterGates::hear(const Sender& sender, const Arrived& datagram) {
  if (!routers_) {
    return {};
  }
  const Router* const router = routers_->find(sender);
  if (router == nullptr) {
    return {.fate = Fate::kLeftOut, .signals = false};
  }
  ExporterGate& gate = gates_[place_of(*router)];
  DatagramTicket ticket = gate.hear(datagram, is_crowded_);
  ticket.is_timed = !ticket.kept || !doubted_ || (knows_rivals && datagram.time >= *doubted_ + kPatience);
  // Only another listener could still be counting it.
  ticket.proves = ticket.proves || !is_contested_;
  ticket.may_inherit = gate.state() != State::kHolder && (gate.standing().is_declared || router->standby == self_);
  return ticket;
}

void ExporterGates::note_stranger(const Sender& sender, ExportProtocol protocol, Time now) {
  if (strangers_.size() < kMostStrangers || strangers_.contains(sender)) {
    strangers_[sender] = {protocol, now};
  }
}

void ExporterGates::ask(Time now) {
  has_question = true;
  doubted_ = is_contested_ ? std::optional(now) : std::nullopt;
}

void ExporterGates::note_running(Time now) {
  if (ran_ && now - *ran_ > kPause) {
    ask(now);
  }
  ran_ = std::max(now, ran_.value_or(now));
  if (now - swept_ >= kSweepInterval) {
    swept_ = now;
    std::erase_if(strangers_, [now](const auto& stranger) { return now - stranger.second.heard > kStrangerShown; });
    std::size_t kept = 0;
    for (ExporterGate& gate : gates_) {
      kept += gate.kept().size();
      lost_sets += gate.end_search(now);
    }
    is_crowded_ = kept > kMostKept;
  }
}

void ExporterGates::note_answer(Time asked) { doubted_ = doubted_ > asked ? doubted_ : std::nullopt; }

KeptDatagrams::Decided ExporterGates::take_decided() {
  for (ExporterGate& gate : gates_) {
    std::ranges::move(gate.take_decided(), std::back_inserter(decided_));
  }
  return std::exchange(decided_, {});
}

bool ExporterGates::is_counted_here(std::string_view router) const {
  const Router* const found = routers_ ? routers_->named(router) : nullptr;
  return !routers_ || (found != nullptr && gates_[place_of(*found)].is_counted_here());
}

Estate* ExporterGates::estate_of(std::string_view router) {
  const Router* const found = routers_ ? routers_->named(router) : nullptr;
  return found == nullptr ? nullptr : &gates_[place_of(*found)].estate;
}

bool ExporterGates::hold_counts() const { return std::ranges::any_of(gates_, &ExporterGate::holds_counts); }

bool ExporterGates::hold_signals(Time now) const {
  return std::ranges::any_of(gates_, [now](const ExporterGate& gate) {
    return gate.state() != State::kHeir && !gate.standing().signals(now) && gate.holds_counts();
  });
}

bool ExporterGates::records_wait() const {
  return records_waited_ && ran_ && *ran_ - *records_waited_ <= (5 * kSweepInterval / 2);
}

}  // namespace tallycast::detector
