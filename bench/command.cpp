#include "bench/command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <span>

#include "bench/node/process.hpp"
#include "bench/print.hpp"
#include "bench/run/interrupt.hpp"
#include "bench/run/run.hpp"
#include "process/session.hpp"

namespace tallycast::bench {
namespace {

constexpr int kCouldNotRun = 2;

void declare_options(CLI::App& app, Options& options) {
  const CLI::Range any_count(std::int64_t{0}, std::numeric_limits<std::int64_t>::max(), "N");
  app.add_option("SCENARIO", options.scenario, "A scenario file, such as scenarios/smoke.toml")->required();
  app.add_option("--dir", options.dir, "Where the nodes' folders go (default: the temporary folder)");
  app.add_flag("--keep", options.keep, "Keep the nodes' folders and logs");
  app.add_option("--seed", options.seed, "In place of the scenario's")->check(any_count);
  app.add_option("--seconds", options.seconds, "In place of the scenario's");
  app.add_option("--leaves", options.leaves, "In place of the scenario's")->check(CLI::Range(kMaxLeaves));
  app.add_option("--aggregators", options.aggregators, "How many meter. With 0, every subscriber takes updates")
      ->check(CLI::Range(kMaxAggregators));
  app.add_option("--takes", options.takes,
                 "Where subscribers get their totals (default: sums, if there are aggregators)")
      ->check(CLI::IsMember({"sums", "updates"}));
  app.add_option("--switches", options.switches, "In place of the scenario's")
      ->check(CLI::Range(std::size_t{1}, kMaxSwitches));
  app.add_option("--shards", options.shards, "In place of the scenario's")
      ->check(CLI::Range(std::size_t{1}, kMaxShards));
  app.add_option("--rates-only", options.rates_only, "This many subscribers take rates, and keep no totals");
  app.add_flag("--no-reads", options.no_reads, "Leave out the scheduled reads, to compare with a system that has none");
  app.add_option("--first-tier", options.first_tier, "The switches feed this many leaves, which feed the others")
      ->check(CLI::Range(kMaxLeaves));
  app.add_option("--set", options.settings, "NAME=VALUE, for a key of the cluster file's [tuning]")
      ->allow_extra_args(false);
  auto* hosts = app.add_option("--hosts", options.hosts, "ADDRESS[:PORT],... Start the same command on each")
                    ->delimiter(',')
                    ->allow_extra_args(false);
  hosts->needs(app.add_option("--host-index", options.host_index, "This host's place in --hosts, from 0")
                   ->check(any_count)
                   ->needs(hosts));
  hosts->needs(app.add_option("--key-file", options.key_file, "A secret that all hosts share")->needs(hosts));
  app.add_option("--service-hosts", options.service_hosts,
                 "This many hosts run the switches, witnesses and aggregators alone")
      ->check(any_count)
      ->needs(hosts);
  app.add_flag("--real-paths", options.real_paths,
               "Each region has an equal run of --hosts, and the network delays and loses as the map says")
      ->needs(hosts);
}

void check_options(Options& options) {
  const std::size_t hosts = std::max<std::size_t>(1, options.hosts.size());
  if (options.host_index >= hosts || options.service_hosts >= hosts) {
    throw Error(fmt::format("--host-index and --service-hosts must be less than the number of hosts, {}", hosts));
  }
  if (const double seconds = options.seconds.value_or(1);
      std::isnan(seconds) || seconds < kMinSeconds || seconds > kMaxSeconds) {
    throw Error(fmt::format("--seconds must be from {} to {}", kMinSeconds, kMaxSeconds));
  }
  if (options.dir.empty()) {
    options.dir = std::filesystem::temp_directory_path();
  }
}

int run_command(std::vector<std::string> arguments) {
  if (arguments.size() == 3 && arguments[0] == kNodeArgument) {
    run_node(arguments[1], arguments[2]);
  }
  CLI::App app("Runs a scenario on real processes and sockets, checks every answer, and prints a report.",
               "tallycast bench");
  Options options;
  bool json = false;
  bool verbose = false;
  app.add_flag("--json", json, "Print the report as one JSON object");
  app.add_flag("--verbose", verbose, "Add the details that a failed run gets");
  declare_options(app, options);
  try {
    std::ranges::reverse(arguments);
    app.parse(arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  check_options(options);
  process::continue_in_own_session();
  catch_interrupts();
  const Report report = run_scenario(options);
  fmt::print("{}", json ? report_as_json(report, verbose) : report_as_text(report, verbose));
  return report.problems.empty() ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    const std::span arguments(argv, static_cast<std::size_t>(argc));
    return run_command({arguments.begin(), arguments.end()});
  } catch (const std::exception& error) {
    fmt::print(stderr, "tallycast bench: {}\n", error.what());
    return kCouldNotRun;
  }
}

}  // namespace tallycast::bench
