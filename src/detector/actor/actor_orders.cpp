// The actor's dealings with the witnesses' register, which holds the orders and the log of ban scripts.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "detector/actor/actor.hpp"
#include "detector/bans/roll_call.hpp"
#include "migrations/bans/old_orders.hpp"
#include "runtime/api/control_register.hpp"

namespace tallycast::detector {
namespace {

/// Together these stay under the time after which a caller asks the next actor.
constexpr Duration kReadPatience = std::chrono::milliseconds(1200);
constexpr Duration kSavePatience = std::chrono::milliseconds(1600);
constexpr Duration kRoutePatience = std::chrono::seconds(1);
constexpr Duration kJudgePatience = std::chrono::milliseconds(500);
/// How often the register is read unasked. It is how orders pass between actors that cannot reach each other.
constexpr Duration kPollInterval = std::chrono::milliseconds(500);

constexpr const char* kLackingWitnesses = "witnesses";

CommandResult unconfirmed(CommandResult result, std::vector<std::string> lacking) {
  std::vector<std::string> actors = lacking;
  const bool is_saved = std::erase(actors, kLackingWitnesses) == 0;
  std::vector<std::string> causes;
  if (!actors.empty()) {
    causes.push_back(fmt::format("{} {} not answered, and may keep the ban until back in touch",
                                 fmt::join(actors, " and "), actors.size() == 1 ? "has" : "have"));
  }
  if (!is_saved) {
    causes.emplace_back("it will be saved when the witnesses answer");
  }
  result.outcome = CommandResult::Outcome::kUnconfirmed;
  result.cause =
      fmt::format("the order is in force, but is not confirmed: {}; see `tallycast status`", fmt::join(causes, "; "));
  result.lacking = std::move(lacking);
  return result;
}

/// Makes a call to the register without the lock. `trouble` is set to why it gave nothing, or cleared.
template <typename Call>
auto ask_witnesses(std::unique_lock<std::mutex>& lock, std::string& trouble, const Call& call) {
  std::string cause = "two witnesses of the first shard do not answer";
  decltype(call()) answer;
  lock.unlock();
  try {
    answer = call();
  } catch (const Error& error) {
    cause = error.what();
  }
  lock.lock();
  trouble = answer ? "" : cause;
  return answer;
}

}  // namespace

CommandResult Actions::Actor::carry_out(const Command& command) {
  using enum CommandResult::Outcome;
  Lock lock(mutex_);
  const auto is_deaf = [this] { return crew().is_deaf(Clock::now()) || !crew().is_actor(); };
  const bool is_ready =
      changed_.wait_for(lock, kPatience + travel_, [&] { return is_deaf() || may_act(); }) && !is_deaf();
  const Knowledge known =
      is_ready ? catch_up(lock, troubles_.orders.empty() ? kReadPatience + travel_ : (kReadPatience + travel_) / 4)
               : Knowledge{};
  // Many orders at once must not keep the steps from their turn, or the actor would seem to have stalled.
  changed_.wait_for(lock, kLongestStep, [this, seen = steps_] { return !step_is_due_ || steps_ != seen; });
  if (!is_ready || is_deaf() || (command.ban && coordinator_.lacks_orders())) {
    return {kUnavailable, "it has yet to hear from the witnesses or the other actors"};
  }
  CommandResult result = coordinator_.carry_out(command, known.of_witnesses && known.of_actors, Clock::now());
  std::vector<std::string> lacking =
      coordinator_.has_work() ? spread(lock, !command.ban && result.outcome == kDone) : std::vector<std::string>();
  if (result.outcome != kDone) {
    return result;
  }
  if (!known.of_witnesses && !coordinator_.stands(command)) {
    return {kUnconfirmed,
            "another order, which this actor had yet to hear of, stands in its place; see `tallycast bans`"};
  }
  if (!lacking.empty()) {
    return unconfirmed(std::move(result), std::move(lacking));
  }
  if (command.prefix) {
    add_effects(lock, command, result);
  }
  return result;
}

void Actions::Actor::add_effects(Lock& lock, const Command& command, CommandResult& result) {
  std::string lack;
  for (const Prefix& prefix : coordinator_.filed_under(command)) {
    if (const Order* order = board().orders().find(prefix);
        command.ban && order != nullptr && !order->handling.response.empty()) {
      std::ranges::copy(coordinator_.announced_for(prefix, Clock::now()), std::back_inserter(result.announced));
    }
    lack = lack.empty() ? shortfall(lock, prefix, command.ban) : lack;
  }
  if (!lack.empty()) {
    result.cause += (result.cause.empty() ? "" : ", and ") + lack;
  }
}

std::optional<BanList> Actions::Actor::list() {
  Lock lock(mutex_);
  // After a restore, another actor may be alone in having a confirmed order.
  const bool has_orders = crew().is_actor() && troubles_.orders.empty() &&
                          catch_up(lock, kReadPatience + travel_).of_witnesses && !board().orders().is_restoring();
  // Otherwise a ban would seem suspended only because an actor with other rules has yet to hear of it.
  const auto is_judged = [this, serial = board().orders_serial()] {
    return may_act() && coordinator_.is_judged(serial);
  };
  const bool is_fresh = has_orders && changed_.wait_for(lock, kJudgePatience + travel_, is_judged) &&
                        coordinator_.plan(Clock::now()).undecided.empty();
  if (!crew().is_actor() || !may_act()) {
    return std::nullopt;
  }
  const Time now = Clock::now();
  return BanList{coordinator_.bans(now), coordinator_.exemptions(now), coordinator_.suspended(now), is_fresh};
}

Time Actions::Actor::exemption_end(const Prefix& prefix) {
  const Lock lock(mutex_);
  return coordinator_.exemption_ends().of({prefix}, {});
}

bool Actions::Actor::is_in_touch() {
  const Lock lock(mutex_);
  return crew().hears_most(Clock::now()) || Clock::now() - read_at_ < kRegisterLimit + travel_;
}

Actions::Actor::Knowledge Actions::Actor::catch_up(Lock& lock, Duration patience) {
  const Time arrival = read_wanted_at_ = Clock::now();
  board().touch();
  const std::uint64_t serial = board().serial();
  changed_.notify_all();
  // The others may have bans for floods, and orders that are not saved. Actors that only watch do not call each other.
  const auto are_in_step = [&] { return !coordinator_.has_work() || crew().all_in_step(serial, Clock::now()); };
  changed_.wait_until(lock, arrival + patience / 2, are_in_step);
  const bool has_read = changed_.wait_until(lock, arrival + patience, [&] { return read_at_ >= arrival; });
  const auto has_answered = [&](std::uint16_t actor) { return crew().has(actor, serial); };
  return {has_read, !coordinator_.has_work() || std::ranges::all_of(crew().actors(), has_answered)};
}

std::vector<std::string> Actions::Actor::spread(Lock& lock, bool needs_every_actor) {
  const Time start = read_wanted_at_ = Clock::now();
  const std::uint64_t serial = board().orders_serial();
  RollCall roll_call(board(), crew());
  std::vector<std::uint16_t> actors;
  ask_for_step();
  // The actors' copies keep it in force without the witnesses, and outrank a register that is restored.
  // The save may wait for a read that is under way, and the second round of a roll call follows it.
  changed_.wait_for(lock, kSavePatience + (2 * travel_), [&] {
    const Time now = Clock::now();
    if (const std::uint64_t before = board().serial(); needs_every_actor) {
      actors = roll_call.lacking(read_at_ >= start);
      if (board().serial() != before) {
        changed_.notify_all();
      }
    }
    const bool is_written = synced_ >= serial || !troubles_.disk.empty() || keeper_.is_away_for(kPatience, now);
    const auto may_answer = [&](std::uint16_t actor) { return crew().is_alive(actor, now - kSavePatience); };
    return read_at_ >= start && is_written && crew().shared_serial(now) >= serial &&
           std::ranges::none_of(actors, may_answer);
  });
  std::vector<std::string> lacking;
  std::ranges::transform(actors, std::back_inserter(lacking),
                         [](std::uint16_t actor) { return fmt::format("replica {}", actor); });
  if (read_at_ < start) {
    lacking.emplace_back(kLackingWitnesses);
  }
  return lacking;
}

std::string Actions::Actor::shortfall(Lock& lock, const Prefix& prefix, bool ban) {
  std::optional<std::string> cause;
  changed_.wait_for(lock, kRoutePatience, [&] {
    cause = coordinator_.shortfall(prefix, ban, Clock::now());
    return cause || std::ranges::none_of(crew().standings(Clock::now()), &ActorState::speaks);
  });
  if (!cause) {
    const bool is_divided = coordinator_.announced_for(prefix, Clock::now()).size() > 1;
    std::vector<std::string> parts;
    std::ranges::transform(coordinator_.unconfirmed_for(prefix, Clock::now()), std::back_inserter(parts),
                           &Prefix::to_string);
    const std::string which = is_divided ? fmt::format(" for {}", fmt::join(parts, ", ")) : "";
    return route_trouble_.empty() ? "ExaBGP has yet to confirm its route" + which
                                  : fmt::format("it has no route{}: {}", which, route_trouble_);
  }
  return cause->empty() && ban ? troubles_.script : *cause;
}

void Actions::Actor::keep_orders() {
  OrderStore store(register_of(*replica_, 0));
  Lock lock(mutex_);
  while (!stopping_) {
    const std::uint64_t serial = board().orders_serial();
    const Time tried = Clock::now();
    const bool has_read = crew().is_actor() && exchange_orders(lock, store);
    changed_.wait_until(lock, tried + (has_read ? kPollInterval : kLongestStep), [&] {
      return stopping_ || (has_read && (read_wanted_at_ > read_at_ || board().orders_serial() != serial));
    });
  }
}

bool Actions::Actor::exchange_orders(Lock& lock, OrderStore& store) {
  OrderSet own = board().orders();
  // The actor that took an order is saving it, and writers that race for a cell set each other back. So this one offers
  // what it has heard only after a while, unless a caller waits.
  const auto is_asked = [this] { return stopping_ || read_wanted_at_ > read_at_; };
  if (std::exchange(has_heard_orders_, false) && !is_asked() &&
      changed_.wait_until(lock, std::max(read_at_ + kSavePatience + travel_, Clock::now()), is_asked)) {
    own = board().orders();
  }
  const Time start = Clock::now();
  const std::optional<OrderSet> held = ask_witnesses(lock, troubles_.orders, [&] {
    return store.exchange(std::move(own), Clock::now(), std::chrono::system_clock::now().time_since_epoch());
  });
  if (!held) {
    return false;
  }
  const std::uint64_t before = board().orders_serial();
  board().merge(*held);
  if (!has_upgraded_ && !upgrade(lock)) {
    return false;
  }
  coordinator_.note_witnesses(start);
  read_at_ = start;
  bans_saved_ = std::ranges::count_if(std::views::values(held->live()), &Order::is_ban);
  step_is_due_ = step_is_due_ || board().orders_serial() != before;
  changed_.notify_all();
  return true;
}

bool Actions::Actor::upgrade(Lock& lock) {
  const auto settings = settings_;
  const bool is_upgraded = board().orders().is_upgraded();
  const OldBackup backup{&settings->policy, settings->table.get(), crew().actors(), id_};
  const Time now = Clock::now();
  const Duration wall = crew().wall(now);
  lock.unlock();
  const std::vector<Counts> notes = read_old_notes(folder_);
  std::optional<std::vector<Counts>> counters(std::in_place);
  if ((!is_upgraded || !notes.empty()) && has_old_backup(settings->cluster)) {
    counters = read_old_backup(*replica_);
  }
  const std::optional<HistoryStatus> history = replica_->status().history;
  lock.lock();
  if (!counters || (!history && !counters->empty())) {
    return false;
  }
  std::vector<OutputRecord> records = backup.decode(*counters, notes, now, wall);
  if (history && history->origin == "restored") {
    OrderSet old = convert_old_orders(records);
    old.suspend_bans(old.has_seen_any() ? old.latest_stamp() + 1 : 0);
    board().merge(old);
    std::erase_if(records, [](const OutputRecord& it) { return it.subject.kind == RecordKind::kOldOrder; });
  }
  coordinator_.restore(std::move(records), {});
  if (!is_upgraded && coordinator_.has_work()) {
    board().change_orders([](OrderSet& orders) { orders.mark_upgraded(); });
  }
  has_old_notes_ = !notes.empty();
  has_upgraded_ = true;
  return true;
}

// The first exchange only reads, since the board must have an earlier run's entries before this run's replace them.
// The last comes after the last script, or the next run would repeat that unban.
void Actions::Actor::keep_script_log() {
  ScriptLogStore store(register_of(*replica_, 0), id_);
  ScriptLog& log = coordinator_.script_log();
  Lock lock(mutex_);
  for (bool has_read = false, is_last = false; !is_last;) {
    is_last = stopped_;
    const Time tried = Clock::now();
    std::optional<ScriptLogStore::Entries> all;
    if (stopping_ ? has_read && troubles_.script_log.empty() && !log.is_saved()
                  : (crew().is_actor() && coordinator_.has_work()) || !log.is_saved()) {
      const std::uint64_t revision = log.revision();
      const auto own = has_read ? std::optional(log.entries()) : std::nullopt;
      std::vector<std::uint16_t> silent;
      all = ask_witnesses(lock, troubles_.script_log, [&] {
        silent = replica_->freshness().silent_publishers;
        return store.exchange(own);
      });
      if (all) {
        log.note_saved(own ? revision : 0);
        coordinator_.recall_scripts(*all, silent, Clock::now());
        has_read = true;
        ask_for_step();
      }
    }
    changed_.wait_until(lock, tried + (all ? 2 * kPollInterval : kLongestStep),
                        [&] { return stopped_ || (all && !log.is_saved()); });
  }
}

}  // namespace tallycast::detector
