#include "detector/inputs/exporter_gate.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using State = ExporterGate::State;

/// Of the datagrams that all gates keep apart. Only a cut divides them, and that seldom comes but to an heir.
constexpr std::size_t kMostKeptBytes = std::size_t{16} << 20U;
constexpr std::size_t kMostKeptBytesInMove = std::size_t{192} << 20U;
/// Where routers send little, a copy is known however late it comes.
constexpr std::size_t kLeastRemembered = 100'000;
constexpr std::size_t kMostStrangers = 4096;
/// Longer than routers leave between two batches.
constexpr Duration kStrangerShown = 70s;
constexpr Duration kAnswerStands = 60s;
/// An owner that stops waits longer than this for its standby, before it makes its cut alone.
constexpr Duration kStandbyTrusts = 2s;
constexpr Duration kPause = 1s;
/// The witnesses have this long to answer before a replica flags by the declaration alone.
constexpr Duration kPatience = 500ms;
constexpr Duration kSweepInterval = 100ms;

}  // namespace

DatagramTicket ExporterGate::hear(const Router& router, Arrived datagram) {
  standing_.heard = datagram.time;
  // It belongs before the cut, where the new owner does not count it.
  if (streams_.add(datagram) && state() != State::kHolder && datagram.time < cut_.made + kOvertakingLasts) {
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
    const bool is_moving = state() == State::kHeir || state() == State::kForcing;
    // A replica that starts may find that one standby has its routers, and that another has not.
    const std::uint32_t kind =
        ((router.standby.value_or(router.owner) * 8U) + raw(state())) * 2U + (standing_.is_declared ? 1 : 0);
    ticket.kept = kept_.add(datagram, is_moving ? kMostKeptBytesInMove : kMostKeptBytes, kind);
  }
  return ticket;
}

Fate ExporterGate::judge(const Arrived& datagram) {
  if (handover_ && handover_->is_over(datagram.time)) {
    handover_.reset();
  }
  return handover_ ? handover_->judge(datagram) : Fate::kCounted;
}

void ExporterGate::decide(Fate fate) {
  kept_.decide([fate](const Arrived&) { return fate; });
}

void ExporterGate::declare(bool is_here, Time now) {
  if (!std::exchange(standing_.is_declared, is_here) && is_here && state() == State::kOthers) {
    standing_.state = State::kHeir;
    standing_.expected = now;
    ends_before_ = streams_.ends();
  }
}

void ExporterGate::doubt() {
  if (state() == State::kOthers) {
    standing_.state = State::kUnknown;
    ends_before_ = streams_.ends();
  }
}

void ExporterGate::hold(const Router& router, const std::optional<OwnerCut>& cut, Time asked) {
  const State before = std::exchange(standing_.state, State::kHolder);
  if (cut || before == State::kHeir || before == State::kOthers || before == State::kForcing) {
    handover_.reset();
    since_ = std::max(asked, cut ? cut->since : asked);
  }
  if (cut) {
    handover_ = std::make_unique<Handover>(*cut, router.same_datagrams, std::exchange(ends_before_, {}),
                                           kept_.arrivals(), asked);
  }
  if (cut || before != State::kHolder) {
    kept_.decide([this](const Arrived& datagram) { return judge(datagram); });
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
  TALLYCAST_ASSERT(state() == State::kHolder && kept_.empty());
  standing_.state = State::kLeaving;
  cut_ = {std::max(since_, streams_.forgotten()), now, streams_.ends()};
  if (handover_) {
    handover_->add_awaited(cut_.ends);
  }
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
  cut_.ends = {};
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
  if (now < estate.sought_until) {
    return 0;
  }
  auto unfound = std::exchange(estate.inherited.names, {});
  if (std::exchange(estate.owes_answer, false)) {
    estate.answer = Bequest{.made = estate.inherited.made, .names = std::move(unfound)};
  } else if (now > estate.sought_until + kAnswerStands) {
    estate.answer.reset();
  }
  if (estate.inherited.sets == 0) {
    return 0;
  }
  standing_.lost = now;
  return standing_.lost_sets = std::exchange(estate.inherited.sets, 0);
}

bool ExporterGate::holds_counts() const { return (is_counted_here() || standing_.is_declared) && kept_.counts_since(); }

std::optional<std::size_t> ExporterGates::gate_before(const Router& router, const std::vector<bool>& is_taken) const {
  // Of two routers that become one, the gate that counts is carried over.
  std::optional<std::size_t> old;
  for (const Sender& sender : routers_ ? router.senders : std::vector<Sender>()) {
    if (const Router* const was = routers_->find(sender);
        was != nullptr && !is_taken[place_of(*was)] && (!old || !gates_[*old].is_counted_here())) {
      old = place_of(*was);
    }
  }
  return old;
}

void ExporterGates::declare(std::shared_ptr<const Routers> routers, std::uint16_t self, bool is_contested, Time now) {
  std::vector<ExporterGate> gates;
  std::vector<bool> is_taken(gates_.size());
  self_ = self;
  is_contested_ = is_contested;
  for (const Router& router : routers->all()) {
    const std::optional<std::size_t> old = gate_before(router, is_taken);
    if (old) {
      is_taken[*old] = true;
    }
    // It would go by the declaration alone.
    if (router.owner == self &&
        (!old || (gates_[*old].state() == State::kUnknown && !gates_[*old].is_counted_here()))) {
      ask(now);
    }
    gates.push_back(old ? std::move(gates_[*old]) : ExporterGate(room_, now));
    // A loan lasts until the witnesses say otherwise.
    const bool is_lent_here =
        router.standby == self && old && routers_->all()[*old].standby == self && gates.back().standing().is_declared;
    gates.back().declare(router.owner == self || is_lent_here, now);
  }
  for (std::size_t place = 0; place < gates_.size(); ++place) {
    if (!is_taken[place]) {
      gates_[place].give_up();
    }
  }
  gates_ = std::move(gates);
  routers_ = std::move(routers);
  room_->routers = std::max<std::size_t>(gates_.size(), 1);
  std::erase_if(strangers_, [this](const auto& stranger) {
    const Router* const router = routers_->find(stranger.first);
    return router != nullptr && router->protocol() == stranger.second.protocol;
  });
  std::erase_if(copies_, [this](const auto& copies) { return routers_->named(copies.first) == nullptr; });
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
  DatagramTicket ticket = gate.hear(*router, datagram);
  ticket.is_timed = !ticket.kept || !doubted_ || (knows_rivals && datagram.time >= *doubted_ + kPatience);
  // Only another listener could still be counting it.
  ticket.proves = ticket.proves || !is_contested_;
  ticket.may_inherit = gate.state() != State::kHolder && (gate.standing().is_declared || router->standby == self_);
  ticket.ports = is_contested_ ? gate.ports : nullptr;
  ticket.part = datagram.mark.part;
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
    each([this](const Router& router, ExporterGate& gate) {
      // Its owner may have signalled the backlog, having heard nothing of a stand-in meanwhile.
      gate.set_rivals_know(router.owner == self_ ? Time{} : Time::max());
      if (router.standby == self_) {
        gate.doubt();
      }
    });
  }
  ran_ = std::max(now, ran_.value_or(now));
  if (now - swept_ >= kSweepInterval) {
    swept_ = now;
    std::erase_if(strangers_, [now](const auto& stranger) { return now - stranger.second.heard > kStrangerShown; });
    each([&](const Router& router, ExporterGate& gate) {
      lost_sets += gate.end_search(now);
      if (router.standby == self_ && now - gate.standing().confirmed > kStandbyTrusts) {
        gate.doubt();
      }
    });
    for (RouterCopies& copies : std::views::values(copies_)) {
      copies.samples.sweep(now);
      copies.datagrams.sweep(now);
    }
  }
}

void ExporterGates::note_answer(Time asked) { doubted_ = doubted_ > asked ? doubted_ : std::nullopt; }

void ExporterGates::move_keys(const KeyMove& move) {
  std::ranges::for_each(gates_, [&](ExporterGate& gate) { gate.kept().move_keys(move); });
  room_->move_keys(move);
}

bool ExporterGates::is_counted_here(std::string_view router) const {
  const Router* const found = routers_ ? routers_->named(router) : nullptr;
  return !routers_ || (found != nullptr && gates_[place_of(*found)].is_counted_here());
}

ExporterGate* ExporterGates::gate_of(std::string_view router) {
  const Router* const found = routers_ ? routers_->named(router) : nullptr;
  return found == nullptr ? nullptr : &gates_[place_of(*found)];
}

RouterCopies& ExporterGates::copies_of(const Router& router) {
  RouterCopies& copies = copies_[router.name];
  copies.samples.keep_at_least(kLeastRemembered / room_->routers);
  copies.datagrams.keep_at_least(kLeastRemembered / room_->routers);
  if (router.senders.size() > 1) {
    copies.expect();
  }
  return copies;
}

bool ExporterGates::hold_counts() const {
  return room_->has_decided() || std::ranges::any_of(gates_, &ExporterGate::holds_counts);
}

bool ExporterGates::hold_signals(Time now) const {
  return std::ranges::any_of(gates_, [now](const ExporterGate& gate) {
    return gate.state() != State::kHeir && !gate.standing().signals(now) && gate.holds_counts();
  });
}

bool ExporterGates::records_wait() const {
  return records_waited_ && ran_ && *ran_ - *records_waited_ <= (5 * kSweepInterval / 2);
}

}  // namespace tallycast::detector
