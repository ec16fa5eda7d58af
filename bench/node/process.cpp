#include "bench/node/process.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <set>
#include <thread>

#include "bench/node/harness.hpp"
#include "bench/node/network.hpp"
#include "bench/node/record.hpp"
#include "runtime/os/scheduling.hpp"

namespace tallycast::bench {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// A killed process loses at most this much of its counters.
constexpr Duration kMeterInterval = milliseconds(500);
/// For a replica that no fault will kill. There are hundreds, so measuring them often would add to their cost.
constexpr Duration kSlowMeterInterval = milliseconds(3000);
constexpr Duration kVectorMargin = milliseconds(50);
constexpr Duration kServingInterval = milliseconds(4);

Usage usage_so_far(Duration now) {
  rusage used{};
  ::getrusage(RUSAGE_SELF, &used);
  const auto span = [](timeval time) { return std::chrono::seconds(time.tv_sec) + microseconds(time.tv_usec); };
  return {now,
          span(used.ru_utime),
          span(used.ru_stime),
          static_cast<std::uint64_t>(used.ru_nvcsw),
          static_cast<std::uint64_t>(used.ru_nivcsw),
          read_kib("/proc/self/status", "VmHWM:")};
}

/// Keeps the record's usage and metrics up to date, from the start of the run to its end.
class Meter {
 public:
  explicit Meter(Record& record)
      : record_(&record),
        interval_(record.orders.node.role == Role::kReplica && record.orders.journal_path.items().empty()
                      ? kSlowMeterInterval
                      : kMeterInterval),
        base_{.elapsed = record.now()},
        begun_(base_.elapsed.count() > 0) {}

  [[nodiscard]] Duration due() const { return next_; }

  /// The first look at a node costs many times as much as any other, and all would take it as the traffic starts.
  void rehearse(const Node& node) {
    if (!begun_) {
      name_metrics(node.status());
      usage_so_far({});
    }
  }

  void measure(const Node& node, Duration now) {
    const NodeStatus status = node.status();
    const Usage usage = usage_so_far(now);
    const std::span metrics = name_metrics(status);
    if (!std::exchange(begun_, true)) {
      base_ = usage;
      std::ranges::transform(metrics, base_metrics_.begin(),
                             [](const Metric& it) { return it.is_counter ? it.value : 0; });
    }
    record_->usage = {now - base_.elapsed,
                      usage.user - base_.user,
                      usage.system - base_.system,
                      usage.waits - base_.waits,
                      usage.preemptions - base_.preemptions,
                      usage.peak_kib,
                      base_.elapsed};
    for (std::size_t i = 0; i < metrics.size(); ++i) {
      record_->metrics.at(i) = metrics[i].value - base_metrics_.at(i);
    }
    note_problems(status, now);
    // A random gap keeps hundreds of processes from all waking in the same instant.
    const Duration gap = std::chrono::duration_cast<Duration>(interval_ * (1 + random_.share()) / 2);
    next_ = now >= record_->orders.length ? kNever : std::min(now + gap, record_->orders.length);
  }

  void note_problems(const NodeStatus& status, Duration now) {
    for (const std::string& problem : status.problems) {
      if (seen_.size() < 4 && seen_.insert(problem).second) {
        record_->complaints.append(now < Duration{} ? fmt::format("[before the start] {} ", problem)
                                                    : fmt::format("[{:.1f} s] {} ", to_seconds(now), problem));
      }
    }
    if (status.failed) {
      record_->complain("stopped for good");
    }
  }

  /// Until a node first serves, only its latest problems matter.
  void forget_problems() {
    seen_.clear();
    record_->complaints.clear();
  }

 private:
  /// Returns those that the record has room for.
  std::span<const Metric> name_metrics(const NodeStatus& status) {
    const std::span metrics = std::span(status.metrics).first(std::min(kMostMetrics, status.metrics.size()));
    if (record_->metric_names.items().empty()) {
      std::ranges::for_each(metrics,
                            [&](const Metric& it) { record_->metric_names.append(fmt::format("{} ", it.name)); });
    }
    return metrics;
  }

  Record* record_;
  Duration interval_;
  Usage base_;
  bool begun_;
  std::array<std::uint64_t, kMostMetrics> base_metrics_{};
  Duration next_{};
  Random random_{static_cast<std::uint64_t>(Clock::now().time_since_epoch().count())};
  std::set<std::string> seen_;
};

/// The main thread: it follows the orders, makes the scheduled reads and keeps the meter.
class Attendant {
 public:
  Attendant(const Scenario& scenario, const Cluster& cluster, Record& record) : record_(record), meter_(record) {
    const NodeId node = record.orders.node;
    const std::uint64_t item = (std::uint64_t{raw(node.role)} << 16U) | node.id;
    if (node.role == Role::kReplica) {
      harness_.emplace(scenario, cluster, record);
      node_ = &harness_->replica();
    } else if (node.role == Role::kAggregator) {
      node_ = &aggregator_.emplace(scenario, cluster, record).node();
    } else {
      node_ = &other_.emplace(cluster, node.role, node.id);
      surround(*node_, scenario, record);
      if (node.role == Role::kWitness) {
        TestHooks::watch_sums(*node_, std::bind_front(&Arrivals::on_witnessed, &arrivals_.emplace(scenario, record)));
      }
      deployed_.emplace(scenario, cluster, *node_, node).start_monitor(record);
    }
    // All subscribers together read about 8,500 times a second at most, and out of step with the ticks.
    read_interval_ = std::max(microseconds(20'370), microseconds(117) * scenario.cluster.subscribers + microseconds(7));
    if (harness_ && harness_->reader() != nullptr) {
      next_vector_ = scenario.length;
    }
    if (harness_ && harness_->reader() != nullptr && scenario.cluster.reads) {
      const double phase = Random(scenario.seed, Purpose::kReads, item).share();
      next_read_ = std::chrono::duration_cast<Duration>(read_interval_ * phase);
      next_read_ += read_interval_ * (std::max(record.now(), Duration{}) / read_interval_);
    }
  }

  /// Returns how long it can wait before the next call.
  Duration attend() {
    follow_orders();
    const bool serving = check_serving();
    if (next_vector_ <= record_.now()) {
      note_timely_vector();
    }
    // One at a time, so that reads which wait cannot keep orders from being followed.
    if (next_read_ <= record_.now()) {
      harness_->reader()->read(next_read_);
      next_read_ = next_read_ + read_interval_ < record_.orders.length ? next_read_ + read_interval_ : kNever;
    }
    if (meter_.due() <= record_.now()) {
      meter_.measure(*node_, record_.now());
    }
    const Duration now = record_.now();
    // While there are reads to make, the meter shares their wake-ups.
    return std::min({next_read_ != kNever ? next_read_ : meter_.due(), next_vector_,
                     now + (serving ? kMeterInterval : kServingInterval)}) -
           now;
  }

 private:
  void follow_orders() {
    if (const std::pair<bool, bool> cut(record_.orders.deaf, record_.orders.mute); std::exchange(cut_, cut) != cut) {
      TestHooks::cut(*node_, cut.first, cut.second);
    }
    if (const double rate = record_.orders.throttle; std::exchange(throttle_, rate) != rate) {
      TestHooks::throttle(*node_, rate);
    }
    if (const Task task = record_.orders.task; task != record_.done) {
      if (task == Task::kGivePositions) {
        change_before_positions_ = record_.last_change;
        record_.positions.clear();
        std::ranges::for_each(harness_->replica().positions(), [&](const Position& it) { record_.positions.push(it); });
      } else if (task == Task::kCompare) {
        harness_->reader()->compare_totals();
        record_.comparison.is_of_vector &= record_.last_change.load() == change_before_positions_;
      }
      record_.done = task;
    }
  }

  /// Takes the vector at the end of the traffic, and again just before work ceases to count.
  void note_timely_vector() {
    const Duration limit = record_.orders.length + kLatestWork;
    const std::vector<Position> positions = harness_->replica().positions();
    if (record_.now() <= limit) {
      record_.timely_positions.clear();
      std::ranges::for_each(positions, [&](const Position& it) { record_.timely_positions.push(it); });
    }
    next_vector_ = next_vector_ < limit - kVectorMargin ? limit - kVectorMargin : kNever;
  }

  bool check_serving() {
    const Duration healed = record_.orders.healed;
    if (served_after_ == healed) {
      return true;
    }
    if (harness_ ? !harness_->serving(healed) : !node_->status().ready) {
      if (!served_after_ && Clock::now() > explain_at_) {
        explain_at_ = Clock::now() + kMeterInterval;
        meter_.forget_problems();
        meter_.note_problems(node_->status(), record_.now());
      }
      return false;
    }
    if (!served_after_) {
      meter_.forget_problems();
      meter_.rehearse(*node_);
    }
    served_after_ = healed;
    record_.served.push(record_.now());
    return true;
  }

  Record& record_;
  Meter meter_;
  Duration change_before_positions_{};
  std::optional<ReplicaHarness> harness_;
  std::optional<AggregatorHarness> aggregator_;
  /// At a witness.
  std::optional<Arrivals> arrivals_;
  std::optional<Node> other_;
  /// Beside `other_`.
  std::optional<Deployed> deployed_;
  /// Whichever of those three there is.
  Node* node_ = nullptr;
  std::pair<bool, bool> cut_;
  double throttle_ = 0;
  std::optional<Duration> served_after_;
  /// When to record next why it has not yet started.
  Time explain_at_;
  Duration read_interval_{};
  Duration next_read_ = kNever;
  Duration next_vector_ = kNever;
};

}  // namespace

bool may_raise_priority() {
  bool raised = false;
  std::jthread([&raised] {
    prefer_this_thread(Urgency::kSwitch);
    raised = ::getpriority(PRIO_PROCESS, static_cast<id_t>(::gettid())) == raw(Urgency::kSwitch);
  }).join();
  return raised;
}

void run_node(const std::filesystem::path& folder, const std::string& record_path) {
  sigset_t orders;
  ::sigemptyset(&orders);
  ::sigaddset(&orders, kOrdersSignal);
  ::pthread_sigmask(SIG_BLOCK, &orders, nullptr);

  MemoryFile file(record_path, MemoryFile::Access::kReadWrite);
  Record& record = Record::in(file);
  ::prctl(PR_SET_NAME, name_of(record.orders.node).c_str());
  if (const Role role = record.orders.node.role; !may_raise_priority() && role >= Role::kWitness) {
    ::setpriority(PRIO_PROCESS, 0, role == Role::kReplica ? kLoweredReplica : kLoweredService);
  }
  Scenario scenario = load_scenario(folder / kScenarioFile);
  scenario.seed = record.orders.seed;
  scenario.length = record.orders.length;
  scenario.cluster = record.orders.cluster;
  const Cluster cluster = load_cluster(folder / kClusterFile);
  // Separate machines' clocks are only as good as their kernels say.
  if (cluster.switches.front().address.starts_with("127.")) {
    TestHooks::offset_host_clock(clock_offset_of(scenario, record.orders.node));
  }
  Attendant attendant(scenario, cluster, record);
  while (true) {
    const timespec wait{0, std::max(attendant.attend(), Duration{}).count()};
    ::sigtimedwait(&orders, nullptr, &wait);
  }
}

}  // namespace tallycast::bench
