// A scenario file. docs/internals/testing.md describes every key.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/os/test_hooks.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/node.hpp"
#include "tallycast/types.hpp"

namespace tallycast::bench {

/// Traffic is drawn in ticks of this length.
inline constexpr Duration kTick = std::chrono::milliseconds(10);

constexpr double to_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
constexpr double to_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}
constexpr double gbps_to_bytes_per_s(double gbps) { return gbps * 1e9 / 8; }

struct ClusterShape {
  std::uint16_t replicas = 1;
  std::uint16_t subscribers = 1;
  std::uint16_t partial_subscribers = 0;
  std::uint32_t prefixes = 1;
  std::uint16_t switches = 2;
  /// Absent: the system's choice.
  std::optional<std::uint16_t> leaves;
  std::uint32_t registers = kMaxRegisters;
  std::uint32_t topics = 1;
  /// For each shard. Absent: the system's choice.
  std::optional<std::uint16_t> aggregators;
  std::uint16_t shards = 1;
  /// This many of the subscribers take rates and no totals. Only an option sets it.
  std::uint16_t rates_only = 0;
  /// The subscribers take their totals from updates even if there are aggregators. No key of the file sets it.
  bool prefers_updates = false;
  /// No aggregators were asked for, but there are too many subscribers for each to meter.
  bool meters_added = false;
  /// The subscribers make their scheduled reads. Only an option clears it.
  bool reads = true;
  /// The network between the hosts makes the delay and loss of the map's paths. Only an option sets it.
  bool real_paths = false;

  /// If so, the subscribers take their rates from them. An absent `aggregators` counts as none.
  [[nodiscard]] bool has_aggregators() const { return aggregators.value_or(0) > 0; }
  [[nodiscard]] bool takes_sums() const { return has_aggregators() && !prefers_updates; }
};

struct TrafficShape {
  double prefixes_per_tick = 1;
  double total_gbps = 1;
  double zipf = 1.1;
  double shared_popularity = 0.5;
  double ingress_skew = 0.5;
  double churn_per_s = 0.01;
  bool aligned_ticks = false;
};

struct Detection {
  Duration window = std::chrono::milliseconds(20);
  double threshold_gbps = 1;
  /// Each prefix's traffic goes to one host, which has the same limit. Only the flags of hosts then count.
  bool hosts = false;
};

struct Region {
  std::string name;
  std::uint16_t replicas = 0;
  std::uint16_t switches = 0;
  std::uint16_t aggregators = 0;
  /// Of each shard.
  std::uint16_t witnesses = 0;
  /// One way, from its core site to its farthest replica.
  Duration delay{};
};

/// Between two regions' core sites.
struct LongPath {
  Duration round_trip{};
  double loss = 0;
};

struct FloodSpec {
  Duration at{};
  Duration length{};
  std::optional<Duration> every;
  std::uint32_t prefixes = 1;
  std::uint16_t ingresses = 1;
  double times_threshold = 2;
  /// It enters only there. Empty: anywhere.
  std::vector<std::uint8_t> regions;
};

struct SpraySpec {
  Duration at{};
  Duration length{};
  std::optional<Duration> every;
  std::uint16_t ingresses = 1;
  std::uint32_t prefixes_per_tick = 1;
  std::uint32_t packet_bytes = 64;
  /// As for a flood.
  std::vector<std::uint8_t> regions;
};

/// The last two strike the paths between regions, and no node.
enum class Harm : std::uint8_t { kKill, kPause, kIsolate, kDeafen, kMute, kThrottle, kCut, kLengthen };
enum class Disk : std::uint8_t { kKept, kEmpty, kOld };

std::string_view name_of(Harm harm);

struct FaultSpec {
  Duration at{};
  Harm harm = Harm::kKill;
  /// Absent: every node.
  std::optional<Role> role;
  std::uint16_t count = 1;
  /// Absent: for good.
  std::optional<Duration> length;
  Disk disk = Disk::kKept;
  std::optional<Duration> every;
  /// Only for a throttle.
  double datagrams_per_s = 0;
  /// Where the nodes are drawn, what is cut off, or where a lengthened path begins.
  std::optional<std::uint8_t> region;
  /// With no role: only the switches, aggregators and witnesses.
  bool is_core = false;
  /// Only for a lengthening.
  std::uint8_t to = 0;
  Duration longer{};
};

/// A limit on one field of the report.
struct Expectation {
  std::string field;
  bool is_maximum = true;
  double limit = 0;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration length{};
  ClusterShape cluster;
  TrafficShape traffic;
  Impairment network;
  bool witnesses_beside_switches = false;
  /// The most by which a node's synchronised clock is off.
  Duration clock_offset = std::chrono::microseconds(500);
  Detection detect;
  /// Empty if there is no map.
  std::vector<Region> regions;
  /// For each region, the path to each region.
  std::vector<LongPath> paths;
  std::vector<FloodSpec> floods;
  std::vector<SpraySpec> sprays;
  std::vector<FaultSpec> faults;
  std::vector<Expectation> expect;

  /// The whole ticks that the run holds.
  [[nodiscard]] std::uint32_t ticks() const { return static_cast<std::uint32_t>(length / kTick); }
};

inline constexpr double kMinSeconds = 0.01;
inline constexpr double kMaxSeconds = 86'400;

/// How long after its traffic a cluster may take to come to rest: 20 s, or longer if `[expect]` allows that.
Duration rest_limit(const Scenario& scenario);

/// Throws Error with the file, the line and the cause, for bad syntax, an unknown key or a value out of range.
Scenario load_scenario(const std::filesystem::path& file);

}  // namespace tallycast::bench
