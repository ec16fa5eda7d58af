#include "detector/act/actions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "detector/act/coordinator.hpp"
#include "detector/act/ledger.hpp"
#include "detector/act/notes.hpp"
#include "detector/act/outputs.hpp"
#include "detector/act/report.hpp"

namespace tallycast::act {
namespace {

constexpr int kStepsInTakeover = 5;
constexpr Duration kLongestStep = std::chrono::milliseconds(100);
constexpr Duration kShortStep = std::chrono::milliseconds(5);
/// How long a stop waits for each publish of the last records, and for scripts.
constexpr Duration kStopGrace = std::chrono::seconds(1);
constexpr Duration kScriptGrace = std::chrono::seconds(5);
constexpr Duration kOrderLimit = std::chrono::seconds(3);
/// How long an alert that has ended waits for its findings.
constexpr Duration kFindingsLimit = std::chrono::seconds(5);
/// How long notes outlast their saving. Other actors have the records by then.
constexpr Duration kNotesKeptFor = std::chrono::seconds(5);

std::string_view host_of(const NodeSpec& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

/// Actors on one host write to one pipe, so any of them can withdraw another's route.
std::uint8_t speaker_of(const Cluster& cluster, const std::vector<std::uint16_t>& actors, std::uint16_t id) {
  const auto first = std::ranges::find(actors, host_of(cluster.replicas.at(id)),
                                       [&](std::uint16_t actor) { return host_of(cluster.replicas[actor]); });
  return static_cast<std::uint8_t>(first - actors.begin());
}

std::vector<std::filesystem::path> folders_beside(const Cluster& cluster, const std::vector<std::uint16_t>& actors,
                                                  std::uint16_t id) {
  std::vector<std::filesystem::path> folders;
  for (const std::uint16_t actor : actors) {
    const NodeSpec& node = cluster.replicas[actor];
    folders.push_back(host_of(node) == host_of(cluster.replicas[id]) ? node.data_dir : std::filesystem::path());
  }
  return folders;
}

Timing timing_of(const ActionSettings& settings) {
  Timing timing{settings.config.takeover, settings.config.linger, settings.policy.hold};
  for (const Group& group : settings.policy.groups) {
    timing.hold = std::max(timing.hold, group.hold.value_or(Duration::zero()));
  }
  return timing;
}

void block_sigpipe() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

class Actions::Worker final : private Effects {
 public:
  Worker(const Cluster& cluster, const Replica& replica, std::uint16_t id, ActionSettings settings)
      : cluster_(cluster),
        replica_(replica),
        actors_(settings.config.actors_in(cluster)),
        rank_(std::ranges::find(actors_, id) - actors_.begin()),
        outputs_(id, report_) {
    reconfigure(std::move(settings));
    if (rank_ < actors_.size()) {
      coordinator_.emplace(rank_, speaker_of(cluster, actors_, id), static_cast<Effects&>(*this));
      thread_ = std::thread([this] { run(); });
    }
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  Worker(Worker&&) = delete;
  Worker& operator=(Worker&&) = delete;

  ~Worker() override {
    if (thread_.joinable()) {
      post([](Mail& mail) { mail.stop = true; });
      thread_.join();
    }
  }

  void on_alert(const detect::Alert& alert) {
    if (rank_ < actors_.size()) {
      post([&](Mail& mail) { mail.alerts.insert_or_assign(target_of(alert), alert); });
    }
  }

  void on_findings(Key key, std::uint64_t alert, std::shared_ptr<const Findings> findings) {
    post([&](Mail& mail) { mail.findings.insert_or_assign(key, std::pair(alert, std::move(findings))); });
  }

  OrderResult order(const ingest::Prefix& prefix, bool ban) {
    const auto order = std::make_shared<Order>(Order{prefix, ban, Clock::now() + kOrderLimit});
    std::future<OrderResult> result = order->result.get_future();
    post([&](Mail& mail) { mail.orders.push_back(order); });
    return result.wait_for(2 * kOrderLimit) == std::future_status::ready
               ? result.get()
               : OrderResult{OrderResult::Outcome::kUnavailable, "the actor is stopping"};
  }

  [[nodiscard]] std::shared_ptr<const std::vector<Ban>> bans() const {
    const std::scoped_lock lock(mutex_);
    return bans_;
  }

  void reconfigure(ActionSettings settings) {
    settings.config.validate(cluster_);
    if (settings.config.actors_in(cluster_) != actors_) {
      throw Error("actions: the list of actors changes only when the replicas restart");
    }
    std::optional<Variable> claims;
    if (!settings.config.watch_only()) {
      claims = replica_.variable(claims_variable().name);
    }
    post([&](Mail& mail) {
      mail.settings = std::move(settings);
      mail.claims = claims;
    });
  }

  [[nodiscard]] const Report& report() const { return report_; }

 private:
  struct Order {
    ingest::Prefix prefix;
    bool ban = false;
    Time deadline;
    bool recorded = false;
    std::promise<OrderResult> result;
  };
  struct Case {
    detect::Alert alert;
    std::shared_ptr<const Findings> findings;
    std::vector<Demand> demands;
  };
  /// From other threads.
  struct Mail {
    /// Only the latest for each target, which bounds it.
    std::map<Target, detect::Alert> alerts;
    std::map<Key, std::pair<std::uint64_t, std::shared_ptr<const Findings>>> findings;
    std::vector<std::shared_ptr<Order>> orders;
    std::optional<ActionSettings> settings;
    std::optional<Variable> claims;
    bool stop = false;

    [[nodiscard]] bool empty() const {
      return alerts.empty() && findings.empty() && orders.empty() && !settings && !stop;
    }
  };

  template <typename Fill>
  void post(const Fill& fill) {
    {
      const std::scoped_lock lock(mutex_);
      fill(mail_);
    }
    wake_.notify_one();
  }

  Mail wait_for_mail(Duration limit) {
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, limit, [this] { return !mail_.empty(); });
    return std::exchange(mail_, {});
  }

  void run() {
    block_sigpipe();
    for (Time next_step = Clock::now();;) {
      Mail mail = wait_for_mail(outputs_.scripts().idle() ? next_step - Clock::now() : kShortStep);
      if (mail.stop) {
        break;
      }
      if (!mail.empty() || Clock::now() >= next_step) {
        open(mail);
        step();
        next_step = Clock::now() + (coordinator_->in_a_hurry() || !orders_.empty()
                                        ? kShortStep
                                        : std::min(takeover_ / kStepsInTakeover, kLongestStep));
      }
      outputs_.scripts().turn(Clock::now());
    }
    finish();
  }

  void open(Mail& mail) {
    if (mail.claims && !ledger_) {
      ledger_.emplace(*mail.claims, actors_, rank_);
      notes_.emplace(folders_beside(cluster_, actors_, actors_[rank_]), rank_);
    }
    if (mail.settings) {
      const ActionConfig& config = mail.settings->config;
      takeover_ = config.takeover;
      coordinator_->configure(timing_of(*mail.settings), config.exabgp.max_announcements, !config.exabgp.pipe.empty());
      outputs_.configure(std::move(*mail.settings));
      // The key of an alert that has ended may now stand for another prefix.
      std::erase_if(cases_, [](const auto& known) { return !known.second.alert.active(); });
      for (auto& [target, known] : cases_) {
        restate(known);
      }
    }
    for (auto& [target, alert] : mail.alerts) {
      Case& known = cases_[target];
      known.findings = known.alert.id == alert.id ? known.findings : nullptr;
      known.alert = std::move(alert);
      restate(known);
    }
    for (auto& [key, found] : mail.findings) {
      const auto known = cases_.find({Target::Type::kKey, raw(key)});
      if (known != cases_.end() && known->second.alert.id == found.first) {
        known->second.findings = std::move(found.second);
        restate(known->second);
      }
    }
    std::erase_if(cases_, [now = Clock::now()](const auto& known) {
      return now - known.second.alert.ended.value_or(now) > kFindingsLimit;
    });
    std::ranges::move(mail.orders, std::back_inserter(orders_));
  }

  /// Ends what the case called for, and demands what it calls for now.
  void restate(Case& known) {
    const std::vector<Demand> before = std::exchange(known.demands, outputs_.demands_for(known.alert, known.findings));
    for (Demand demand : before) {
      if (demand.alert.active()) {
        demand.alert.ended = Clock::now();
        coordinator_->demand(std::move(demand));
      }
    }
    for (const Demand& demand : known.demands) {
      // One that had ended has had its turn.
      const auto same = std::ranges::find(before, demand.target, &Demand::target);
      if (same == before.end() || same->alert.active() || same->alert.id != demand.alert.id) {
        coordinator_->demand(demand);
      }
    }
  }

  void step() {
    std::optional<View> view = ledger_ ? ledger_->read(takeover_ / 2) : std::nullopt;
    if (view) {
      notes_->add_to(*view);
      outputs_.name_prefixes(*view);
      coordinator_->step(*view, Clock::now());
    }
    if (view || !ledger_) {
      auto bans = std::make_shared<const std::vector<Ban>>(coordinator_->bans());
      const std::scoped_lock lock(mutex_);
      bans_.swap(bans);
    }
    std::erase_if(orders_, [&](const std::shared_ptr<Order>& order) {
      std::optional<OrderResult> result = advance(*order, view.has_value());
      if (result) {
        order->result.set_value(std::move(*result));
      }
      return result.has_value();
    });
    if (view) {
      ledger_->flush();
      if (ledger_->settled_for() > kNotesKeptFor) {
        notes_->clear();
      }
      report_.set_in_force(coordinator_->in_force());
    }
  }

  /// Empty while the order has to wait.
  std::optional<OrderResult> advance(Order& order, bool has_view) {
    using enum OrderResult::Outcome;
    const std::string name = order.prefix.to_string();
    if (const std::optional<std::string> cause = outputs_.why_no_ban(order.prefix); cause && (order.ban || !ledger_)) {
      return OrderResult{kRefused, fmt::format("{} cannot be banned, as {}", name, *cause)};
    }
    if (order.recorded && coordinator_->order_is_known(order.prefix) && ledger_->settled_for() > Duration::zero()) {
      return OrderResult{};
    }
    if (Clock::now() > order.deadline) {
      return order.recorded
                 ? OrderResult{kNotYetSaved,
                               "one actor has the order, but the cluster has not saved it yet; see `tallycast status`"}
                 : OrderResult{kUnavailable, "the actor has not caught up"};
    }
    if (order.recorded || !has_view) {
      return std::nullopt;
    }
    if (!order.ban && std::ranges::count(*bans_, order.prefix, &Ban::prefix) == 0) {
      const auto near = std::ranges::find_if(*bans_, [&](const Ban& ban) {
        return ban.prefix.contains(order.prefix) || order.prefix.contains(ban.prefix);
      });
      return OrderResult{kNotBanned, name + " is not banned" +
                                         (near == bans_->end() ? "" : ", but " + near->prefix.to_string() + " is")};
    }
    order.recorded = coordinator_->order(order.prefix, order.ban);
    return order.recorded ? std::nullopt
                          : std::optional(OrderResult{kUnavailable, "the actor has no room to record another order"});
  }

  void finish() {
    if (ledger_) {
      ledger_->flush(kStopGrace);
    }
    for (const Time deadline = Clock::now() + kScriptGrace; !outputs_.scripts().idle() && Clock::now() < deadline;) {
      outputs_.scripts().turn(Clock::now());
      std::this_thread::sleep_for(kShortStep);
    }
  }

  bool ready(const Subject& subject) override { return outputs_.ready(subject); }
  bool start(const Placed& done, const Demand& demand) override {
    return outputs_.start(done.record.subject, demand, notes_->note(done));
  }
  bool stop(const Placed& done) override { return outputs_.stop(done.record, notes_->note(done)); }
  void refuse(const Subject& subject, Refusal refusal) override { outputs_.refuse(subject, refusal); }
  Speaker speaker() override { return outputs_.speaker(); }
  bool script_waits(const Target& target, bool is_queued) override { return outputs_.script_waits(target, is_queued); }
  void write(std::size_t slot, const std::optional<Record>& record) override {
    ledger_->write(slot, record);
    if (!record) {
      notes_->erase(slot);
    }
  }

  const Cluster cluster_;
  const Replica& replica_;
  const std::vector<std::uint16_t> actors_;
  /// Past the last actor on a replica that is not one.
  const std::size_t rank_;
  Report report_;

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  Mail mail_;
  std::shared_ptr<const std::vector<Ban>> bans_;

  // The thread's own.
  Outputs outputs_;
  std::optional<Coordinator> coordinator_;
  /// From the first settings that call for actions.
  std::optional<Ledger> ledger_;
  std::optional<Notes> notes_;
  /// By target_of(). Kept so that findings and new settings apply to them.
  std::map<Target, Case> cases_;
  std::vector<std::shared_ptr<Order>> orders_;
  Duration takeover_{};
  std::thread thread_;
};

Actions::Actions(const Cluster& cluster, const Replica& replica, std::uint16_t id, ActionSettings settings)
    : worker_(std::make_unique<Worker>(cluster, replica, id, std::move(settings))) {}

Actions::~Actions() = default;

void Actions::on_alert(const detect::Alert& alert) { worker_->on_alert(alert); }
void Actions::on_findings(Key key, std::uint64_t alert, std::shared_ptr<const Findings> findings) {
  worker_->on_findings(key, alert, std::move(findings));
}
OrderResult Actions::order(const ingest::Prefix& prefix, bool ban) { return worker_->order(prefix, ban); }
std::shared_ptr<const std::vector<Ban>> Actions::bans() const { return worker_->bans(); }
void Actions::reconfigure(ActionSettings settings) { worker_->reconfigure(std::move(settings)); }
std::vector<Metric> Actions::metrics() const { return worker_->report().metrics(); }
std::vector<std::string> Actions::problems() const { return worker_->report().problems(); }

}  // namespace tallycast::act
