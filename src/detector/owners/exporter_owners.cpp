#include "detector/owners/exporter_owners.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <ranges>
#include <system_error>

#include "detector/config/log.hpp"
#include "detector/owners/old_owners.hpp"
#include "detector/owners/port_watch.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/rumour.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStopPoll = 10ms;
constexpr Duration kFencePoll = 500ms;
constexpr Duration kPortPoll = 1s;
constexpr Duration kRumourPoll = 100ms;
/// A stop waits no longer for what it can do without. An heir that hears the router asks sooner.
constexpr Duration kCourtesy = 5s;
/// It begins to wait anew while the witnesses stall, or routers go on moving, but only for so long.
constexpr Duration kLongestStall = 10s;
constexpr Duration kLongestLending = 25s;

void sleep_unless_stopped(const std::stop_token& stop, Duration length) {
  std::mutex unused;
  std::unique_lock lock(unused);
  std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
}

}  // namespace

ExporterOwners::ExporterOwners(const Settings& settings, std::uint16_t id, Replica& replica, Inputs& inputs)
    : id_(id), shards_(settings.cluster.shards), replica_(&replica), inputs_(&inputs) {}

void ExporterOwners::poll() try {
  if (threads_.size() > shards_ + 1U || !inputs_->has_routers()) {
    return;
  }
  if (threads_.empty()) {
    std::vector<ControlRegister*> shards;
    shards.reserve(shards_);
    for (std::uint8_t shard = 0; shard < shards_; ++shard) {
      shards.push_back(&register_of(*replica_, shard));
    }
    ownership_.emplace(id_, std::move(shards), static_cast<Host&>(*this));
    threads_.push_back(start_thread([this](const std::stop_token& stop) { run(stop); }));
  }
  while (threads_.size() < shards_) {
    const auto shard = static_cast<std::uint8_t>(threads_.size());
    threads_.push_back(start_thread([this, shard](const std::stop_token& stop) { watch_fence(shard, stop); }));
  }
  if (threads_.size() == shards_) {
    threads_.push_back(start_thread([this](const std::stop_token& stop) { watch_rivals(stop); }));
  }
  threads_.push_back(start_thread([this](const std::stop_token& stop) { watch_ports(stop); }));
} catch (const std::system_error& error) {
  const std::scoped_lock lock(mutex_);
  known_.error = fmt::format("this replica cannot start a thread ({})", error.what());
}

void ExporterOwners::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (is_to_lend_) {
      ownership_->begin_to_lend();
    }
    if (is_to_stop_) {
      ownership_->begin_to_stop();
    }
    std::string error;
    bool is_answered = false;
    const Time began = Clock::now();
    try {
      is_answered = ownership_->step(began);
    } catch (const Error& refusal) {
      error = refusal.what();
    }
    std::map<Sender, std::uint16_t> holders;
    for (const RouterHolding& holding : ownership_->table().holdings) {
      holders.emplace(holding.senders.front(), holding.holder);
    }
    {
      const std::scoped_lock lock(mutex_);
      known_.holders.swap(holders);
      known_.error.swap(error);
    }
    if (is_answered) {
      answered_ = Clock::now();
      find_old_owners();
    }
    // A grant dates from its question, so the time that far witnesses have taken counts as rest.
    inputs_->await_question(stop, (is_answered ? began : Clock::now()) + ownership_->rest());
  }
}

void ExporterOwners::find_old_owners() {
  // Each look-up reads a whole cell, and the grants must be renewed in between.
  const Time deadline = Clock::now() + (kFencePoll / 2);
  std::map<Sender, std::optional<std::uint16_t>> found;
  for (const auto inputs = inputs_->snapshot(); const Sender& sender : std::views::keys(inputs->strangers)) {
    const std::string name = old_owners_cell(sender);
    if (const auto known = known_.old_owners.find(sender); known != known_.old_owners.end()) {
      found.insert(*known);
    } else if (Clock::now() < deadline) {
      if (const auto cell = old_cells_.contains(name) ? std::nullopt
                                                      : register_of(*replica_, 0).read(name, {}, kOwnerCallLimit / 2)) {
        old_cells_[name] = cell->value;
      }
      if (old_cells_.contains(name)) {
        found[sender] = old_owner_in(old_cells_[name], sender);
      }
    }
  }
  const std::scoped_lock lock(mutex_);
  known_.old_owners.swap(found);
}

// The other threads wait for the witnesses just when this is needed.
void ExporterOwners::watch_rivals(const std::stop_token& stop) {
  for (Rumour told; !stop.stop_requested();) {
    const std::optional<Rumour> heard = exchange_rumour(*replica_, told);
    with_gates([&](ExporterGates& gates, RevisionId revision, Time now) {
      told = ownership_->rivals().turn(heard, gates, revision, now);
    });
    // Its signals count from a switch's first answer on.
    sleep_unless_stopped(stop, heard ? kRumourPoll : kRumourPoll / 10);
  }
}

void ExporterOwners::watch_ports(const std::stop_token& stop) {
  PortWatch ports(id_, register_of(*replica_, 0), *this);
  for (; !stop.stop_requested(); sleep_unless_stopped(stop, kPortPoll)) {
    std::unique_lock lock(mutex_);
    const std::map<Sender, std::uint16_t> holders = known_.holders;
    lock.unlock();
    try {
      auto uncounted = ports.step(holders);
      lock.lock();
      known_.uncounted.swap(uncounted);
    } catch (const Error& refusal) {
      log({Role::kReplica, id_}, fmt::format("cannot compare routers' ports with other replicas: {}", refusal.what()));
      sleep_unless_stopped(stop, 1min);
    }
  }
}

void ExporterOwners::watch_fence(std::uint8_t shard, const std::stop_token& stop) {
  FenceWatch fence(register_of(*replica_, shard), id_);
  while (!stop.stop_requested()) {
    std::optional<GrantBasis> basis;
    with_gates([&](ExporterGates&, RevisionId, Time) { basis = ownership_->basis(); });
    if (const Time asked = Clock::now(); basis && fence.allows(*basis)) {
      with_gates([&](ExporterGates& gates, RevisionId, Time) { ownership_->renew(gates, *basis, asked); });
    }
    sleep_unless_stopped(stop, kFencePoll);
  }
}

void ExporterOwners::ask() {
  with_gates([](ExporterGates& gates, RevisionId, Time) { gates.has_question = true; });
}

// A move is three changes of the table.
Duration ExporterOwners::courtesy() const { return kCourtesy + (2 * register_of(*replica_, 0).travel()); }

void ExporterOwners::await_heirs() {
  is_to_lend_ = true;
  ask();
  const auto count_moving = [this] {
    std::size_t count = 0;
    with_gates([&](ExporterGates& gates, RevisionId, Time) {
      gates.each([&](const Router& router, const ExporterGate& gate) {
        const bool is_to_go = !gate.standing().is_declared || (router.owner == id_ && router.standby);
        using State = ExporterGate::State;
        const State state = gate.state();
        const bool is_passing = state == State::kHeir || state == State::kLeaving;
        count += gate.standing().heard && (is_passing || (state == State::kHolder && is_to_go)) ? 1 : 0;
      });
    });
    return count;
  };
  const Time began = Clock::now();
  Time since = began;
  std::size_t least = count_moving();
  for (; least != 0 && Clock::now() < since + courtesy(); std::this_thread::sleep_for(kStopPoll)) {
    const Time now = Clock::now();
    const std::size_t moving = count_moving();
    const bool stalls = now - answered_.load() > 2 * kFencePoll && now < began + kLongestStall;
    since = stalls || (moving < least && now < began + kLongestLending) ? now : since;
    least = std::min(least, moving);
  }
  if (least != 0) {
    log({Role::kReplica, id_}, "stopping with routers that no other replica has taken yet, so they may go uncounted");
  }
}

bool ExporterOwners::stop(Duration limit) {
  is_to_stop_ = true;
  ask();
  bool holds_counts = true;
  bool owes_routers = true;
  const Time began = Clock::now();
  for (;; std::this_thread::sleep_for(kStopPoll)) {
    with_gates([&](ExporterGates& gates, RevisionId, Time) {
      holds_counts = gates.hold_counts();
      owes_routers = ownership_ && ownership_->owes_routers(gates);
    });
    if ((!holds_counts && !owes_routers) ||
        Clock::now() - began > (holds_counts ? limit : std::min(limit, 2 * courtesy()))) {
      break;
    }
  }
  // Their last calls end when the replica stops.
  std::ranges::for_each(threads_, [](std::jthread& thread) { thread.request_stop(); });
  std::uint64_t packets = 0;
  std::uint64_t sets = 0;
  inputs_->with_tally([&](TrafficTally& tally) {
    const std::uint64_t before = tally.counters().left_out_packets;
    tally.gates().each([&sets](const Router&, ExporterGate& gate) {
      gate.give_up();
      sets += gate.estate.unread.size() + (gate.estate.leaving ? gate.estate.leaving->sets : 0);
    });
    do {
      tally.take_decided();
    } while (tally.gates().room().has_decided());
    packets = tally.counters().left_out_packets - before;
  });
  if (packets > 0) {
    log({Role::kReplica, id_}, fmt::format("leaving out {} packets that no replica is known to have counted", packets));
  }
  if (sets > 0) {
    log({Role::kReplica, id_},
        fmt::format("leaving out up to {} sets of flow records that wait for their template", sets));
  }
  if (owes_routers && sets == 0) {
    log({Role::kReplica, id_}, "keeping routers that it could not pass on, since two witnesses do not answer");
  }
  return !holds_counts && !owes_routers;
}

void ExporterOwners::with_gates(const std::function<void(ExporterGates&, RevisionId, Time)>& work) {
  inputs_->with_gates([&](ExporterGates& gates, RevisionId revision) { work(gates, revision, Clock::now()); });
}

Duration ExporterOwners::unix_offset() const {
  return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
}

void ExporterOwners::report(const InputSnapshot& inputs, NodeReport& report) const {
  const std::scoped_lock lock(mutex_);
  report_routers(id_, inputs, known_, report);
}

}  // namespace tallycast::detector
