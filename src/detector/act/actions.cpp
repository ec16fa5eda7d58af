#include "detector/act/actions.hpp"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <utility>

#include "detector/act/alert_json.hpp"
#include "detector/act/announcer.hpp"
#include "detector/act/backup.hpp"
#include "detector/act/board_file.hpp"
#include "detector/act/condition.hpp"
#include "detector/act/docket.hpp"
#include "detector/act/notifier.hpp"

namespace tallycast::act {
namespace {

using Lock = std::unique_lock<std::mutex>;

/// Between steps, and between calls to another actor.
constexpr int kStepsInTakeover = 5;
constexpr Duration kLongestStep = std::chrono::milliseconds(100);
/// While a script runs or a receipt is expected.
constexpr Duration kShortStep = std::chrono::milliseconds(5);
/// How long a stop waits for a ban script.
constexpr Duration kScriptGrace = std::chrono::seconds(5);
/// How long to wait for the other actors or for an order to be saved, and for the backup at a first start.
constexpr Duration kPatience = std::chrono::seconds(2);
constexpr Duration kRoutePatience = std::chrono::seconds(1);

void block_sigpipe() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::uint64_t new_life() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

Coordinator::Rules rules_of(const std::shared_ptr<const ActionSettings>& settings) {
  std::vector<std::string> names;
  std::ranges::transform(settings->cluster.replicas, std::back_inserter(names), &NodeSpec::name);
  return {settings->config,
          settings->config.actors_in(settings->cluster),
          [settings](const ingest::Prefix& prefix) {
            return why_never_banned(prefix, settings->policy, settings->config.exabgp, *settings->table);
          },
          [settings, names](const Verdict& verdict) {
            nlohmann::ordered_json json = alert_json(verdict.alert, *settings->table, names);
            json.update(findings_json(*verdict.findings));
            return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
          },
          [settings](const Record& wish) {
            const Statutes statutes{&settings->policy, &settings->config, settings->table.get(), settings->window};
            return statutes.upholds(*wish.subject.target.prefix, wish.passed, wish.rate());
          },
          settings->digest + settings->table->changes_digest()};
}

}  // namespace

/// One thread takes steps, one calls each other actor, and one keeps the backup. None does I/O under the lock.
class Actions::Actor {
 public:
  Actor(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call)
      : replica_(&replica),
        id_(id),
        call_(std::move(call)),
        folder_(settings.cluster.replicas.at(id).data_dir),
        coordinator_(id, new_life(), born_, std::chrono::system_clock::now().time_since_epoch()),
        file_(folder_),
        notifier_(id, report_),
        announcer_(report_) {
    merge(file_.read());
    written_ = board().serial();
    reconfigure(std::move(settings));
  }
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  Actor(Actor&&) = delete;
  Actor& operator=(Actor&&) = delete;

  ~Actor() {
    Lock lock(mutex_);
    stopping_ = true;
    crew().resign();
    lock.unlock();
    changed_.notify_all();
    threads_.clear();
  }

  void reconfigure(ActionSettings settings) {
    const Lock lock(mutex_);
    settings_ = std::make_shared<const ActionSettings>(std::move(settings));
    coordinator_.configure(rules_of(settings_), Clock::now());
    if (threads_.empty()) {
      report_.set({.exabgp_wanted = !settings_->config.exabgp.pipe.empty()});
    }
    if (threads_.empty() && (crew().is_actor() || board().size() != 0)) {
      threads_.emplace_back([this] { take_steps(); });
      threads_.emplace_back([this] { keep_backup(); });
      for (std::size_t rank = 0; rank < kMaxActors; ++rank) {
        threads_.emplace_back([this, rank] { keep_calling(rank); });
      }
    }
    ask_for_step();
  }

  void want(std::vector<Verdict> verdicts) {
    const Lock lock(mutex_);
    coordinator_.want(std::move(verdicts));
    ask_for_step();
  }

  OrderResult order(const Order& order) {
    using enum OrderResult::Outcome;
    Lock lock(mutex_);
    const auto is_deaf = [this] { return crew().is_deaf(Clock::now()) || !crew().is_actor(); };
    if (!changed_.wait_for(lock, kPatience, [&] { return is_deaf() || can_answer(); }) || is_deaf()) {
      return {kUnavailable, "it has yet to hear from the other actors"};
    }
    try {
      order.ban ? coordinator_.ban(*order.prefix, order.request, Clock::now())
                : coordinator_.unban(order.prefix, order.request, Clock::now());
    } catch (const Error& error) {
      return {order.ban ? kRefused : kNotBanned, error.what()};
    }
    if (!save(lock)) {
      return {kNotYetSaved, "one actor has the order, but could not save it; see `tallycast status`"};
    }
    return {kSaved, order.prefix ? shortfall(lock, order) : ""};
  }

  std::optional<std::string> exchange(Message message) {
    Lock lock(mutex_);
    if (!crew().is_actor() || !crew().is_stepping(Clock::now())) {
      return std::nullopt;
    }
    const std::uint16_t from = message.from;
    hear(std::move(message));
    const Message answer = crew().message_for(from, Clock::now());
    lock.unlock();
    return encode(answer);
  }

  std::shared_ptr<const std::vector<Ban>> bans() {
    const Lock lock(mutex_);
    return can_answer() ? std::make_shared<const std::vector<Ban>>(coordinator_.bans(Clock::now())) : nullptr;
  }

  [[nodiscard]] const Report& report() const { return report_; }

 private:
  Board& board() { return coordinator_.board(); }
  Crew& crew() { return coordinator_.crew(); }
  [[nodiscard]] Duration pace() const { return std::min(settings_->config.takeover / kStepsInTakeover, kLongestStep); }
  bool is_restored() { return board().find({RecordKind::kRestored}) != nullptr; }

  bool can_answer() {
    const Time now = Clock::now();
    return crew().is_actor() && coordinator_.may_act(now) &&
           (is_restored() || !coordinator_.has_work() || now - born_ > kPatience);
  }

  std::string shortfall(Lock& lock, const Order& order) {
    std::optional<std::string> cause;
    changed_.wait_for(lock, kRoutePatience, [&] {
      cause = coordinator_.shortfall(*order.prefix, order.ban, Clock::now());
      return cause || std::ranges::none_of(crew().standings(Clock::now()), &Standing::speaks);
    });
    if (!cause) {
      return route_trouble_.empty() ? "ExaBGP has yet to confirm its route" : "it has no route: " + route_trouble_;
    }
    return cause->empty() && order.ban ? script_trouble_ : *cause;
  }

  void ask_for_step() {
    step_is_due_ = true;
    changed_.notify_all();
  }

  void merge(std::vector<Record> records) {
    for (Record& record : records) {
      if (!record.has_lapsed(Clock::now())) {
        board().merge(std::move(record));
      }
    }
  }

  void hear(Message message) {
    const std::uint64_t serial = board().serial();
    const bool is_news = crew().hear(std::move(message), Clock::now());
    if (is_news || board().serial() != serial) {
      ask_for_step();
    }
    changed_.notify_all();
  }

  /// Waits until the other actors that are alive have the board as it is now. True if it would also outlast this one.
  bool save(Lock& lock) {
    const std::uint64_t serial = board().serial();
    ask_for_step();
    changed_.wait_for(lock, kPatience, [&] {
      return (written_ >= serial || !disk_trouble_.empty()) && crew().shared_serial(Clock::now()) >= serial;
    });
    const bool is_written = written_ >= serial;
    const bool is_copied =
        std::ranges::any_of(crew().actors(), [&](std::uint16_t it) { return it != id_ && crew().has(it, serial); });
    lock.unlock();
    const bool is_synced = is_written && (folder_.empty() || file_.sync());
    lock.lock();
    return is_synced || is_copied;
  }

  void take_steps() {
    block_sigpipe();
    Lock lock(mutex_);
    std::optional<Time> stop_time;
    do {
      changed_.wait_for(lock, hurry_ ? kShortStep : pace(), [&] { return step_is_due_ || (stopping_ && !stop_time); });
      step_is_due_ = false;
      if (stopping_ && !stop_time) {
        stop_time = Clock::now();
        notifier_.scripts().hurry_bans(*stop_time + kScriptGrace);
      }
      step(lock);
      changed_.notify_all();
    } while (!stop_time || !notifier_.scripts().running().empty());
    write_board(lock);
    stopped_ = true;
    changed_.notify_all();
  }

  void step(Lock& lock) {
    const auto settings = settings_;
    const bool led = crew().leads();
    for (std::string& lifted : coordinator_.step(Clock::now())) {
      report_.count(Event::kRefusal, std::move(lifted));
    }
    if (crew().leads() && !led) {
      read_notes_of_others(lock, settings->cluster);
    }
    keep_routes(lock, settings->config.exabgp);
    write_board(lock);
    lock.unlock();
    std::string script_trouble = settings->config.script_trouble();
    lock.lock();
    script_trouble_ = std::move(script_trouble);
    notifier_.configure(settings->config);
    const bool has_more = do_deeds(lock);
    hurry_ = has_more || speaker_.is_expecting || !notifier_.scripts().running().empty();
    count_changes(coordinator_.plan());
    Condition condition = condition_of(coordinator_, settings_->config.exabgp, speaker_, disk_trouble_, Clock::now());
    if (crew().is_actor() && !script_trouble_.empty()) {
      condition.problems.push_back("Actions: " + script_trouble_ + ".");
    }
    condition.backed_up = backed_up_ ? backed_up_->size() : 0;
    report_.set(std::move(condition));
  }

  /// A leader on this host may have been killed between an action and its next message.
  void read_notes_of_others(Lock& lock, const Cluster& cluster) {
    for (const std::uint16_t actor : std::vector(crew().actors())) {
      if (!crew().is_alive(actor, Clock::now()) && actor < cluster.replicas.size()) {
        lock.unlock();
        std::vector<Record> records;
        try {
          records = BoardFile(cluster.replicas[actor].data_dir).read();
        } catch (const Error&) {
          records.clear();
        }
        lock.lock();
        merge(std::move(records));
      }
    }
  }

  void keep_routes(Lock& lock, const ExabgpConfig& config) {
    if (!crew().is_actor()) {
      announcer_.forget();
      speaker_ = {};
    } else if (coordinator_.may_act(Clock::now())) {
      const Announcer::Wanted wanted{coordinator_.plan().routes, board().serial(), crew().shared_serial(Clock::now())};
      lock.unlock();
      speaker_ = announcer_.keep(wanted, config, Clock::now());
      lock.lock();
    }
    route_trouble_ = speaker_.trouble;
    crew().set_speaker(speaker_.speaks, speaker_.accepted);
    changed_.notify_all();
  }

  void write_board(Lock& lock) {
    // One that is no longer an actor would otherwise offer an ever older board at each start.
    const bool is_handed_over =
        !crew().is_actor() && !crew().actors().empty() && !coordinator_.holds_bans() &&
        std::ranges::all_of(crew().actors(), [&](std::uint16_t it) { return !crew().has_news(it); });
    const bool replaces = file_.needs_replacing(board().size());
    if (is_handed_over) {
      written_ = 0;
      file_.remove();
      return;
    }
    auto [records, serial] = board().changes(replaces ? 0 : written_);
    lock.unlock();
    std::string trouble;
    try {
      replaces ? file_.replace(std::move(records)) : file_.append(std::move(records));
    } catch (const Error& error) {
      trouble = error.what();
    }
    lock.lock();
    written_ = trouble.empty() ? serial : written_;
    disk_trouble_ = std::move(trouble);
  }

  /// True if there may be more to do at once.
  bool do_deeds(Lock& lock) {
    Scripts& scripts = notifier_.scripts();
    for (const ingest::Prefix& prefix : scripts.reap(Clock::now())) {
      coordinator_.script_ended(prefix);
    }
    bool has_acted = false;
    for (Coordinator::Deed& deed : coordinator_.deeds(scripts.running(), Clock::now())) {
      // After a stall, another actor may have done the rest.
      if (!crew().is_stepping(Clock::now())) {
        break;
      }
      lock.unlock();
      const bool is_done = notifier_.perform(deed, file_.note(deed.record), Clock::now());
      lock.lock();
      if (is_done) {
        has_acted = true;
        board().merge(std::move(deed.record));
        changed_.notify_all();
      }
    }
    return has_acted;
  }

  void count_changes(const Plan& plan) {
    std::set<Target> before = std::exchange(counted_, {});
    for (const auto& [target, item] : plan.bans) {
      counted_.insert(counted_.end(), target);
      if (before.erase(target) == 0 && crew().leads()) {
        report_.count(Event::kBan);
      }
    }
    for (std::size_t i = 0; i < before.size() && crew().leads(); ++i) {
      report_.count(Event::kUnban);
    }
  }

  /// Calls the actor of this rank at once when there is news, and otherwise at each pace. The last call says goodbye.
  void keep_calling(std::size_t rank) {
    Lock lock(mutex_);
    const auto callee = [&]() -> std::optional<std::uint16_t> {
      const bool is_other = rank < crew().actors().size() && crew().actors()[rank] != id_;
      const bool is_wanted =
          is_other && (crew().is_actor() || coordinator_.holds_bans() ? coordinator_.has_work()
                                                                      : crew().has_news(crew().actors()[rank]));
      return is_wanted && crew().is_stepping(Clock::now()) ? std::optional(crew().actors()[rank]) : std::nullopt;
    };
    for (bool answered = true, is_last = false; !is_last;) {
      changed_.wait_for(lock, pace(), [&] { return stopped_ || (answered && callee() && crew().has_news(*callee())); });
      is_last = stopped_;
      if (const std::optional<std::uint16_t> peer = callee()) {
        const Message message = crew().message_for(*peer, Clock::now());
        lock.unlock();
        std::optional<Message> answer = ask(*peer, message);
        lock.lock();
        answered = answer.has_value();
        if (answer) {
          hear(std::move(*answer));
        }
      }
    }
  }

  [[nodiscard]] std::optional<Message> ask(std::uint16_t peer, const Message& message) const try {
    const std::optional<std::string> text = call_(peer, encode(message));
    std::optional<Message> answer = text ? std::optional(decode(*text)) : std::nullopt;
    return answer && answer->from == peer ? answer : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }

  void keep_backup() {
    bool has_old_notes = !read_old_notes(folder_).empty();
    Lock lock(mutex_);
    std::optional<Backup> backup;
    if (std::ranges::count(settings_->cluster.variables, claims_variable().name, &VariableSpec::name) != 0) {
      backup.emplace(replica_->variable(claims_variable().name));
    }
    while (backup && !changed_.wait_for(lock, kLongestStep, [this] { return stopping_; })) {
      if (!crew().is_actor() || !crew().is_settled(Clock::now()) || !coordinator_.has_work()) {
        continue;
      }
      if (!is_restored() || has_old_notes) {
        has_old_notes = !restore(lock, *backup) && has_old_notes;
        continue;
      }
      std::vector<ingest::Prefix> bans;
      for (const Record& order : board().of(RecordKind::kOrder)) {
        if (order.on) {
          bans.push_back(*order.subject.target.prefix);
        }
      }
      if (!crew().leads()) {
        backed_up_.reset();
      } else if (backed_up_ != bans) {
        lock.unlock();
        const bool is_kept = backup->keep(bans);
        lock.lock();
        backed_up_ = is_kept ? std::optional(bans) : std::nullopt;
      }
    }
  }

  /// False if the backup cannot be read yet.
  bool restore(Lock& lock, const Backup& backup) {
    const auto settings = settings_;
    lock.unlock();
    const std::optional<Reading> reading = backup.read();
    std::vector<Counts> counters = read_old_notes(folder_);
    lock.lock();
    if (reading) {
      std::ranges::copy(reading->even_if_stale(), std::back_inserter(counters));
      merge(decode_backup(counters, settings->policy, *settings->table, Clock::now()));
      board().merge({.subject = {RecordKind::kRestored}, .stamp = 1, .on = true});
      if (std::error_code absent; save(lock)) {
        std::filesystem::remove(old_notes_in(folder_), absent);
      }
    }
    return reading.has_value();
  }

  const Replica* replica_;
  const std::uint16_t id_;
  const Call call_;
  const std::filesystem::path folder_;
  const Time born_ = Clock::now();
  Report report_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const ActionSettings> settings_;
  Coordinator coordinator_;
  /// The file has the board up to this serial.
  std::uint64_t written_ = 0;
  std::string disk_trouble_;
  std::string route_trouble_;
  std::string script_trouble_;
  /// The bans by hand that this leader has seen the backup hold.
  std::optional<std::vector<ingest::Prefix>> backed_up_;
  bool step_is_due_ = false;
  bool stopping_ = false;
  /// The last step has been taken.
  bool stopped_ = false;

  // The stepping thread's own.
  BoardFile file_;
  Notifier notifier_;
  Announcer announcer_;
  Announcer::State speaker_;
  std::set<Target> counted_;
  bool hurry_ = false;

  std::vector<std::jthread> threads_;
};

Actions::Actions(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call)
    : actor_(std::make_unique<Actor>(replica, id, std::move(settings), std::move(call))) {}

Actions::~Actions() = default;

void Actions::reconfigure(ActionSettings settings) { actor_->reconfigure(std::move(settings)); }
void Actions::want(std::vector<Verdict> verdicts) { actor_->want(std::move(verdicts)); }
OrderResult Actions::order(const Order& order) { return actor_->order(order); }
std::optional<std::string> Actions::exchange(const std::string& text) { return actor_->exchange(decode(text)); }
std::shared_ptr<const std::vector<Ban>> Actions::bans() const { return actor_->bans(); }
std::vector<Metric> Actions::metrics() const { return actor_->report().metrics(); }
std::vector<std::string> Actions::problems() const { return actor_->report().problems(); }

}  // namespace tallycast::act
