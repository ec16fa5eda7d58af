#include "detector/actor/actor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "detector/actor/rules_of.hpp"
#include "detector/policy/unnamed_path.hpp"
#include "migrations/bans/old_orders.hpp"
#include "runtime/os/random_id.hpp"

namespace tallycast::detector {
namespace {

/// Between steps, and between calls to another actor.
constexpr int kStepsInTakeover = 5;
/// What has not come about in this time is reported.
constexpr Duration kOverdue = std::chrono::seconds(5);

}  // namespace

Actions::Actor::Actor(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call)
    : replica_(&replica),
      id_(id),
      call_(std::move(call)),
      folder_(settings.cluster.replicas.at(id).data_dir),
      settings_(std::make_shared<const ActionSettings>(std::move(settings))),
      travel_(travel_of(*settings_)),
      coordinator_(id, random_id(), born_, std::chrono::system_clock::now().time_since_epoch()),
      announcer_(report_),
      file_(folder_),
      notifier_(id, report_) {
  coordinator_.configure(rules_of(settings_), Clock::now());
  // Release 0.3.0 has then run since the file was written, and knew nothing of it.
  file_.set_aside_for(old_notes_in(folder_));
  try {
    take_in(file_.read());
  } catch (const UnknownVersion&) {
    throw;
  } catch (const Error& error) {
    troubles_.disk = error.what();
  }
}

Actions::Actor::~Actor() {
  Lock lock(mutex_);
  stopping_ = true;
  crew().resign();
  ask_for_step();
  lock.unlock();
  threads_.clear();
}

void Actions::Actor::reconfigure(ActionSettings settings) {
  const Lock lock(mutex_);
  settings_ = std::make_shared<const ActionSettings>(std::move(settings));
  travel_ = travel_of(*settings_);
  coordinator_.configure(rules_of(settings_), Clock::now());
  ask_for_step();
}

void Actions::Actor::start() {
  Lock lock(mutex_);
  if (threads_.empty()) {
    report_.set({.exabgp_wanted = !settings_->config.exabgp.pipe.empty()});
  }
  if (threads_.empty() && (crew().is_actor() || board().size() != 0)) {
    last_acted_ = Clock::now();
    try {
      threads_.emplace_back([this] { take_steps(); });
      threads_.emplace_back([this] { keep_file_and_scripts(); });
      threads_.emplace_back([this] { keep_lines(); });
      threads_.emplace_back([this] { keep_orders(); });
      threads_.emplace_back([this] { keep_script_log(); });
      for (std::size_t rank = 0; rank < kMaxActors; ++rank) {
        threads_.emplace_back([this, rank] { keep_calling(rank); });
      }
    } catch (const std::system_error& error) {
      // Those that have started end at once, and the next reload tries again.
      stopping_ = stopped_ = writer_.has_stopped = true;
      lock.unlock();
      threads_.clear();
      lock.lock();
      stopping_ = stopped_ = false;
      keeper_ = writer_ = {};
      report_.set({.overdue = 1,
                   .problems = {fmt::format("Actions: this actor cannot start its threads ({}), and does nothing. "
                                            "Raise its limit on tasks, and run tallycast reload.",
                                            error.what())}});
    }
  }
}

void Actions::Actor::take(Sightings sightings) {
  const Lock lock(mutex_);
  if (coordinator_.take(std::move(sightings), Clock::now())) {
    ask_for_step();
  }
}

std::optional<std::string> Actions::Actor::exchange(Message message) {
  Lock lock(mutex_);
  if (!crew().is_actor() || !crew().is_stepping(Clock::now())) {
    return std::nullopt;
  }
  const std::uint16_t from = message.from;
  hear(std::move(message), false);
  const Message answer = crew().message_for(from, Clock::now());
  lock.unlock();
  return encode(answer);
}

std::shared_ptr<const std::vector<Ban>> Actions::Actor::bans() {
  const Lock lock(mutex_);
  return crew().is_actor() && may_act() ? std::make_shared<const std::vector<Ban>>(coordinator_.bans(Clock::now()))
                                        : nullptr;
}

Duration Actions::Actor::pace() const { return std::min(settings_->config.takeover / kStepsInTakeover, kLongestStep); }

void Actions::Actor::ask_for_step() {
  step_is_due_ = true;
  changed_.notify_all();
}

void Actions::Actor::hear(Message message, bool is_answer) {
  const std::uint64_t serial = board().serial();
  const bool is_news = crew().hear(std::move(message), Clock::now(), is_answer);
  has_heard_orders_ = has_heard_orders_ || board().orders_serial() > serial;
  if (is_news || board().serial() != serial) {
    ask_for_step();
  }
  changed_.notify_all();
}

void Actions::Actor::take_steps() {
  block_sigpipe();
  Lock lock(mutex_);
  while (!stopped_) {
    const Time next = Clock::now() + (speaker_.is_expecting || coordinator_.lessor().is_behind() ? kShortStep : pace());
    changed_.wait_until(lock, std::min(next, coordinator_.script_log().next_due(Clock::now())),
                        [this] { return step_is_due_; });
    step_is_due_ = false;
    const bool is_last = keeper_.has_stopped && writer_.has_stopped;
    step(lock);
    ++steps_;
    stopped_ = is_last;
    changed_.notify_all();
  }
}

void Actions::Actor::step(Lock& lock) {
  const auto settings = settings_;
  const bool led = crew().leads();
  // A stalled log is only reported, since all actors may share it, and scripts must go on.
  const bool is_busy =
      keeper_.has_notification || (writer_.has_notification && !writer_.is_away_for(kPatience, Clock::now()));
  const ActorCrew::Hands hands = is_busy ? ActorCrew::Hands::kBusy : ActorCrew::Hands::kFree;
  const bool is_unable = keeper_.is_away_for(kPatience, Clock::now()) || cannot_notify(settings_->config);
  crew().set_hands(is_unable ? ActorCrew::Hands::kStalled : hands);
  for (std::string& lifted : coordinator_.step(Clock::now())) {
    report_.count(Event::kRefusal, std::move(lifted));
  }
  must_read_notes_ = must_read_notes_ || (crew().leads() && !led);
  keep_routes(lock, settings->config.exabgp);
  if (may_act()) {
    count_changes(coordinator_.plan(Clock::now()));
  }
  publish_condition();
}

void Actions::Actor::keep_routes(Lock& lock, const ExabgpConfig& config) {
  if (!crew().is_actor()) {
    announcer_.forget();
    speaker_ = {};
    last_acted_ = Clock::now();
  } else if (may_act()) {
    const Time now = last_acted_ = Clock::now();
    const Plan& plan = coordinator_.plan(now);
    const Announcer::Wanted wanted{plan.routes, board().serial(), crew().shared_serial(now), plan.responses};
    lock.unlock();
    speaker_ = announcer_.keep(wanted, config, Clock::now());
    lock.lock();
  } else {
    lock.unlock();
    announcer_.adopt(config, Clock::now());
    lock.lock();
  }
  route_trouble_ = speaker_.trouble;
  crew().set_speaker(speaker_.speaks, speaker_.accepted);
}

void Actions::Actor::count_changes(const Plan& plan) {
  if (std::ranges::equal(counted_, std::views::keys(plan.bans))) {
    return;
  }
  std::set<BanTarget> before = std::exchange(counted_, {});
  for (const auto& [target, item] : plan.bans) {
    counted_.insert(counted_.end(), target);
    if (before.erase(target) == 0 && target.prefix && crew().leads()) {
      report_.count(Event::kBan);
    }
  }
  for (const BanTarget& target : before) {
    if (target.prefix && crew().leads()) {
      report_.count(Event::kUnban);
    }
  }
}

void Actions::Actor::publish_condition() {
  // It takes time in proportion to the board, so a large one is looked over less often.
  constexpr Duration kRestPerRecord = std::chrono::microseconds(10);
  const Time now = Clock::now();
  if (now - last_condition_ < std::min<Duration>(kRestPerRecord * board().size(), std::chrono::seconds(1))) {
    return;
  }
  last_condition_ = now;
  troubles_.stalls.clear();
  if (keeper_.is_away_for(kOverdue, now)) {
    troubles_.stalls.push_back(
        fmt::format("the disk of {} or of the script has stalled, so this actor runs no scripts", folder_.string()));
  }
  if (writer_.is_away_for(kOverdue, now)) {
    troubles_.stalls.push_back(fmt::format("writing to {} has stalled", settings_->config.json_lines.string()));
  }
  if (crew().is_actor() && !coordinator_.may_start_ban(now) && now - crew().awake_since() > kPatience + travel_) {
    troubles_.stalls.emplace_back(
        coordinator_.lacks_orders()
            ? "this actor has yet to get the orders from the witnesses or another actor, so it enforces no ban"
            : "this actor reaches neither the witnesses nor most actors, so it keeps its bans and starts no new one");
  }
  Announcer::State speaker = speaker_;
  if (now - last_acted_ > kOverdue + travel_) {
    speaker.speaks = false;
    troubles_.stalls.emplace_back("this actor cannot keep in step with the others, and renews no routes");
  }
  Condition condition = condition_of(coordinator_, settings_->config.exabgp, speaker, troubles_, now);
  condition.backed_up = crew().leads() ? bans_saved_ : 0;
  report_.set(std::move(condition));
}

// Calls the actor of this rank at once when there is news, and otherwise at each pace. The last call says goodbye.
void Actions::Actor::keep_calling(std::size_t rank) {
  Lock lock(mutex_);
  const auto callee = [&]() -> std::optional<std::uint16_t> {
    const bool is_other = rank < crew().actors().size() && crew().actors()[rank] != id_;
    const bool is_wanted =
        is_other && (crew().is_actor() || coordinator_.holds_bans() ? coordinator_.has_work()
                                                                    : crew().has_news(crew().actors()[rank]));
    return is_wanted && crew().is_stepping(Clock::now()) ? std::optional(crew().actors()[rank]) : std::nullopt;
  };
  for (bool answered = true, is_last = false; !is_last;) {
    changed_.wait_for(lock, pace(), [&] {
      const std::optional<std::uint16_t> peer = answered ? callee() : std::nullopt;
      return stopped_ || (peer && crew().has_news(*peer));
    });
    is_last = stopped_;
    if (const std::optional<std::uint16_t> peer = callee()) {
      const Message message = crew().message_for(*peer, Clock::now());
      lock.unlock();
      std::optional<Message> answer = ask(*peer, message);
      lock.lock();
      answered = answer && answer->your_life == message.life;
      if (answer) {
        hear(std::move(*answer), true);
      }
    }
  }
}

std::optional<Message> Actions::Actor::ask(std::uint16_t peer, const Message& message) const try {
  const std::optional<std::string> text = call_(peer, encode(message));
  std::optional<Message> answer = text ? std::optional(decode(*text)) : std::nullopt;
  return answer && answer->from == peer ? answer : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace tallycast::detector
