#include "cli/local_cluster.hpp"

#include <fmt/format.h>

#include <fstream>
#include <iostream>

#include "detector/intake/inputs.hpp"
#include "detector/reports/health.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::HttpAnswer;
using detector::NodeName;

constexpr auto kUnexplainedWait = std::chrono::seconds(3);
constexpr auto kReadyLimit = 120s;
constexpr auto kFreshLimit = 2s;
constexpr auto kStopGrace = 4s;
/// For replicas that still have held counts to save.
constexpr auto kDrainGrace = 65s;
constexpr auto kPollInterval = 20ms;
/// Long enough for every replica to find the start file and open the capture.
constexpr auto kReplayLead = 500ms;

std::string describe_end(int status, const std::filesystem::path& log) {
  if (status > process::kSignalledBase) {
    return fmt::format("was ended by signal {}. Its log is {}", status - process::kSignalledBase, log.string());
  }
  std::ifstream in(log);
  std::string last;
  for (std::string line; std::getline(in, line);) {
    last = line;
  }
  return fmt::format("exited with status {}. The last line of {} is: {}", status, log.string(), last);
}

}  // namespace

LocalCluster::LocalCluster(const LocalPlan& plan)
    : logs_(std::filesystem::absolute(plan.deployment.dir) / "logs"),
      loss_(plan.loss),
      settings_(lay_out(plan, ports_)),
      client_(settings_.cluster) {
  for (const NodeName name : detector::names_of(settings_.cluster)) {
    start(name);
  }
  write_node_list();
}

// NOLINTNEXTLINE(bugprone-exception-escape): the body of an answer is always an object.
LocalCluster::~LocalCluster() {
  const HttpAnswer first =
      client_.ask(detector::names_of(settings_.cluster, Role::kReplica).front(), {.path = "/v1/status"});
  const bool draining = !first.body.value("holding_publishers", detector::Json()).empty();
  for (const bool replicas : {true, false}) {
    std::vector<process::Child*> group;
    for (auto& [name, child] : children_) {
      child.signal(SIGCONT);
      if ((name.role == Role::kReplica) == replicas) {
        group.push_back(&child);
      }
    }
    process::stop_all(group, replicas && draining ? kDrainGrace : kStopGrace);
  }
}

void LocalCluster::pause(Duration span) const {
  if (signals_.wait(std::max(span, Duration::zero()))) {
    throw Interrupted();
  }
}

void LocalCluster::wait_until_ready() {
  const Time deadline = Clock::now() + kReadyLimit;
  Time explain_at = Clock::now() + kUnexplainedWait;
  std::vector<std::string> explained;
  for (const auto& name : detector::names_of(settings_.cluster)) {
    while (children_.contains(name) && !client_.ask(name, {.path = "/readyz"}).ok()) {
      if (const std::vector<std::string> ended = collect_ended(); !ended.empty()) {
        throw Error(ended.front());
      }
      // A witness may be waiting for the operator, and a switch for the witnesses.
      if (name.role != Role::kReplica && name.role != Role::kAggregator && Clock::now() > explain_at) {
        const std::vector<std::string> problems = detector::survey(client_)["problems"];
        if (std::exchange(explained, problems) != problems) {
          std::cerr << fmt::format("Still starting.\n{}\n", fmt::join(problems, "\n"));
        }
        explain_at = Clock::now() + kUnexplainedWait;
      }
      if (Clock::now() > deadline) {
        const std::vector<std::string> problems = detector::survey(client_)["problems"];
        throw Error(fmt::format("not ready after {} s\n{}", kReadyLimit.count(), fmt::join(problems, "\n")));
      }
      pause(kPollInterval);
    }
  }
  wait_until_fresh();
}

/// A replica can be ready a moment before it has heard from the last publisher. Under heavy loss it may never be
/// fresh, which is no reason to refuse the cluster.
void LocalCluster::wait_until_fresh() const {
  const auto settled = [](const HttpAnswer& answer) {
    return answer.ok() && answer.body.at("fresh") == true && answer.body.at("silent_publishers").empty();
  };
  const Time deadline = Clock::now() + kFreshLimit;
  for (const NodeName name : detector::names_of(settings_.cluster, Role::kReplica)) {
    while (Clock::now() < deadline && !settled(client_.ask(name, {.path = "/v1/status"}))) {
      pause(kPollInterval);
    }
  }
}

Time LocalCluster::start_replay() {
  const Time start = Clock::now() + kReplayLead;
  for (const detector::InputSpec& input : settings_.inputs) {
    if (!input.pcap.empty()) {
      detector::write_start_file(input.start_file, start);
      pause(start - Clock::now());
    }
  }
  return start;
}

std::vector<std::string> LocalCluster::collect_ended() {
  std::vector<std::string> ended;
  for (auto child = children_.begin(); child != children_.end();) {
    if (const std::optional<int> status = child->second.wait()) {
      ended.push_back(fmt::format("{} {}", child->first.to_string(), describe_end(*status, log_of(child->first))));
      child = children_.erase(child);
    } else {
      ++child;
    }
  }
  return ended;
}

void LocalCluster::start(NodeName name) {
  std::filesystem::create_directories(name.in(settings_.cluster).data_dir);
  children_.insert_or_assign(name, process::Child(argv_of(name), log_of(name)));
}

void LocalCluster::kill(NodeName name) { children_.erase(name); }

std::vector<std::string> LocalCluster::argv_of(NodeName name) const {
  std::vector<std::string> argv{
      process::own_program(), std::string(name_of(name.role)), "--cluster", settings_.file, "--id",
      std::to_string(name.id)};
  if (loss_ > 0) {
    argv.insert(argv.end(), {"--loss", fmt::to_string(loss_)});
  }
  return argv;
}

std::filesystem::path LocalCluster::log_of(NodeName name) const {
  return logs_.path() / fmt::format("{}-{}.log", name_of(name.role), name.id);
}

void LocalCluster::write_node_list() const {
  detector::Json nodes = detector::Json::array();
  for (const auto& [name, child] : children_) {
    const NodeSpec& spec = name.in(settings_.cluster);
    nodes.push_back({{"role", name_of(name.role)},
                     {"id", name.id},
                     {"pid", child.pid()},
                     {"http", "http://" + spec.http},
                     {"argv", argv_of(name)},
                     {"data_dir", spec.data_dir.string()},
                     {"log", log_of(name).string()}});
  }
  replace_file(settings_.file.parent_path() / kNodeListName, detector::to_text(nodes, 2) + "\n");
}

int up(const LocalPlan& plan) {
  try {
    LocalCluster cluster(plan);
    const detector::Settings& settings = cluster.settings();
    cluster.wait_until_ready();
    std::cerr << fmt::format("Look with:  tallycast status --cluster {}\nOr open:    http://{}/  (token in {})\n",
                             settings.file.string(), settings.cluster.replicas.front().http,
                             (settings.file.parent_path() / kTokenFileName).string());
    cluster.start_replay();
    std::cout << "ready\n" << std::flush;
    for (;;) {
      cluster.pause(kPollInterval);
      for (const std::string& sentence : cluster.collect_ended()) {
        // One failed write would otherwise silence the stream for good.
        std::cerr.clear();
        std::cerr << sentence + "\n";
      }
    }
  } catch (const Interrupted&) {
    return 0;
  }
}

}  // namespace tallycast::cli
