#include "run.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <deque>

#include "bench/run/folders.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/workload/floods.hpp"
#include "bench/workload/parallel.hpp"
#include "bench/workload/roles.hpp"
#include "board.hpp"
#include "process/session.hpp"
#include "replica.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;
using bench::Scenario;

constexpr Duration kStartLimit = 120s;
/// Long enough for every replica to see the start time, and for the last greetings to arrive.
constexpr Duration kLeadTime = 300ms;
/// A broker that is further behind than this at the end is judged on what it has delivered.
constexpr Duration kDrainLimit = 2s;
constexpr Duration kCompareLimit = 60s;

/// Kernel time included.
Duration cpu_time(const process::Child& child) {
  clockid_t clock{};
  timespec used{};
  if (::clock_getcpuclockid(child.pid(), &clock) == 0) {
    ::clock_gettime(clock, &used);
  }
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

/// Every key's total at the end, drawn again from the generator.
std::vector<Counts> true_totals(const Scenario& scenario, const bench::Traffic& traffic,
                                std::span<const bench::Attack> attacks) {
  std::vector<Counts> totals(scenario.cluster.prefixes);
  const auto add = [&totals](Key key, Counts counts) {
    std::atomic_ref(totals[raw(key)].bytes) += counts.bytes;
    std::atomic_ref(totals[raw(key)].packets) += counts.packets;
  };
  bench::in_parallel(bench::usable_cores(), scenario.cluster.replicas, [&](std::size_t task) {
    bench::Traffic own = traffic;
    const auto replica = static_cast<std::uint16_t>(task);
    for (std::uint32_t tick = 0; tick < scenario.ticks(); ++tick) {
      for (const Entry& entry : own.draw(replica, tick)) {
        add(entry.key, entry.counts);
      }
    }
    for (const bench::Attack& attack : attacks) {
      add(attack.key, attack.enters_by(replica) ? attack.between(attack.begin, attack.end) : Counts{});
    }
  });
  return totals;
}

struct Member {
  bench::MemoryFile file;
  Board& board = Board::in(file);
  std::optional<process::Child> process;
  bool subscribes = false;
};

class Run {
 public:
  Run(const std::filesystem::path& file, const Scenario& scenario, const Setup& setup)
      : scenario_(scenario), servers_(setup, folder_.path()) {
    for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      start_replica(replica, file, setup);
    }
  }

  bench::Report measure() {
    const bench::Traffic traffic(scenario_);
    const std::vector<bench::Attack> attacks = bench::plan_attacks(scenario_, traffic);
    std::vector<Counts> truth = true_totals(scenario_, traffic, attacks);
    truth_.write(0, std::span(truth));
    if (!reach(Stage::kReady, kStartLimit) || first_problem()) {
      throw Error(first_problem().value_or("the replicas did not all hear each other"));
    }
    process::weigh_session(members_.size(), bench::usable_cores());
    carry_load();
    const Time ended = Clock::now();
    if (reach(Stage::kApplied, kDrainLimit)) {
      report_.set("converge_ms", bench::to_ms(Clock::now() - ended));
    } else {
      report_.problems.push_back(fmt::format("messages were still missing {} s after the end", kDrainLimit / 1s));
    }
    for (Member& member : members_) {
      member.board.compare = true;
    }
    reach(Stage::kCompared, kCompareLimit);
    judge_totals();
    judge_floods(attacks);
    add_apply_times();
    return report_;
  }

 private:
  void start_replica(std::uint16_t replica, const std::filesystem::path& file, const Setup& setup) {
    Member& member = members_.emplace_back();
    member.subscribes = bench::subscription_of(scenario_.cluster, replica) != bench::Subscription::kNone;
    Board& board = member.board;
    board.broker = setup.broker;
    board.replica = replica;
    board.publish_port = servers_.publish_port(replica);
    board.subscribe_port = servers_.subscribe_port(replica);
    board.rest = std::chrono::microseconds(setup.rest_us);
    board.length = scenario_.length;
    board.scenario_path.append(file.string());
    board.truth_path.append(truth_.path());
    std::vector<std::string> command = servers_.replica_prefix();
    command.insert(command.end(), {process::own_program(), std::string(kReplicaArgument), member.file.path()});
    member.process.emplace(std::move(command));
  }

  /// Waits until every replica has reached the stage or has ended.
  bool reach(Stage stage, Duration limit) {
    const auto done = [stage](Member& member) { return member.board.stage >= stage || member.process->wait(); };
    for (const Time deadline = Clock::now() + limit; Clock::now() < deadline; bench::sleep_until(Clock::now() + 20ms)) {
      servers_.check();
      if (std::ranges::all_of(members_, done)) {
        return true;
      }
    }
    return false;
  }

  std::optional<std::string> first_problem() {
    for (Member& member : members_) {
      if (const std::string problem = member.board.problem.str(); !problem.empty()) {
        return fmt::format("replica {}: {}", member.board.replica, problem);
      }
    }
    return std::nullopt;
  }

  struct Meter {
    Time at;
    Duration servers{};
    Duration subscribers{};
    Duration publishers{};
  };

  Meter meter_at(Time time) {
    bench::sleep_until(time);
    Meter meter{Clock::now()};
    for (const process::Child& server : servers_.processes()) {
      meter.servers += cpu_time(server);
    }
    for (const Member& member : members_) {
      (member.subscribes ? meter.subscribers : meter.publishers) += cpu_time(*member.process);
    }
    return meter;
  }

  void carry_load() {
    const Time start = Clock::now() + kLeadTime;
    for (Member& member : members_) {
      member.board.start = start;
    }
    // The first tick is due one tick after the start.
    const Meter first = meter_at(start + bench::kTick);
    const Meter last = meter_at(first.at + scenario_.length);
    const double seconds = bench::to_seconds(last.at - first.at);
    report_.set("switch_cores", bench::to_seconds(last.servers - first.servers) / seconds);
    const auto all = [](const Meter& meter) { return meter.servers + meter.subscribers + meter.publishers; };
    report_.set("total_cores", bench::to_seconds(all(last) - all(first)) / seconds);
    report_.set("replica_cores",
                bench::to_seconds(last.subscribers - first.subscribers) / seconds / scenario_.cluster.subscribers);
  }

  void judge_totals() {
    std::uint64_t wrong = 0;
    for (const Member& member : members_) {
      // A subscriber that was cut off has no totals to give.
      const bool lost = member.subscribes && member.board.stage != Stage::kCompared;
      wrong += lost ? scenario_.cluster.prefixes : member.board.wrong_totals.load();
    }
    report_.count("wrong_totals", wrong);
    if (wrong > 0) {
      report_.problems.push_back(first_problem().value_or("some totals are wrong"));
    }
  }

  void judge_floods(std::span<const bench::Attack> attacks) {
    struct Flagged {
      std::size_t subscribers = 0;
      Duration last{};
    };
    absl::flat_hash_map<Key, Flagged> by_key;
    for (Member& member : members_) {
      absl::flat_hash_set<Key> seen;
      for (const bench::Flag& flag : member.board.flags.items()) {
        if (Flagged& flagged = by_key[flag.key]; seen.insert(flag.key).second) {
          flagged = {flagged.subscribers + 1, std::max(flagged.last, flag.at)};
        }
      }
    }
    std::vector<double> times;
    std::size_t owed = 0;
    for (const bench::Attack& attack : attacks) {
      owed += attack.must_be_flagged() ? 1 : 0;
      if (attack.must_be_flagged() && by_key[attack.key].subscribers == scenario_.cluster.subscribers) {
        times.push_back(bench::to_ms(by_key[attack.key].last - attack.begin));
      }
    }
    report_.count("floods_judged", owed);
    report_.count("missed_floods", owed - times.size());
    report_.set("flag_p50_ms", bench::percentile(times, 0.5));
    report_.set("flag_p99_ms", bench::percentile(times, 0.99));
    if (times.size() < owed) {
      report_.problems.emplace_back("some floods were missed");
    }
  }

  void add_apply_times() {
    std::vector<double> times;
    for (Member& member : members_) {
      std::ranges::transform(member.board.apply_times.items(), std::back_inserter(times), bench::to_ms);
    }
    report_.set("apply_p50_ms", bench::percentile(times, 0.5));
    report_.set("apply_p99_ms", bench::percentile(times, 0.99));
  }

  const Scenario& scenario_;
  bench::RunFolder folder_{std::filesystem::temp_directory_path(), false};
  Servers servers_;
  bench::MemoryFile truth_;
  std::deque<Member> members_;
  bench::Report report_;
};

}  // namespace

bench::Report run_scenario(const std::filesystem::path& file, std::optional<double> seconds, const Setup& setup) {
  Scenario scenario = bench::load_scenario(file);
  scenario.length = seconds ? bench::from_seconds(*seconds) : scenario.length;
  const Impairment& network = scenario.network;
  const bool impaired = network.loss + network.duplicate + network.reorder > 0 || network.delay + network.jitter > 0s;
  if (impaired || !scenario.faults.empty() || !scenario.sprays.empty() || scenario.cluster.partial_subscribers > 0) {
    throw Error(file.string() +
                ": brokers are not run with faults, sprays, an impaired network or partial subscribers");
  }
  bench::catch_interrupts();
  return Run(file, scenario, setup).measure();
}

}  // namespace tallycast::peers
