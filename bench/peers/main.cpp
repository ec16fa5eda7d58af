// tallycast-peers: runs a scenario's traffic, merge and detector over a Valkey or NATS cluster.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "process/session.hpp"
#include "replica.hpp"
#include "run.hpp"

namespace tallycast::peers {
namespace {

constexpr int kCouldNotRun = 2;
constexpr double kMostSeconds = 60;

/// The run holds a descriptor for each replica.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

int run_command(int argc, char** argv) {
  const std::map<std::string, Broker> brokers{{"valkey", Broker::kValkey}, {"nats", Broker::kNats}};
  const std::map<std::string, Pinning> pinnings{
      {"none", Pinning::kNone}, {"shared", Pinning::kShared}, {"exclusive", Pinning::kExclusive}};
  std::string broker;
  std::string pinning = "none";
  std::string scenario;
  std::optional<double> seconds;
  Setup setup;

  CLI::App app("Runs a scenario over a broker's cluster on loopback, and prints a JSON report.", "tallycast-peers");
  app.option_defaults()->always_capture_default();
  app.add_option("BROKER", broker, "Redis counts as valkey")->required()->check(CLI::IsMember(brokers));
  app.add_option("SCENARIO", scenario, "A scenario file with no faults")->required();
  app.add_option("--program", setup.program, "The server (default: valkey-server or nats-server in PATH)");
  app.add_option("--seconds", seconds, "In place of the scenario's")
      ->check(CLI::Range(bench::kMinSeconds, kMostSeconds));
  app.add_option("--servers", setup.servers, "Servers with subscribers")->check(CLI::Range(1, 64));
  app.add_option("--threads", setup.threads, "For each server: io-threads or GOMAXPROCS")->check(CLI::Range(1, 64));
  app.add_option("--pin", pinning, "Keep each server on its own cores; if exclusive, keep replicas off them")
      ->check(CLI::IsMember(pinnings));
  app.add_option("--nice", setup.nice, "The servers' niceness")->check(CLI::Range(-20, 19));
  app.add_option("--rest-us", setup.rest_us, "The time between a subscriber's reads; 0 for no rest")
      ->check(CLI::Range(10'000));
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  setup.broker = brokers.at(broker);
  setup.pinning = pinnings.at(pinning);
  setup.program = setup.program.empty() ? broker + "-server" : setup.program;

  process::continue_in_own_session();
  raise_descriptor_limit();
  const bench::Report report = run_scenario(scenario, seconds, setup);
  nlohmann::json json(report.figures);
  json["problems"] = report.problems;
  fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  return report.problems.empty() ? 0 : 1;
}

}  // namespace
}  // namespace tallycast::peers

int main(int argc, char** argv) {
  namespace peers = tallycast::peers;
  try {
    if (argc == 3 && argv[1] == peers::kReplicaArgument) {
      peers::run_replica(argv[2]);
      return 0;
    }
    return peers::run_command(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tallycast-peers: {}\n", error.what());
    return peers::kCouldNotRun;
  }
}
