#include "runtime/config/cluster_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "runtime/config/cluster_file_section.hpp"

namespace tallycast {
namespace {

/// These belong to the `tallycast` program, or to another host of the library.
constexpr std::array kProgramSections{"service",           "token", "input",      "exporter",
                                      "exporter_defaults", "limit", "application"};

// Each field is listed once, for reading and for writing.

template <typename Fields, typename Visit>
void tuning_fields(Fields& tuning, Visit visit) {
  visit("tick_ms", tuning.tick);
  visit("freshness_bound_ms", tuning.freshness_bound);
  visit("max_silent_share", tuning.max_silent_share);
  visit("aligned_ticks", tuning.aligned_ticks);
  visit("registers", tuning.registers);
  visit("spread_over_switches", tuning.spread_over_switches);
  visit("switch_batch_ms", tuning.switch_batch);
  visit("switch_threads", tuning.switch_threads);
  visit("datagram_bytes", tuning.datagram_bytes);
  visit("trunk_bytes", tuning.trunk_bytes);
  visit("replica_retain_bytes", tuning.replica_retain_bytes);
  visit("witness_retain_bytes", tuning.witness_retain_bytes);
  visit("witness_log_bytes", tuning.witness_log_bytes);
  visit("repair_by_sequence", tuning.repair_by_sequence);
  visit("counters_start", tuning.counters_start);
}

template <typename Fields, typename Visit>
void variable_fields(Fields& variable, Visit visit) {
  visit("name", variable.name);
  visit("keys", variable.keys);
  visit("topics", variable.topics);
  visit("schema", variable.schema);
}

template <typename Fields, typename Visit>
void node_fields(Fields& node, Visit visit) {
  visit("name", node.name);
  visit("address", node.address);
  visit("http", node.http);
  visit("region", node.region);
  visit("site", node.site);
  visit("data_dir", node.data_dir);
  visit("serves_peers", node.serves_peers);
  visit("leaf", node.leaf);
  visit("takes", node.takes);
  visit("retired", node.retired);
}

// A value as TOML. Empty for one that is left out of the file.

std::string as_toml(bool value) { return value ? "true" : "false"; }
std::string as_toml(double value) { return fmt::to_string(value); }
std::string as_toml(Duration value) { return as_toml(std::chrono::duration<double, std::milli>(value).count()); }
std::string as_toml(const std::string& value) { return value.empty() ? "" : toml_string(value); }
std::string as_toml(const std::filesystem::path& value) { return as_toml(value.string()); }
std::string as_toml(Takes value) { return value == Takes::kSums ? toml_string("sums") : ""; }
template <std::unsigned_integral Number>
std::string as_toml(Number value) {
  const std::string digits = fmt::to_string(value);
  return std::in_range<std::int64_t>(value) ? digits : toml_string(digits);
}
template <typename Value>
std::string as_toml(const std::optional<Value>& value) {
  return value ? as_toml(*value) : "";
}

auto writer(std::string& text) {
  return [&text](std::string_view key, const auto& value) {
    if (const std::string written = as_toml(value); !written.empty()) {
      text += fmt::format("{} = {}\n", key, written);
    }
  };
}

void read_field(Section& section, std::string_view key, auto& value) { section.read(key, value); }

void read_field(Section& section, std::string_view key, Takes& value) {
  std::string word = "updates";
  section.read(key, word);
  if (word != "updates" && word != "sums") {
    section.fail(key, R"(must be "updates" or "sums")");
  }
  value = word == "sums" ? Takes::kSums : Takes::kUpdates;
}

auto reader(Section& section) {
  return [&section](std::string_view key, auto& value) { read_field(section, key, value); };
}

/// Returns the key file's name, as the cluster file gives it.
std::filesystem::path save_key(const ClusterKey& key, std::filesystem::path file, std::string_view extension) {
  file.replace_extension(extension);
  replace_file(file, to_hex(key) + "\n", Readers::kOwnerOnly);
  return file.filename();
}

void read_nodes(Section& top, Role role, std::vector<NodeSpec>& nodes) {
  for (Section& section : top.tables(name_of(role))) {
    NodeSpec node;
    node_fields(node, reader(section));
    section.finish();
    section.require("address", node.address);
    nodes.push_back(std::move(node));
  }
}

PathSpec read_path(Section& section) {
  PathSpec path;
  std::vector<std::string> between;
  section.require("between", between);
  if (between.size() != path.between.size()) {
    section.fail("between", "must name two regions");
  }
  std::ranges::copy(between, path.between.begin());
  section.require("rtt_ms", path.round_trip);
  section.finish();
  return path;
}

}  // namespace

ClusterKey load_key(const std::filesystem::path& file) {
  const std::string digits = read_secret_file(file);
  ClusterKey key{};
  bool valid = digits.size() == 2 * key.size();
  for (std::size_t i = 0; valid && i < key.size(); ++i) {
    const char* const last = &digits[(2 * i) + 2];
    valid = std::from_chars(&digits[2 * i], last, key.at(i), 16).ptr == last;
  }
  if (!valid) {
    throw Error(fmt::format("{} must hold a key of {} hexadecimal digits", file.string(), 2 * key.size()));
  }
  return key;
}

std::string cluster_text(const Cluster& cluster, const KeyFiles& keys) {
  std::string text = "# A Tallycast cluster. A node's id is its place, from 0, among the nodes of its role.\n";
  const auto write = writer(text);
  write("version", kClusterFileVersion);
  write("name", cluster.name);
  write("identity", cluster.identity);
  write("lineage", cluster.lineage);
  write("key_file", keys.key);
  write("other_key_file", keys.other_key);
  if (cluster.shards > 1) {
    write("shards", cluster.shards);
  }
  text += "\n[tuning]\n";
  tuning_fields(cluster.tuning, write);
  for (const VariableSpec& variable : cluster.variables) {
    text += "\n[[variable]]\n";
    variable_fields(variable, write);
  }
  for (const PathSpec& path : cluster.paths) {
    text += fmt::format("\n[[path]]\nbetween = [{}, {}]\n", as_toml(path.between[0]), as_toml(path.between[1]));
    write("rtt_ms", path.round_trip);
  }
  for (const Role role : kAllRoles) {
    for (const NodeSpec& node : cluster.nodes(role)) {
      text += fmt::format("\n[[{}]]\n", name_of(role));
      node_fields(node, [&](std::string_view key, const auto& value) {
        if ((key != "serves_peers" || !node.serves_peers) && (key != "retired" || node.retired)) {
          write(key, value);
        }
      });
    }
  }
  return text;
}

void save_cluster(const Cluster& cluster, const std::filesystem::path& file, std::string_view appendix) {
  const std::string text = cluster_text(
      cluster,
      {save_key(cluster.key, file, ".key"), cluster.other_key ? save_key(*cluster.other_key, file, ".other.key") : ""});
  replace_file(file, appendix.empty() ? text : fmt::format("{}\n{}", text, appendix));
}

Cluster read_cluster(Section& top, KeyFiles& keys) {
  const unsigned version = top.require_version(kClusterFileVersion);
  Cluster cluster;
  top.read("name", cluster.name);
  top.read("lineage", cluster.lineage);
  top.read("identity", cluster.identity);
  if (top.has("identity") && cluster.identity.empty()) {
    top.fail("identity", "is empty; a cluster that has never run has no such line");
  }
  // Such a file need not say whether its cluster has begun, so it counts as one that has.
  if (version == 1) {
    top.pass_over("founded");
    cluster.identity = cluster.identity.empty() ? "earlier-release" : cluster.identity;
  }
  std::uint16_t shards = 1;
  top.read("shards", shards);
  if (shards < 1 || shards > kMaxShards) {
    top.fail("shards", fmt::format("must be from 1 to {}", kMaxShards));
  }
  cluster.shards = static_cast<std::uint8_t>(shards);
  Section tuning = top.table("tuning");
  tuning_fields(cluster.tuning, reader(tuning));
  tuning.finish();
  for (Section& section : top.tables("variable")) {
    variable_fields(cluster.variables.emplace_back(), reader(section));
    section.finish();
  }
  for (Section& section : top.tables("path")) {
    cluster.paths.push_back(read_path(section));
  }
  for (const Role role : kAllRoles) {
    read_nodes(top, role, nodes_of(cluster, role));
  }
  top.require("key_file", keys.key);
  top.read("other_key_file", keys.other_key);
  for (const char* name : kProgramSections) {
    top.pass_over(name);
  }
  top.finish();
  return cluster;
}

Cluster load_cluster(const std::filesystem::path& file) {
  Section top = Section::parse(file);
  return load_cluster(file, top);
}

Cluster load_cluster(const std::filesystem::path& file, Section& top) {
  KeyFiles keys;
  Cluster cluster = read_cluster(top, keys);
  cluster.key = load_key(keys.key);
  if (!keys.other_key.empty()) {
    cluster.other_key = load_key(keys.other_key);
  }
  naming_file(file, [&] { cluster.validate(); });
  return cluster;
}

}  // namespace tallycast
