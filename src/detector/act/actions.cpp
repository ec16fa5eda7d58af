#include "detector/act/actions.hpp"

#include <algorithm>
#include <condition_variable>
#include <csignal>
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
/// How long a stop waits for scripts, and for each publish of the last records.
constexpr Duration kStopGrace = std::chrono::seconds(1);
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
  /// From other threads.
  struct Mail {
    /// Only the latest for each target, which bounds it.
    std::map<Target, detect::Alert> alerts;
    std::optional<ActionSettings> settings;
    std::optional<Variable> claims;
    bool stop = false;

    [[nodiscard]] bool empty() const { return alerts.empty() && !settings && !stop; }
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
        next_step = Clock::now() + (coordinator_->in_a_hurry() ? kShortStep : step_interval_);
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
      step_interval_ = std::min(mail.settings->config.takeover / kStepsInTakeover, kLongestStep);
      coordinator_->configure(timing_of(*mail.settings), mail.settings->config.exabgp.max_announcements);
      outputs_.configure(std::move(*mail.settings));
      mail.alerts.merge(active_);
    }
    for (const auto& [target, alert] : mail.alerts) {
      if (ledger_) {
        coordinator_->demand(outputs_.demand_for(alert));
      }
      if (alert.active()) {
        active_.insert_or_assign(target, alert);
      } else {
        active_.erase(target);
      }
    }
  }

  void step() {
    if (std::optional<View> view = ledger_ ? ledger_->read() : std::nullopt) {
      notes_->add_to(*view);
      coordinator_->step(*view, Clock::now());
      ledger_->flush();
      if (ledger_->settled_for() > kNotesKeptFor) {
        notes_->clear();
      }
      report_.set_in_force(coordinator_->in_force());
    }
  }

  void finish() {
    if (ledger_) {
      ledger_->flush(kStopGrace);
    }
    for (const Time deadline = Clock::now() + kStopGrace; !outputs_.scripts().idle() && Clock::now() < deadline;) {
      outputs_.scripts().turn(Clock::now());
      std::this_thread::sleep_for(kShortStep);
    }
  }

  bool ready(const Subject& subject) override { return outputs_.ready(subject); }
  bool start(const Placed& done, const detect::Alert& alert) override {
    return outputs_.start(done.record.subject, alert, notes_->note(done));
  }
  bool stop(const Placed& done) override { return outputs_.stop(done.record, notes_->note(done)); }
  void refuse(const Subject& subject, Refusal refusal) override { outputs_.refuse(subject, refusal); }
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

  std::mutex mutex_;
  std::condition_variable wake_;
  Mail mail_;

  // The thread's own.
  Outputs outputs_;
  std::optional<Coordinator> coordinator_;
  /// From the first settings that call for actions.
  std::optional<Ledger> ledger_;
  std::optional<Notes> notes_;
  /// Kept so that new settings apply to them.
  std::map<Target, detect::Alert> active_;
  Duration step_interval_ = kLongestStep;
  std::thread thread_;
};

Actions::Actions(const Cluster& cluster, const Replica& replica, std::uint16_t id, ActionSettings settings)
    : worker_(std::make_unique<Worker>(cluster, replica, id, std::move(settings))) {}

Actions::~Actions() = default;

void Actions::on_alert(const detect::Alert& alert) { worker_->on_alert(alert); }
void Actions::reconfigure(ActionSettings settings) { worker_->reconfigure(std::move(settings)); }
std::vector<Metric> Actions::metrics() const { return worker_->report().metrics(); }
std::vector<std::string> Actions::problems() const { return worker_->report().problems(); }

}  // namespace tallycast::act
