// The description of a cluster, which every node must share.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

inline constexpr std::size_t kMaxShards = 16;
/// In each shard.
inline constexpr std::size_t kWitnesses = 3;
inline constexpr std::size_t kMaxSwitches = 16;
inline constexpr std::size_t kMaxLeaves = 256;
inline constexpr std::size_t kMaxRegions = 64;
/// Three are enough for any number of shards.
inline constexpr std::size_t kMaxAggregators = 128;
/// A witness's receipt names every replica in one datagram.
inline constexpr std::size_t kMaxReplicas = 1300;
/// Over all variables.
inline constexpr std::uint32_t kMaxKeys = 1U << 26U;
inline constexpr std::uint32_t kMaxVariables = 256;
inline constexpr std::uint32_t kMaxRegisters = 65'536;
/// The least that Tuning::datagram_bytes may be.
inline constexpr std::size_t kMinDatagramBytes = 1200;
/// Three registers serve the protocol's own topics.
inline constexpr std::uint32_t kMinRegisters = 4;

inline constexpr std::size_t kMinRetainBytes = 4096;

/// Whether each shard has its own nodes of the role.
constexpr bool is_sharded(Role role) { return role == Role::kWitness; }

inline constexpr std::array kAllRoles{Role::kSwitch, Role::kLeaf, Role::kWitness, Role::kAggregator, Role::kReplica};

using ClusterKey = std::array<std::uint8_t, 32>;

/// What a replica receives.
enum class Takes : std::uint8_t {
  /// Every update of its topics. Its cost grows with the whole network's traffic.
  kUpdates,
  /// What the witnesses make of them: rollups of the totals, and answers to its reads.
  kSums,
};

struct NodeSpec {
  /// A numeric IPv4 address and UDP port, as "192.0.2.1:7400". The node binds it, and others accept only it.
  std::string address;
  /// Where the program serves HTTP, in the same form. The library does not use it.
  std::string http;
  /// A witness needs a folder. A replica that has one remembers there how far the witnesses had saved.
  std::filesystem::path data_dir;
  /// Replicas only. False: it does not take every topic, so peers never ask it for repairs or snapshots.
  bool serves_peers = true;
  /// Replicas, when there are leaves: the one to try first. By default they are dealt in turn.
  /// A leaf that names one is in the second tier: it takes its frames from that leaf, which must name none.
  std::optional<std::uint16_t> leaf;
  /// Replicas only. Sums need at least one aggregator, to meter for them.
  Takes takes = Takes::kUpdates;
  /// Replicas only, and optional. It starts with a letter, and has up to 63 letters, digits, '.', '_' and '-'.
  std::string name;
  /// Replicas only. A retired one keeps its id, and its counts stay in the totals, but no node expects it to run.
  bool retired = false;
  /// Nodes of one region serve each other. Either every node names one or none does. Names have a replica's form.
  std::string region;
  /// Optional. Nodes of one site, within a region, may fail together.
  std::string site;

  friend bool operator==(const NodeSpec&, const NodeSpec&) = default;
};

/// The way between two regions. A pair that has none is reached through others.
struct PathSpec {
  std::array<std::string, 2> between;
  /// From a switch of one to a switch of the other, and back. It orders the regions, and no promise rests on it.
  Duration round_trip{};

  friend bool operator==(const PathSpec&, const PathSpec&) = default;
};

struct VariableSpec {
  std::string name;
  std::uint32_t keys = 0;
  /// From 1 to `keys`. Key k lies in the variable's topic number floor(k * topics / keys). Keys that it gains
  /// while the cluster runs lie in its last topic.
  std::uint32_t topics = 1;
  /// Says what the keys mean, such as a digest of a prefix list. Nodes that differ in it refuse each other.
  std::string schema;

  friend bool operator==(const VariableSpec&, const VariableSpec&) = default;
};

struct Tuning {
  Duration tick = std::chrono::milliseconds(10);
  /// An answer is fresh when its proven age is at most this.
  Duration freshness_bound = std::chrono::milliseconds(20);
  /// Answers are stale while more than this share of the publishers is silent or holds counts back.
  double max_silent_share = 0.5;
  /// Publishers spread their ticks over the interval, unless this is set. It shows what the worst bursts cost, and is
  /// off because they fill queues. Turn it on only to measure that. See journal/unseen-loads.md.
  bool aligned_ticks = false;
  /// Registers in each switch.
  std::uint32_t registers = kMaxRegisters;
  /// Deals publishers over all switches, instead of using the first that works. If unset, a cluster with leaves does.
  std::optional<bool> spread_over_switches;
  /// How long a switch gathers frames so that they leave together. Zero: chosen from the size of the cluster.
  Duration switch_batch{};
  /// Sending threads in each switch or leaf. Zero: chosen from the size of the cluster.
  unsigned switch_threads = 0;
  /// Frames on the way to a leaf or witness share datagrams of up to this size, where the routes of both
  /// ends allow more than 1,472.
  std::size_t trunk_bytes = 8972;
  /// Recent updates kept in memory for repairs. Half a second of the cluster's traffic suits a replica.
  std::size_t replica_retain_bytes = std::size_t{32} << 20U;
  std::size_t witness_retain_bytes = std::size_t{128} << 20U;
  /// A witness writes a checkpoint and drops its log when the log passes about this size.
  std::size_t witness_log_bytes = std::size_t{128} << 20U;
  /// False: missing updates are found only from receipts and their publisher's numbers.
  bool repair_by_sequence = true;
  /// Update numbers and switch sequences start after this. For testing counters near their widths.
  std::uint64_t counters_start = 0;
  /// The largest datagram that a node sends: the path's MTU less 28, and at most 1,472.
  std::size_t datagram_bytes = 1472;
  /// No variable grows past this. For fuzzing in little memory.
  std::uint32_t most_keys = kMaxKeys;
};

struct Cluster {
  /// Signs every datagram.
  ClusterKey key{};
  /// Also accepted, so that the key can be changed one node at a time.
  std::optional<ClusterKey> other_key;
  std::vector<NodeSpec> switches;
  std::vector<NodeSpec> leaves;
  std::vector<NodeSpec> witnesses;
  std::vector<NodeSpec> replicas;
  /// Those with which the cluster was founded. Node::declare adds and grows them, and leaves this list as it is.
  std::vector<VariableSpec> variables;
  Tuning tuning;
  /// They meter for the replicas, and any one of them is enough.
  std::vector<NodeSpec> aggregators;
  /// Each shard has an equal run of `witnesses`, and an equal range of each variable's topics.
  /// A variable with fewer topics than there are shards lies in shard 0.
  std::uint8_t shards = 1;
  /// For the library's own use: this is one shard's view of the cluster, and lists no other's nodes.
  std::optional<std::uint8_t> only_shard;
  /// Witnesses write it into their folders, and refuse a folder that has another, or has none while this is set. So it
  /// never changes, and a cluster that began without one keeps none. See make_cluster_name().
  std::string name;
  /// Set by found(), and never changed, not even by a restore. Only witnesses need it. Without it they save nothing,
  /// and with it they cannot be founded again, so empty folders never pass for a new cluster.
  std::string identity;
  /// Written by `tallycast reshard` and its like. Replicas tell by it whether the command was given old folders.
  std::string lineage;
  /// They must join all regions, if there are several.
  std::vector<PathSpec> paths;

  [[nodiscard]] const std::vector<NodeSpec>& nodes(Role role) const&;
  [[nodiscard]] std::vector<NodeSpec> nodes(Role role) const&& { return nodes(role); }
  /// For choosing a subscription. Throws Error for an unknown variable or a key out of range.
  [[nodiscard]] Topic topic_of(std::string_view variable, Key of_key) const;
  [[nodiscard]] std::uint8_t shard_of(std::string_view variable, Key of_key) const;
  /// Throws Error, naming the cause, if a limit above is broken.
  void validate() const;
};

/// Whether `next` is `replicas` with only such changes as running nodes can take: other names, retirements, and more
/// replicas at the end.
bool extends(const std::vector<NodeSpec>& next, const std::vector<NodeSpec>& replicas);

/// A new random key.
ClusterKey make_cluster_key();
/// A new random name. Any other of the form of a replica's will do too.
std::string make_cluster_name();

/// Reads a cluster file and the key file that it names. Throws Error with the file, line and cause.
Cluster load_cluster(const std::filesystem::path& file);

/// Begins a new cluster whose witnesses are all on this host. Call it before they start. It prepares their folders, and
/// then adds an identity to the file. Returns false if the cluster has begun before, so it is safe to call at every
/// start. Throws Error.
bool found(const std::filesystem::path& cluster_file);
/// The same for a cluster with no file. Store the identity that it sets, apart from the witnesses' folders, before you
/// start them, and put it into the Cluster at every later start.
bool found(Cluster& cluster);

/// These two found a cluster across hosts. Make one identity, and prepare each witness with it on that witness's host.
/// Only when all have returned true, give it to the witnesses as Cluster::identity.
std::string make_identity();
/// Returns false, and writes nothing, if the cluster has an identity or the folder has data. Throws Error.
bool prepare_witness(const Cluster& cluster, std::uint16_t witness, const std::string& identity);

/// A copy of a witness's folder may be old, so it counts as lost. This says that it is not: the witness has not run
/// since the copy was made. Call it on the witness's host, before that starts. Returns false, and writes nothing, if
/// the folder is no copy. Throws Error.
bool adopt_folder(const Cluster& cluster, std::uint16_t witness);

}  // namespace tallycast
