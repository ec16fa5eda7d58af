#include "run.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <ranges>

#include "bench/judge/judge.hpp"
#include "bench/node/tape.hpp"
#include "bench/run/folders.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/run/machine_load.hpp"
#include "bench/workload/parallel.hpp"
#include "nodes.hpp"
#include "process/session.hpp"
#include "servers.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartLimit = 60s;
/// Long enough for every node to see the start time.
constexpr Duration kLeadTime = 500ms;
/// A broker that is further behind than this at the end is judged on what it has delivered.
constexpr Duration kDrainLimit = 3s;
/// For the last flags to arrive.
constexpr Duration kAfterglow = 250ms;
constexpr Duration kCompareLimit = 30s;

/// Of the judge's figures, those that mean something for a broker.
constexpr std::array kJudged{"wrong_totals", "totals_checked", "missed_floods", "false_flags",  "floods_judged",
                             "flag_p50_ms",  "flag_p99_ms",    "flag_worst_ms", "hot_prefixes", "faults_injected"};

struct Member {
  bench::MemoryFile file;
  RunBoard& board = RunBoard::in(file);
  bench::MemoryFile tape;
  std::optional<process::Child> process;
};

/// The scenario's switches are the servers, and its limits are Tallycast's own.
bench::Brief make_brief(const Options& options) {
  bench::Scenario scenario = bench::load_scenario(options.scenario);
  scenario.length = options.seconds ? bench::from_seconds(*options.seconds) : scenario.length;
  scenario.expect.clear();
  scenario.cluster.switches = static_cast<std::uint16_t>(options.setup.servers);
  scenario.cluster.shards = 1;
  const Impairment& network = scenario.network;
  const bool impaired = network.loss + network.duplicate + network.reorder > 0 || network.delay + network.jitter > 0s;
  const auto strikes_a_server = [](const bench::FaultSpec& fault) {
    return fault.role == Role::kSwitch && (fault.harm == bench::Harm::kKill || fault.harm == bench::Harm::kPause);
  };
  if (impaired || !scenario.regions.empty() || scenario.cluster.partial_subscribers > 0 ||
      !std::ranges::all_of(scenario.faults, strikes_a_server)) {
    throw Error(options.scenario.string() +
                ": brokers are not run with an impaired network, partial subscribers, or faults other than a kill or a "
                "pause of a switch");
  }
  if (options.setup.parts > scenario.cluster.prefixes) {
    throw Error("--parts can be no more than the scenario's prefixes");
  }
  return {scenario, bench::plan_attacks(scenario, bench::Traffic(scenario)), bench::plan_faults(scenario)};
}

std::uint64_t sum(std::deque<Member>& members, std::atomic<std::uint64_t> RunBoard::* field) {
  std::uint64_t total = 0;
  std::ranges::for_each(members, [&](Member& member) { total += member.board.*field; });
  return total;
}

Duration cpu_time(const std::deque<Member>& members) {
  Duration used{};
  for (const Member& member : members) {
    used += member.process ? peers::cpu_time(*member.process) : Duration{};
  }
  return used;
}

void add_times(std::deque<Member>& members, std::string_view name, bench::Report& report) {
  std::vector<double> times;
  for (Member& member : members) {
    std::ranges::transform(member.board.times.items(), std::back_inserter(times), bench::to_ms);
  }
  report.set(fmt::format("{}_p50_ms", name), bench::percentile(times, 0.5));
  report.set(fmt::format("{}_p99_ms", name), bench::percentile(times, 0.99));
}

class Run {
 public:
  explicit Run(const Options& options)
      : options_(options),
        setup_(options.setup),
        brief_(make_brief(options)),
        length_(brief_.scenario.length),
        folder_(options.dir, false),
        servers_(setup_, options.program, folder_.path()),
        summers_(std::size_t{kSummers} * setup_.parts),
        replicas_(brief_.scenario.cluster.replicas) {}

  bench::Report measure() {
    const bench::Traffic traffic(brief_.scenario);
    bench::in_parallel(bench::usable_cores(), replicas_.size(), [&](std::size_t i) {
      bench::check_interrupt();
      bench::Traffic own = traffic;
      record_tape(replicas_[i].tape, own, brief_.attacks, static_cast<std::uint16_t>(i), brief_.scenario.ticks());
    });
    for (std::size_t i = 0; i < summers_.size(); ++i) {
      start(summers_[i], true, i / setup_.parts, i % setup_.parts);
    }
    for (std::size_t i = 0; i < replicas_.size(); ++i) {
      start(replicas_[i], false, i, 0);
    }
    if (!await(kStartLimit, [this] { return reached(Stage::kReady); }) || !problems().empty()) {
      throw Error(problems().empty() ? "the nodes did not all hear each other" : problems().front());
    }
    process::weigh_session(replicas_.size(), bench::usable_cores());
    carry_load();
    drain();
    judge();
    return report_;
  }

 private:
  void start(Member& member, bool is_summer, std::size_t index, std::size_t part) {
    RunBoard& board = member.board;
    board.setup = setup_;
    board.is_summer = is_summer;
    board.index = static_cast<std::uint16_t>(index);
    board.part = static_cast<std::uint16_t>(part);
    for (std::size_t server = 0; server < setup_.all_servers(); ++server) {
      board.ports.at(server) = servers_.port(server);
    }
    board.leader = servers_.leader_for(board.index);
    board.length = length_;
    board.scenario_path.append(options_.scenario.string());
    board.tape_path.append(member.tape.path());
    board.truth_path.append(truth_.path());
    member.process.emplace(
        std::vector<std::string>{process::own_program(), std::string(kNodeArgument), member.file.path()});
    members_.push_back(&member);
  }

  bool await(Duration limit, const std::function<bool()>& done) {
    for (const Time deadline = Clock::now() + limit; Clock::now() < deadline; bench::sleep_until(Clock::now() + 20ms)) {
      servers_.check();
      if (done()) {
        return true;
      }
    }
    return false;
  }

  /// Whether every node has reached the stage or has ended.
  bool reached(Stage stage) {
    return std::ranges::all_of(members_,
                               [stage](Member* it) { return it->board.stage >= stage || it->process->wait(); });
  }

  std::vector<std::string> problems() {
    std::vector<std::string> found;
    for (Member* member : members_) {
      const std::optional<int> status = member->process->wait();
      if (status && member->board.stage != Stage::kCompared) {
        found.push_back(fmt::format("{} {} ended with status {}: {}", member->board.is_summer ? "summer" : "replica",
                                    member->board.index, *status, member->board.problem.str()));
      }
    }
    return found;
  }

  void carry_load() {
    const Time start = Clock::now() + kLeadTime;
    std::ranges::for_each(members_, [start](Member* member) { member->board.start = start; });
    std::multimap<Duration, std::function<void()>> events;
    for (const bench::Fault& fault : brief_.faults) {
      for (const bench::NodeId node : fault.nodes) {
        events.emplace(fault.begin, [this, node, &fault] { servers_.strike(node.id, fault.harm); });
        if (fault.end) {
          events.emplace(*fault.end, [this, node, &fault] { servers_.lift(node.id, fault.harm); });
        }
      }
    }
    const auto used = [this] { return std::array{servers_.cpu_time(), cpu_time(summers_), cpu_time(replicas_)}; };
    bench::sleep_until(start);
    const Time began = Clock::now();
    const bench::MachineLoad load;
    const auto before = used();
    for (const auto& [time, event] : events) {
      bench::sleep_until(start + time);
      event();
    }
    bench::sleep_until(start + length_);
    const double seconds = bench::to_seconds(Clock::now() - began);
    report_.set("machine_cores", load.busy_cores());
    std::array<double, 3> cores{};
    std::ranges::transform(used(), before, cores.begin(),
                           [seconds](Duration to, Duration from) { return bench::to_seconds(to - from) / seconds; });
    const auto [servers, summers, replicas] = cores;
    report_.set("switch_cores", servers);
    report_.set("aggregator_cores", summers);
    report_.set("replica_cores", replicas / static_cast<double>(replicas_.size()));
    report_.set("total_cores", servers + summers + replicas);
  }

  void drain() {
    const auto lost = [this] {
      return (sum(replicas_, &RunBoard::messages) * kSummers) - sum(summers_, &RunBoard::messages);
    };
    await(kDrainLimit, [&] { return reached(Stage::kSent) && lost() == 0 && sum(replicas_, &RunBoard::unsaved) == 0; });
    bench::sleep_until(Clock::now() + kAfterglow);
    report_.count("lost_messages", lost());
    std::array<std::uint64_t, kSummers> merged{};
    Duration last_change = length_;
    for (const Member& summer : summers_) {
      merged.at(summer.board.index) += summer.board.timely_entries;
      last_change = std::max(last_change, summer.board.last_change.load());
    }
    const double seconds = bench::to_seconds(length_);
    report_.set("entries_per_s", static_cast<double>(std::ranges::min(merged)) / seconds);
    add_times(summers_, "apply", report_);
    if (lost() == 0) {
      report_.set("converge_ms", bench::to_ms(last_change - length_));
    }
    if (setup_.saves()) {
      report_.set("saved_entries_per_s", static_cast<double>(sum(replicas_, &RunBoard::timely_entries)) / seconds);
      report_.count("unsaved_messages", sum(replicas_, &RunBoard::unsaved));
      report_.hold_to({{"unsaved_messages", true, 0}});
      add_times(replicas_, "ack", report_);
    }
  }

  /// Every replica answers for all of its traffic, and no fault excuses a flood.
  bench::RunEvidence collect() {
    bench::RunEvidence evidence{.problems = problems()};
    for (Member& member : replicas_) {
      bench::LifeEvidence& life = evidence.lives.emplace_back();
      life.node = {Role::kReplica, member.board.index};
      life.drained = true;
      life.feeds = {{}, {length_, length_, brief_.scenario.ticks()}};
      life.streams.resize(1);
      std::ranges::copy(member.board.flags.items(), std::back_inserter(life.flags));
    }
    return evidence;
  }

  void judge() {
    const bench::RunEvidence evidence = collect();
    const bench::Judge judge(brief_, evidence);
    truth_.write(0, std::span(judge.totals()));
    std::ranges::for_each(members_, [](Member* member) { member->board.compare = true; });
    await(kCompareLimit, [this] { return reached(Stage::kCompared); });
    std::vector<bench::Comparison> comparisons;
    std::ranges::transform(summers_, std::back_inserter(comparisons), [](Member& it) { return it.board.comparison; });
    const bench::Report verdict = judge.report(comparisons);
    std::ranges::for_each(kJudged, [&](const char* name) { report_.set(name, verdict.get(name)); });
    std::ranges::copy(verdict.problems, std::back_inserter(report_.problems));
  }

  Options options_;
  Setup setup_;
  bench::Brief brief_;
  Duration length_;
  bench::RunFolder folder_;
  Servers servers_;
  bench::MemoryFile truth_;
  std::deque<Member> summers_;
  std::deque<Member> replicas_;
  /// Those of both that have been started.
  std::vector<Member*> members_;
  bench::Report report_;
};

}  // namespace

bench::Report run_scenario(const Options& options) {
  bench::catch_interrupts();
  return Run(options).measure();
}

}  // namespace tallycast::peers
