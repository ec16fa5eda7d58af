#include "detector/policy/config.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <tuple>

namespace tallycast::detector {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;

constexpr std::size_t kDefaultActors = 3;

void require(bool holds, const std::string& cause) {
  if (!holds) {
    throw Error("actions: " + cause);
  }
}

void validate_exabgp(const ExabgpConfig& exabgp) {
  try {
    exabgp.blackhole.validate();
  } catch (const Error& error) {
    require(false, error.what());
  }
  require(exabgp.shortest_v4 >= 8 && exabgp.shortest_v4 <= 32,
          fmt::format("shortest_v4 is {}: it must be from 8 to 32", exabgp.shortest_v4));
  require(exabgp.shortest_v6 >= 16 && exabgp.shortest_v6 <= 128,
          fmt::format("shortest_v6 is {}: it must be from 16 to 128", exabgp.shortest_v6));
  require(exabgp.max_announcements <= kMostAnnouncements,
          fmt::format("max_announcements must be at most {}", kMostAnnouncements));
}

/// In different regions, so that one lost region leaves two, and beside the witnesses, whom they ask about each order.
std::vector<std::uint16_t> default_actors(const Cluster& cluster) {
  std::map<std::string_view, std::size_t> before;
  std::set<std::tuple<std::size_t, bool, std::uint16_t>> ranks;
  for (std::size_t id = 0; id < cluster.replicas.size(); ++id) {
    const NodeSpec& replica = cluster.replicas[id];
    if (replica.serves_peers && !replica.retired && before[replica.region] < kDefaultActors) {
      const bool is_far = std::ranges::count(cluster.witnesses, replica.region, &NodeSpec::region) == 0;
      ranks.emplace(before[replica.region]++, is_far, id);
    }
  }
  std::vector<std::uint16_t> chosen;
  for (auto rank = ranks.begin(); rank != ranks.end() && chosen.size() < kDefaultActors; ++rank) {
    chosen.push_back(std::get<2>(*rank));
  }
  return chosen;
}

}  // namespace

const Response* ExabgpConfig::response(std::string_view name) const {
  if (name.empty() || name == kBlackhole) {
    return &blackhole;
  }
  const auto found = responses.find(name);
  return found == responses.end() ? nullptr : &found->second;
}

std::vector<std::uint16_t> ActionConfig::actors_in(const Cluster& cluster) const {
  std::vector<std::uint16_t> chosen = actors;
  std::erase_if(chosen, [&](std::uint16_t id) { return id < cluster.replicas.size() && cluster.replicas[id].retired; });
  return actors.empty() ? default_actors(cluster) : chosen;
}

void ActionConfig::validate(const Cluster& cluster) const {
  validate_exabgp(exabgp);
  require(script.path.empty() || script.path.is_absolute(),
          fmt::format("the script '{}' needs an absolute path", script.path.string()));
  require(script.timeout >= milliseconds(10) && script.timeout <= hours(1),
          "the script's timeout must be from 10 ms to 1 hour");
  require(takeover >= milliseconds(100) && takeover <= hours(1), "the takeover time must be from 100 ms to 1 hour");
  require(confirm >= milliseconds(10) && confirm <= milliseconds(60'000), "confirm_ms must be from 10 to 60000");
  require(linger >= Duration::zero() && linger <= hours(24 * 7), "the linger time must be from 0 to 7 days");
  require(actors.size() <= kMaxActors, fmt::format("there are over {} actors", kMaxActors));
  require(std::set(actors.begin(), actors.end()).size() == actors.size(), "an actor is named twice");
  for (const std::uint16_t id : actors) {
    require(id < cluster.replicas.size(), fmt::format("actor {} is not a replica of this cluster", id));
    require(cluster.replicas[id].serves_peers, fmt::format("actor {} does not subscribe to every topic", id));
  }
  require(watch_only() || !actors_in(cluster).empty(), actors.empty()
                                                           ? "no replica subscribes to every topic, so none could act"
                                                           : "every one of the actors is retired");
}

std::string ActionConfig::script_trouble() const {
  std::error_code absent;
  const bool can_run =
      script.path.empty() || (is_regular_file(script.path, absent) && ::access(script.path.c_str(), X_OK) == 0);
  return can_run ? "" : fmt::format("the script {} is missing or not executable", script.path.string());
}

}  // namespace tallycast::detector
