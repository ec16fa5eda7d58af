#include "bench/run/hosts.hpp"

#include <fmt/core.h>

#include <map>

#include "bench/workload/parallel.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::bench {
namespace {

constexpr Duration kJoinLimit = std::chrono::minutes(2);
constexpr Duration kAnswerLimit = std::chrono::minutes(10);
constexpr std::size_t kShortestSecret = 16;
constexpr int kClockProbes = 100;
/// So that one slow host does not hold up the run.
constexpr Duration kLongestProbing = std::chrono::seconds(2);
constexpr std::string_view kAskTime = "time?";

struct Hello {
  std::uint64_t index = 0;
  ClusterKey agreement{};
};

ClockOffset probe_clock(Link& link) {
  ClockOffset best{.error = Duration::max()};
  const Time end = Clock::now() + kLongestProbing;
  for (int probe = 0; probe < kClockProbes && Clock::now() < end; ++probe) {
    const Time sent = Clock::now();
    link.send(kAskTime);
    const auto there = unpack<Time>(link.receive(sent + kAnswerLimit));
    if (const Duration half = (Clock::now() - sent) / 2; half < best.error) {
      best = {there - (sent + half), half};
    }
  }
  link.send("enough");
  return best;
}

}  // namespace

Hosts::Hosts(const Options& options, const std::string& agreement)
    : first_(options.host_index == 0), addresses_(options.hosts.begin(), options.hosts.end()) {
  if (addresses_.size() < 2) {
    return;
  }
  const std::string secret = read_secret_file(options.key_file);
  if (secret.size() < kShortestSecret) {
    throw Error(fmt::format("{} must hold at least {} characters", options.key_file.string(), kShortestSecret));
  }
  const ClusterKey digest = authenticate(secret, "agreement " + agreement);
  if (first_) {
    admit(secret, digest);
  } else {
    links_.push_back(Link::connect(addresses_.front(), secret, Clock::now() + kJoinLimit));
    links_.front().send(pack(Hello{options.host_index, digest}));
  }
  cluster_key_ = authenticate(secret, fmt::format("cluster key {}", to_hex(share(make_cluster_key()))));
}

void Hosts::admit(const std::string& secret, const ClusterKey& agreement) {
  Listener listener(addresses_.front());
  const Time deadline = Clock::now() + kJoinLimit;
  std::map<std::uint64_t, Link> joined;
  while (joined.size() + 1 < addresses_.size()) {
    std::optional<Link> link = listener.accept(secret, deadline);
    if (!link) {
      throw Error(fmt::format("only {} of {} hosts joined in time", joined.size() + 1, addresses_.size()));
    }
    const auto hello = unpack<Hello>(link->receive(deadline));
    if (hello.agreement != agreement) {
      throw Error(fmt::format("host {} was started with another scenario or other options", hello.index));
    }
    if (!joined.emplace(hello.index, std::move(*link)).second) {
      throw Error(fmt::format("two hosts were started with --host-index {}", hello.index));
    }
  }
  for (auto& [index, link] : joined) {
    links_.push_back(std::move(link));
  }
}

std::string Hosts::receive(Link& link) { return link.receive(Clock::now() + kAnswerLimit); }

ClockOffset Hosts::measure_clock() {
  if (!first_) {
    return probe_clock(links_.front());
  }
  in_parallel(links_.size(), links_.size(), [this](std::size_t host) {
    while (receive(links_[host]) == kAskTime) {
      links_[host].send(pack(Clock::now()));
    }
  });
  return {};
}

}  // namespace tallycast::bench
