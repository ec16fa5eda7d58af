// Runs the simulator on a range of seeds, or on a scenario file.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "sim/world/runs.hpp"

namespace tallycast::sim {
namespace {

struct Options {
  std::uint64_t seed = 1;
  std::uint64_t count = 1;
  Choices choices;
  std::string scenario;
  std::optional<double> seconds;
  std::optional<std::uint32_t> prefixes;
  std::optional<double> prefixes_per_tick;
  double scale = 1;
  Telling telling;
};

/// Each replica's traffic stays as it is, and so does each region's part of the replicas.
void scale(bench::Scenario& scenario, double times) {
  const auto scaled = [times](std::uint16_t& count) {
    return count = static_cast<std::uint16_t>(std::ceil(count * times));
  };
  bench::ClusterShape& cluster = scenario.cluster;
  scaled(cluster.replicas);
  if (!scenario.regions.empty()) {
    cluster.replicas = 0;
    std::ranges::for_each(scenario.regions,
                          [&](bench::Region& region) { cluster.replicas += scaled(region.replicas); });
  }
  scaled(cluster.subscribers);
  scaled(cluster.partial_subscribers);
  scenario.traffic.total_gbps *= times;
  std::ranges::for_each(scenario.floods, scaled, &bench::FloodSpec::ingresses);
  std::ranges::for_each(scenario.sprays, scaled, &bench::SpraySpec::ingresses);
}

Report run_file(const Options& options) {
  bench::Scenario scenario = bench::load_scenario(options.scenario);
  scenario.length = options.seconds ? bench::from_seconds(*options.seconds) : scenario.length;
  scenario.cluster.prefixes = options.prefixes.value_or(scenario.cluster.prefixes);
  scenario.cluster.topics = std::min(scenario.cluster.topics, scenario.cluster.prefixes);
  if (bench::TrafficShape& traffic = scenario.traffic; options.prefixes_per_tick) {
    traffic.total_gbps *= *options.prefixes_per_tick / traffic.prefixes_per_tick;
    traffic.prefixes_per_tick = *options.prefixes_per_tick;
  }
  scale(scenario, options.scale);
  return run_scenario(scenario, options.telling);
}

int run(const Options& options) {
  Report all;
  for (std::uint64_t seed = options.seed; seed - options.seed < options.count; ++seed) {
    const Report report =
        options.scenario.empty() ? run_seed(seed, options.choices, options.telling) : run_file(options);
    if (!report.violation.empty()) {
      fmt::print("FAILED {}: {}\n", options.scenario.empty() ? fmt::format("seed {}", seed) : options.scenario,
                 report.violation);
      ++all.counts["failures"];
    }
    ++all.counts["runs"];
    all.add(report);
  }
  all.counts.merge(all.peaks);
  for (const auto& [name, value] : all.counts) {
    fmt::print("{} {}\n", name, value);
  }
  fmt::print("trace {:016x}\n", all.trace);
  return all.counts.contains("failures") ? 1 : 0;
}

}  // namespace
}  // namespace tallycast::sim

int main(int argc, char** argv) try {
  tallycast::sim::Options options;
  CLI::App app("Runs a cluster in simulated time, under faults, and checks every promise.");
  auto* const seed = app.add_option("--seed", options.seed, "The first seed");
  auto* const count = app.add_option("--count", options.count, "How many seeds to run");
  auto* const replicas = app.add_option("--replicas", options.choices.replicas, "Instead of a few that the seed picks")
                             ->check(CLI::Range(std::size_t{1}, tallycast::kMaxReplicas));
  app.add_flag("--grow", options.choices.grows, "Add and grow variables all the while");
  using tallycast::sim::Trial;
  const std::map<std::string, Trial> trials{
      {"faults", Trial::kFaults},      {"sums", Trial::kSums},
      {"overload", Trial::kOverload},  {"overload-sums", Trial::kOverloadWithSums},
      {"distance", Trial::kDistance},  {"old-folders", Trial::kOldFolders},
      {"lost-site", Trial::kLostSite}, {"map", Trial::kMap}};
  const auto by_name = [&](const std::string& name) { options.choices.trial = trials.at(name); };
  auto* const trial =
      app.add_option_function<std::string>("--trial", by_name, "Instead of the kind that the seed picks")
          ->check(CLI::IsMember(trials));
  auto* const scenario = app.add_option("--scenario", options.scenario, "Run this scenario file instead of seeds")
                             ->excludes(seed, count, replicas, trial);
  app.add_option("--seconds", options.seconds, "Instead of the scenario's length")
      ->needs(scenario)
      ->check(CLI::Range(tallycast::bench::kMinSeconds, tallycast::bench::kMaxSeconds));
  app.add_option("--prefixes", options.prefixes, "Instead of the scenario's prefixes, to save memory")
      ->needs(scenario)
      ->check(CLI::Range(1000U, tallycast::kMaxKeys));
  app.add_option("--prefixes-per-tick", options.prefixes_per_tick, "Thin the traffic to this, to save time")
      ->needs(scenario)
      ->check(CLI::Range(1.0, 1e6));
  app.add_option("--scale", options.scale, "Multiply the scenario's replicas, its traffic and its floods' ingresses")
      ->needs(scenario)
      ->check(CLI::Range(0.01, 10.0));
  auto* const story = app.add_flag("--story", options.telling.story, "Print each fault and turning point");
  const auto from_ms = [&](unsigned ms) {
    options.telling.datagrams_from = tallycast::Time(std::chrono::milliseconds(ms));
  };
  app.add_option_function<unsigned>("--datagrams-from", from_ms, "Print every datagram from this millisecond on")
      ->needs(story);
  CLI11_PARSE(app, argc, argv);
  return tallycast::sim::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "simulate: {}\n", error.what());
  return 2;
}
