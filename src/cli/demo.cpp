#include "cli/demo.hpp"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <iostream>

#include "cli/demo_traffic.hpp"
#include "cli/local_cluster.hpp"
#include "cli/text_output.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/sizing.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::HttpAnswer;
using detector::Json;
using detector::NodeName;

constexpr double kLimitPacketsPerSecond = 50'000;
constexpr auto kPatience = 30s;
constexpr unsigned kPublishes = 40;

template <typename... Values>
void say(fmt::format_string<Values...> text, Values&&... values) {
  std::cout << fmt::format(text, std::forward<Values>(values)...) << '\n' << std::flush;
}

double milliseconds_since(Time start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

std::uint16_t replicas_for_this_machine() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  ::sched_getaffinity(0, sizeof cores, &cores);
  return static_cast<std::uint16_t>(std::clamp(2 * CPU_COUNT(&cores), 2 * kMinDemoReplicas, 64));
}

class Demo {
 public:
  Demo(const LocalPlan& plan, DemoTraffic traffic)
      : traffic_(std::move(traffic)),
        cluster_(plan),
        replicas_(detector::names_of(cluster_.settings().cluster, Role::kReplica)) {
    if (plan.aggregators > 1) {
      stateless_casualties_.push_back({Role::kAggregator, 0});
    }
  }

  void run() {
    cluster_.wait_until_ready();
    show_flood();
    show_failures();
    show_recovery();
  }

 private:
  /// Asks every replica until all of their answers pass.
  template <typename Test>
  std::vector<HttpAnswer> await_all(const detector::Call& call, std::string_view claim, Test passes) const {
    for (const Time deadline = Clock::now() + kPatience;; cluster_.pause(20ms)) {
      std::vector<HttpAnswer> answers = cluster_.client().ask_all(replicas_, call);
      const auto other =
          std::ranges::find_if(answers, [&](const HttpAnswer& one) { return !one.ok() || !passes(one.body); });
      if (other == answers.end()) {
        return answers;
      }
      if (Clock::now() > deadline) {
        throw Error(fmt::format("expected that {}, but replica {} answers {:.400}", claim, other - answers.begin(),
                                detector::to_text(other->body)));
      }
    }
  }

  void show_flood() {
    const std::string victim = traffic_.victim().to_string();
    say("\n1. A flood of {} hits {}, spread over all {} ingresses. The limit is {}.",
        scaled(DemoTraffic::kFloodPacketsPerSecond, "pps"), victim, replicas_.size(),
        scaled(kLimitPacketsPerSecond, "pps"));
    const Time capture_start = cluster_.start_replay();
    const absl::Time flood_start =
        absl::Now() + absl::FromChrono(capture_start + DemoTraffic::kFloodStart - Clock::now());
    cluster_.pause(DemoTraffic::kFloodStart + DemoTraffic::kFloodLength);
    const auto answers = await_all({.path = "/v1/alerts"}, "only the victim is flagged", [&](const Json& body) {
      const Json& alerts = body.at("alerts");
      return !alerts.empty() &&
             std::ranges::all_of(alerts, [&](const Json& one) { return one.at("prefix") == victim; });
    });
    double longest_delay = 0;
    double largest_share = 0;
    for (const HttpAnswer& answer : answers) {
      const Json& alert = answer.body.at("alerts").front();
      absl::Time started;
      absl::ParseTime(absl::RFC3339_full, alert.at("started").get<std::string>(), &started, nullptr);
      longest_delay = std::max(longest_delay, absl::ToDoubleMilliseconds(started - flood_start));
      largest_share = std::max(largest_share, alert.at("ingresses").at(0).at("share").get<double>());
    }
    say("   The busiest ingress carried {:.0f}% of it, or {}.", 100 * largest_share,
        scaled(largest_share * DemoTraffic::kFloodPacketsPerSecond, "pps"));
    say("   All {} replicas flagged it within {:.0f} ms of its first packet, and none of {} other prefixes.",
        replicas_.size(), longest_delay, traffic_.prefixes().size() - 1);
    // Counts that a replica has not published die with it, so the capture must be in before one is killed.
    await_exact_totals();
  }

  /// Returns the epoch of the acknowledgment.
  std::string publish(NodeName replica, std::size_t prefix) {
    const Counts counts{1500, 1};
    const Json item = {
        {"prefix", traffic_.prefixes()[prefix].to_string()}, {"bytes", counts.bytes}, {"packets", counts.packets}};
    const HttpAnswer answer = cluster_.client().ask(
        replica,
        {"/v1/publish", {}, detector::Method::kPost, detector::to_text({{"counts", Json::array({item})}}), kPatience});
    if (!answer.ok()) {
      throw Error(fmt::format("a publish at {} failed: {}", replica.to_string(), answer.error()));
    }
    traffic_.add(prefix, counts);
    return answer.body.at("acks").at(0).at("epoch");
  }

  void show_failures() {
    const NodeName casualty = replicas_.back();
    std::vector<std::string> names;
    std::ranges::transform(stateless_casualties_, std::back_inserter(names), &NodeName::to_string);
    say("\n2. SIGKILL for {}, and for {}, whose disk is wiped too.", fmt::join(names, ", "), casualty.to_string());
    const std::string old_epoch = publish(casualty, 0);
    for (const NodeName name : stateless_casualties_) {
      cluster_.kill(name);
    }
    cluster_.kill(casualty);
    std::filesystem::remove_all(casualty.in(cluster_.settings().cluster).data_dir);
    std::string epoch;
    double slowest = 0;
    for (unsigned i = 0; i < kPublishes; ++i) {
      const Time start = Clock::now();
      epoch = publish(replicas_[i % (replicas_.size() - 1)], i);
      slowest = std::max(slowest, milliseconds_since(start));
    }
    say("   The others saved {} more publishes, the slowest in {:.0f} ms.", kPublishes, slowest);
    say("   Their stamps come from the other switch: epoch {}, after {}.", epoch, old_epoch);
  }

  void show_recovery() {
    say("\n3. They start again, with nothing on disk.");
    const Time start = Clock::now();
    for (const NodeName name : stateless_casualties_) {
      cluster_.start(name);
    }
    cluster_.start(replicas_.back());
    await_exact_totals();
    Counts sum;
    for (const Counts& total : traffic_.totals()) {
      sum += total;
    }
    say("   After {:.0f} ms, all {} replicas give totals for all {} prefixes that equal what was sent:",
        milliseconds_since(start), replicas_.size(), traffic_.prefixes().size());
    say("   {} packets and {} bytes, none lost and none counted twice.", grouped(sum.packets), grouped(sum.bytes));
  }

  void await_exact_totals() const {
    detector::Call call{.path = "/v1/totals"};
    for (const detector::Prefix& prefix : traffic_.prefixes()) {
      call.query.emplace_back("prefix", prefix.to_string());
    }
    const auto counts_of = [](const Json& total) { return Counts{total.at("bytes"), total.at("packets")}; };
    await_all(call, "the totals equal what was sent", [&](const Json& body) {
      return std::ranges::equal(body.at("totals"), traffic_.totals(), {}, counts_of);
    });
  }

  DemoTraffic traffic_;
  LocalCluster cluster_;
  std::vector<NodeName> replicas_;
  std::vector<NodeName> stateless_casualties_{{Role::kSwitch, 0}};
};

std::filesystem::path make_scratch_folder() {
  std::string path = std::filesystem::temp_directory_path() / "tallycast-demo-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    throw Error(fmt::format("cannot make {}: {}", path, detector::last_system_error()));
  }
  return path;
}

}  // namespace

int demo(std::optional<std::uint16_t> replicas, std::optional<std::uint16_t> aggregators) {
  const std::filesystem::path dir = make_scratch_folder();
  const std::uint16_t count = replicas.value_or(replicas_for_this_machine());
  const LocalPlan plan{
      .deployment = {.dir = dir, .prefixes = dir / "customers.txt", .threshold_pps = kLimitPacketsPerSecond},
      .replicas = count,
      .aggregators = aggregators.value_or(default_aggregators(count)),
      .pcap = dir / "traffic.pcap"};
  int status = 0;
  try {
    DemoTraffic traffic;
    detector::write_prefix_file(plan.deployment.prefixes, detector::PrefixList(traffic.prefixes()));
    traffic.write_capture(plan.pcap);
    say("Starting 2 switches, 3 witnesses{} and {} replicas on loopback, each its own process.",
        plan.aggregators > 0 ? fmt::format(", {} aggregators", *plan.aggregators) : "", count);
    Demo(plan, std::move(traffic)).run();
    say("\nFor a cluster that stays up, see `tallycast up --help`.");
  } catch (const Interrupted&) {
    status = 1;
  } catch (const Error& error) {
    throw Error(fmt::format("{}\nThe nodes' logs are kept in {}", error.what(), dir.string()));
  }
  std::filesystem::remove_all(dir);
  return status;
}

}  // namespace tallycast::cli
