// The state of a cluster's regions, from its nodes' answers to /v1/status.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "detector/http/http_client.hpp"
#include "protocol/machine/places.hpp"

namespace tallycast::detector {

/// A cut or a lost core makes hundreds of nodes complain. This names the cause, and knows which complaints it explains.
/// A cluster with no regions has no rows and no problems here.
class RegionSurvey {
 public:
  /// The cluster must outlive it.
  RegionSurvey(const Cluster& cluster, std::span<const NodeName> nodes, std::span<const HttpAnswer> answers);

  /// The field "regions" of /v1/cluster.
  [[nodiscard]] Json rows() const;
  [[nodiscard]] std::vector<std::string> problems() const;
  /// Whether those say why the node does not answer, or why it has this problem.
  [[nodiscard]] bool explains_silence(NodeName node) const;
  [[nodiscard]] bool explains(NodeName node, std::string_view problem) const;

 private:
  enum class State : std::uint8_t { kReady, kUnreachable, kCutOff, kCoreLost, kPartlyCut };
  struct Count {
    std::size_t ready = 0;
    std::size_t all = 0;
  };
  /// The best that any node of one region says of another.
  struct Hearing {
    bool heard = false;
    std::optional<double> round_trip_ms;
  };
  struct Region {
    std::string name;
    State state = State::kReady;
    bool answers = false;
    std::map<Role, Count> nodes;
    std::optional<double> oldest_ms;
    std::map<RegionId, Hearing> hears;
    /// How many of its replicas use each other region in place of their own.
    std::map<std::string, std::size_t> turned_to;

    [[nodiscard]] Count count(Role role) const { return nodes.contains(role) ? nodes.at(role) : Count{}; }
    [[nodiscard]] bool misses(RegionId other) const { return hears.contains(other) && !hears.at(other).heard; }
  };

  [[nodiscard]] auto ids() const { return std::views::iota(RegionId{0}, static_cast<RegionId>(regions_.size())); }
  [[nodiscard]] RegionId region_of(NodeName node) const { return places_.region_of(node_id(node.role, node.id)); }
  void add(NodeName node, const HttpAnswer& answer);
  /// All but kPartlyCut, which depends on the others' states.
  [[nodiscard]] State state_of(RegionId id) const;
  [[nodiscard]] bool is_heard(RegionId id) const;
  /// The regions that it does not hear, though nothing else is wrong with them.
  [[nodiscard]] std::vector<std::string> unheard_by(RegionId id) const;
  /// Empty if nothing is wrong with it. Regions with the same text share a line.
  [[nodiscard]] std::string trouble_of(RegionId id) const;
  [[nodiscard]] static std::string describe_lost_core(const Region& region);
  [[nodiscard]] std::vector<std::string> long_paths() const;

  const Cluster* cluster_;
  Places places_;
  std::vector<Region> regions_;
  /// By shard.
  std::vector<std::size_t> ready_witnesses_;
};

}  // namespace tallycast::detector
