// tallycast-peers: runs a scenario over Valkey or NATS, with three subscribers that sum the ticks and publish flags.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "nodes.hpp"
#include "process/session.hpp"
#include "run.hpp"

namespace tallycast::peers {
namespace {

constexpr int kCouldNotRun = 2;
/// A NATS server would drop the connections that only send, since they answer none of its pings.
constexpr double kMostSeconds = 120;

/// The run holds two descriptors for each replica.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void check_setup(const Setup& setup) {
  if (setup.ways > setup.servers) {
    throw Error("--ways can be no more than --servers");
  }
  if (setup.clustered() && (setup.broker != Broker::kNats || setup.servers < kStreamCopies || setup.ways > 1)) {
    throw Error(fmt::format("--streams needs nats, at least {} servers, and one way", kStreamCopies));
  }
  if (setup.fsync && setup.broker == Broker::kNats && !setup.clustered()) {
    throw Error("with nats, --fsync needs --streams");
  }
}

int run_node(const std::string& board_path) {
  bench::MemoryFile file(board_path, bench::MemoryFile::Access::kReadWrite);
  RunBoard& board = RunBoard::in(file);
  try {
    bench::Scenario scenario = bench::load_scenario(board.scenario_path.str());
    scenario.length = board.length;
    (board.is_summer ? run_summer : run_replica)(scenario, board);
  } catch (const std::exception& error) {
    board.problem.append(error.what());
    return 1;
  }
  board.stage = Stage::kCompared;
  return 0;
}

int run_command(int argc, char** argv) {
  std::string broker;
  Options options;
  Setup& setup = options.setup;
  CLI::App app("Runs a scenario over a broker and three summers on loopback, and prints a JSON report.",
               "tallycast-peers");
  app.option_defaults()->always_capture_default();
  app.add_option("BROKER", broker, "Redis counts as valkey")->required()->check(CLI::IsMember({"valkey", "nats"}));
  app.add_option("SCENARIO", options.scenario, "Its kills and pauses of switches strike the servers")->required();
  app.add_option("--program", options.program, "The server (default: valkey-server or nats-server in PATH)");
  app.add_option("--dir", options.dir, "Where the servers' files go");
  app.add_option("--seconds", options.seconds, "In place of the scenario's")
      ->check(CLI::Range(bench::kMinSeconds, kMostSeconds));
  app.add_option("--servers", setup.servers, "Independent ones, unless they keep streams")
      ->check(CLI::Range(1U, kMostServers));
  app.add_option("--threads", setup.threads, "For each server: io-threads or GOMAXPROCS")->check(CLI::Range(1, 64));
  app.add_option("--ways", setup.ways, "The servers that get each tick")->check(CLI::Range(1U, kMostServers));
  app.add_option("--parts", setup.parts, "The processes of each summer, which divide the keys")
      ->check(CLI::Range(1, 16));
  app.add_option("--rest-us", setup.rest_us, "The time between a summer's reads")->check(CLI::Range(10, 10'000));
  app.add_option("--cut", setup.cut, "Entries under this part of an even share of the limit are not metered")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--real-time,!--no-real-time", setup.real_time, "Whether the servers run in real time");
  auto* streams = app.add_option("--streams", setup.streams, "JetStream streams, each on file at three servers")
                      ->check(CLI::Range(64));
  app.add_option("--store-every", setup.store_every, "The ticks in one stored message")
      ->check(CLI::Range(1, 100))
      ->needs(streams);
  app.add_flag("--fsync", setup.fsync, "The servers sync what they store. It needs NATS 2.10, and makes Valkey store");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  setup.broker = broker == "nats" ? Broker::kNats : Broker::kValkey;
  options.program = options.program.empty() ? broker + "-server" : options.program;
  check_setup(setup);

  process::continue_in_own_session();
  raise_descriptor_limit();
  const bench::Report report = run_scenario(options);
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
    if (argc == 3 && argv[1] == peers::kNodeArgument) {
      return peers::run_node(argv[2]);
    }
    return peers::run_command(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tallycast-peers: {}\n", error.what());
    return peers::kCouldNotRun;
  }
}
