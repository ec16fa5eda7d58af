#include "bench/run/run.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>

#include "bench/judge/judge.hpp"
#include "bench/node/process.hpp"
#include "bench/run/fleet.hpp"
#include "bench/run/hosts.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/run/plan.hpp"
#include "bench/workload/parallel.hpp"
#include "process/session.hpp"
#include "protocol/wire/frame.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::bench {
namespace {

using std::chrono::milliseconds;

/// Longer than the second within which totals must converge, so that a late repair shows as slow and not as wrong.
constexpr Duration kQuiet = milliseconds(1200);

struct HostFacts {
  std::uint64_t cores = 0;
  bool folders_in_memory = false;
  ClockOffset before;
  ClockOffset after;
  bool may_raise_priority = bench::may_raise_priority();
  /// The nice values that the run was started with, and that its session was given.
  int own_nice = ::getpriority(PRIO_PROCESS, 0);
  long session_nice = 0;
  double busy_cores = 0;

  /// How its nodes' priorities differ from those of deployed ones.
  [[nodiscard]] std::string priorities() const {
    std::string text = may_raise_priority
                           ? "the program's own"
                           : fmt::format("none raised, replicas at nice {}, witnesses and aggregators at nice {}",
                                         kLoweredReplica, kLoweredService);
    text += own_nice != 0 ? fmt::format(", started at nice {}", own_nice) : "";
    return text + (session_nice != 0 ? fmt::format(", in an autogroup at nice {}", session_nice) : "");
  }

  /// Times are taken with the first offset, so its drift adds to the error.
  [[nodiscard]] Duration clock_error() const {
    return std::max(before.error, after.error) + std::chrono::abs(after.offset - before.offset);
  }
};

/// Each node has up to three files open here.
void raise_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// Returns how many of this host's cores were busy.
double run_traffic(const Brief& brief, const Options& options, Duration clock_offset, Hosts& hosts, Fleet& fleet) {
  hosts.wait_for_all();
  const Time start = hosts.share(Clock::now() + fleet.lead_time()) - clock_offset;
  const std::vector<Time> starts = hosts.exchange(start);
  std::vector<Time> publisher_starts;
  publisher_starts.reserve(brief.scenario.cluster.replicas);
  for (std::uint16_t id = 0; id < brief.scenario.cluster.replicas; ++id) {
    publisher_starts.push_back(starts.at(host_of({Role::kReplica, id}, brief.scenario, options)));
  }
  return fleet.run(start, std::move(publisher_starts));
}

template <typename T>
void append(std::vector<T>& to, std::vector<T>& from) {
  std::ranges::move(from, std::back_inserter(to));
}

/// A subscriber that fetches a snapshot is behind, though its totals stand still.
bool are_level(Hosts& hosts, Fleet& fleet) {
  std::vector<UpdateId> ends;
  for (std::vector<UpdateId>& part : hosts.exchange(fleet.saved_ends())) {
    append(ends, part);
  }
  return std::ranges::count(hosts.exchange(std::uint8_t{fleet.has_applied(ends)}), 0) == 0;
}

/// Waits until the totals have all that was saved, and have stopped changing. After a fault that never ends, some
/// counts may never be saved. Returns false if it gave up.
bool wait_for_rest(const Brief& brief, Hosts& hosts, Fleet& fleet) {
  const Duration slack = 4 * longest_hop(brief.scenario);
  const bool lasting_fault = std::ranges::any_of(brief.faults, [](const Fault& fault) { return !fault.end; });
  const auto at_rest = [&](const Rest& rest) {
    return rest.drained ? rest.quiet > kQuiet + slack : lasting_fault && rest.quiet > 4 * kQuiet + slack;
  };
  const Time deadline = Clock::now() + rest_limit(brief.scenario) + (4 * slack);
  const auto has_ended = [&] {
    const std::vector<Rest> rests = hosts.exchange(fleet.rest());
    return std::ranges::all_of(rests, at_rest) &&
           (!std::ranges::all_of(rests, &Rest::drained) || are_level(hosts, fleet));
  };
  while (!has_ended()) {
    if (hosts.share(Clock::now() > deadline)) {
      fleet.silence();
      return false;
    }
    sleep_until(Clock::now() + milliseconds(100));
  }
  return true;
}

/// Host 0 finds the truth, each host's subscribers are compared with it, and host 0 makes the report.
Report judge(const Brief& brief, Hosts& hosts, Fleet& fleet) {
  fleet.take_positions();
  hosts.wait_for_all();
  RunEvidence evidence;
  for (RunEvidence& part : hosts.gather(fleet.collect())) {
    append(evidence.lives, part.lives);
    append(evidence.spells, part.spells);
    append(evidence.problems, part.problems);
    append(evidence.output, part.output);
  }
  const auto judge = hosts.first() ? std::make_unique<Judge>(brief, evidence) : nullptr;
  const std::vector<Counts> truth = hosts.share(judge ? judge->totals() : std::vector<Counts>{});
  std::vector<Comparison> comparisons;
  for (std::vector<Comparison>& part : hosts.gather(fleet.compare(truth))) {
    append(comparisons, part);
  }
  return hosts.share(judge ? judge->report(comparisons) : Report{});
}

/// The most that any two hosts' times can differ by.
Duration clock_error(const std::vector<HostFacts>& hosts) {
  std::vector<Duration> errors(2);
  std::ranges::transform(hosts, std::back_inserter(errors), &HostFacts::clock_error);
  std::ranges::sort(errors, std::greater{});
  return errors[0] + errors[1];
}

void add_labels(const Scenario& scenario, const Options& options, const Tuning& tuning,
                const std::vector<HostFacts>& hosts, Report& report) {
  const ClusterShape& cluster = scenario.cluster;
  std::vector<std::uint64_t> cores;
  std::vector<std::string> clocks;
  std::set<std::string> priorities;
  for (const HostFacts& host : hosts) {
    cores.push_back(host.cores);
    priorities.insert(host.priorities());
    clocks.push_back(fmt::format("{:.3f} +- {:.3f}", to_ms(host.before.offset), to_ms(host.clock_error())));
  }
  report.labels = {
      {"name", scenario.name},
      {"run", fmt::format("{} s with seed {}, on {} cores", to_seconds(scenario.length), scenario.seed,
                          fmt::join(cores, " + "))},
      {"cluster",
       fmt::format("replicas {}, subscribers {}, switches {}, leaves {}, aggregators {}, shards {}, topics {}",
                   cluster.replicas, cluster.subscribers, cluster.switches, *cluster.leaves, *cluster.aggregators,
                   cluster.shards, cluster.topics)},
      {"folders", std::ranges::any_of(hosts, &HostFacts::folders_in_memory) ? "memory" : "disk"},
      {"priorities", fmt::to_string(fmt::join(priorities, "; "))},
      {"overrides", describe_overrides(options)}};
  if (!scenario.regions.empty()) {
    report.labels.emplace_back("map", fmt::format("{} regions, whose delays {}", scenario.regions.size(),
                                                  cluster.real_paths ? "are the network's between the cores"
                                                                     : "each receiver makes in its own threads"));
  }
  if (cluster.meters_added) {
    report.labels.emplace_back("meters", "aggregators were added to meter, and the subscribers take every update");
  }
  if (hosts.size() > 1) {
    report.labels.emplace_back("clock_offsets_ms", fmt::to_string(fmt::join(clocks, ", ")));
  }
  if (*cluster.leaves > 0 || tuning.trunk_bytes > kMaxDatagram) {
    report.labels.emplace_back(
        "trunk",
        fmt::format("datagrams of up to {} bytes from a switch to any node but a replica", tuning.trunk_bytes));
  }
}

}  // namespace

Report run_scenario(const Options& options) {
  const std::string text = read_text_file(options.scenario);
  Brief brief = make_brief(load_scenario(options.scenario), options);
  raise_file_limit();
  Hosts hosts(options, fmt::format("{}\n{}\n{}", fmt::join(options.hosts, ","), describe_overrides(options), text));

  const RunFolder folder(options.dir, options.keep);
  process::Ports ports;
  const Tuning tuning = write_cluster(brief.scenario, options, hosts, ports, folder.path() / kClusterFile).tuning;
  replace_file(folder.path() / kScenarioFile, text);
  if (options.keep) {
    fmt::print(stderr, "the run's folder is {}\n", folder.path().string());
  }
  const auto nodes = own_nodes(brief.scenario, options);
  Fleet fleet(brief, nodes, folder.path());
  hosts.wait_for_all();
  fleet.start();
  hosts.wait_for_all();

  const long session_nice = process::weigh_session(nodes.size(), usable_cores());
  HostFacts own{usable_cores(), folder.in_memory(), hosts.measure_clock()};
  own.session_nice = session_nice;
  own.busy_cores = run_traffic(brief, options, own.before.offset, hosts, fleet);
  brief.came_to_rest = wait_for_rest(brief, hosts, fleet);
  own.after = hosts.measure_clock();

  const std::vector<HostFacts> facts = hosts.exchange(own);
  brief.clock_error = clock_error(facts);
  brief.machine_cores =
      std::transform_reduce(facts.begin(), facts.end(), 0.0, std::plus{}, std::mem_fn(&HostFacts::busy_cores));
  Report report = judge(brief, hosts, fleet);
  add_labels(brief.scenario, options, tuning, facts, report);
  return report;
}

}  // namespace tallycast::bench
