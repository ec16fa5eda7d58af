#include "detector/config/settings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "detector/alerts/file_rules.hpp"
#include "detector/config/own_addresses.hpp"
#include "detector/config/prefix_fields.hpp"
#include "detector/config/replica_fields.hpp"
#include "detector/config/roster.hpp"
#include "detector/config/router_fields.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kMinTokenLength = 16;

std::string checked_token(std::string token, const std::string& source) {
  if (token.size() < kMinTokenLength || !std::ranges::all_of(token, [](char c) { return c > ' ' && c <= '~'; })) {
    throw Error(fmt::format("{} must hold one word of at least {} ASCII characters", source, kMinTokenLength));
  }
  return token;
}

std::string read_address(Section& section, std::string_view key, bool allow_ipv6 = false) {
  std::string address;
  section.require(key, address);
  try {
    if (!allow_ipv6 || !address.starts_with('[') || !HostPort::split(address)) {
      HostPort::parse(address);
    }
  } catch (const Error& error) {
    section.fail(key, error.what());
  }
  return address;
}

std::vector<std::uint32_t> read_readers(Section& section, const Cluster& cluster) {
  const std::size_t replicas = cluster.replicas.size();
  std::vector<std::uint32_t> ids(replicas);
  std::iota(ids.begin(), ids.end(), 0);
  read_replicas(section, "replicas", cluster, ids);
  std::ranges::sort(ids);
  if (ids.empty() || ids.back() >= replicas || std::ranges::adjacent_find(ids) != ids.end()) {
    section.fail("replicas", fmt::format("must list replica ids below {}, each once", replicas));
  }
  return ids;
}

Mirror read_mirror(Section& section) {
  std::string name;
  section.read("inside", name);
  const auto* found = std::ranges::find(kTunnelNames, name);
  if (found == kTunnelNames.end()) {
    section.fail("inside", R"(must be "erspan", "gre" or "vxlan")");
  }
  Mirror mirror{static_cast<Tunnel>(found - kTunnelNames.begin()), read_prefixes(section, "mirror_from"),
                read_prefixes(section, "mirror_to")};
  if (mirror.from.empty() != mirror.to.empty() || (name.empty() && !mirror.to.empty())) {
    section.fail("mirror_from", "and mirror_to must be given together, and with inside");
  }
  return mirror;
}

CaptureWay read_capture_way(Section& section) {
  std::string name(kCaptureWayNames.front());
  section.read("capture", name);
  const auto* found = std::ranges::find(kCaptureWayNames, name);
  if (found == kCaptureWayNames.end()) {
    section.fail("capture", R"(must be "auto", "xdp" or "ring")");
  }
  return static_cast<CaptureWay>(found - kCaptureWayNames.begin());
}

ExporterOptions read_listener(Section& section, const Mirror& inside) {
  using enum ExportProtocol;
  const bool is_sflow = section.has("sflow");
  return {.protocol = is_sflow ? kSflow : kIpfixOrNetflow,
          .listen = read_address(section, is_sflow ? "sflow" : "ipfix", true),
          .inside = inside};
}

InputSpec read_input(Section& section, const Cluster& cluster) {
  InputSpec input{.replicas = read_readers(section, cluster), .inside = read_mirror(section)};
  constexpr std::array kKinds{"interface", "sflow", "ipfix", "pcap"};
  if (std::ranges::count_if(kKinds, [&](auto key) { return section.has(key); }) != 1) {
    section.fail("interface", "or sflow or ipfix (for NetFlow too) or pcap must be given, and only one of them");
  }
  if (section.has("sflow") || section.has("ipfix")) {
    input.listener = read_listener(section, input.inside);
    input.outdated = outdated_keys_in(section);
  } else if (section.has("pcap")) {
    section.read("pcap", input.pcap);
    section.require("start_file", input.start_file);
  } else if (section.read("interface", input.interface); input.interface.empty()) {
    section.fail("interface", "must not be empty");
  } else if (input.interface == "any") {
    section.fail(
        "interface",
        R"(cannot be "any", which sees a packet again at each bridge, bond and VLAN; give each interface an [[input]])");
  } else {
    input.capture = read_capture_way(section);
    section.read("silent_after_ms", input.silent_after);
    if (input.silent_after < std::chrono::seconds(1) || input.silent_after > std::chrono::hours(1)) {
      section.fail("silent_after_ms", "must be from 1000 to 3600000");
    }
  }
  section.finish();
  for (const auto& [key, value] : section.canonical()) {
    input.text += key == "replicas" ? "" : fmt::format("{}={}\n", key, value);
  }
  return input;
}

/// All loopback addresses are one host.
std::string host_of(const std::string& address) {
  return address.starts_with("127.") ? "localhost" : HostPort::parse(address).host;
}

std::vector<InputSpec> read_inputs(Section& top, const Cluster& cluster) {
  std::vector<InputSpec> inputs;
  std::set<std::pair<std::string, std::string>> read;
  for (Section& input : top.tables("input")) {
    const InputSpec& spec = inputs.emplace_back(read_input(input, cluster));
    for (const std::uint32_t id : spec.replicas) {
      const NodeSpec& replica = cluster.replicas[id];
      if (!spec.interface.empty() && !replica.retired &&
          !read.emplace(host_of(replica.address), spec.interface).second) {
        input.fail("interface", fmt::format("{} is read twice on {}, so each packet would be counted twice; give it to "
                                            "one replica, in one [[input]]",
                                            spec.interface, host_of(replica.address)));
      }
    }
  }
  return inputs;
}

void check_addresses(Section& top, bool needs_http) {
  for (const Role role : kAllRoles) {
    for (Section& node : top.tables(name_of(role))) {
      if (read_address(node, "address").starts_with("0.0.0.0:")) {
        node.fail("address", "must be one at which the other nodes reach this one");
      }
      bool is_retired = false;
      node.read("retired", is_retired);
      if ((needs_http && !is_retired) || node.has("http")) {
        read_address(node, "http");
      }
    }
  }
}

/// The nodes that this program runs serve HTTP on the same port number as their UDP, as `init` would have it.
void default_http(Cluster& cluster) {
  for (const Role role : kAllRoles) {
    for (NodeSpec& node : nodes_of(cluster, role)) {
      node.http = node.http.empty() && role != Role::kReplica ? node.address : node.http;
    }
  }
}

/// Whoever needs the rules reads them again, and reports the cause.
std::optional<std::string> text_if_readable(const std::filesystem::path& file) try {
  return read_text_file(file);
} catch (const Error&) {
  return std::nullopt;
}

Settings with_tokens_of(Settings settings, Section& top) {
  settings.tokens = read_tokens(top);
  if (!top.table("service").has("token_file")) {
    settings.token.clear();
  }
  return settings;
}

}  // namespace

std::string top_value(std::string_view cluster_text, std::string_view key) {
  std::string value;
  Section::parse("the applied cluster file", cluster_text).read(key, value);
  return value;
}

std::string load_token(const std::filesystem::path& file) { return checked_token(read_secret_file(file), file); }

Settings Settings::load(const std::filesystem::path& file) {
  const std::string text = read_text_file(file);
  Section top = Section::parse(file, text);
  Settings settings{.file = std::filesystem::absolute(file), .cluster = load_cluster(file, top)};
  Section service = top.table("service");
  const bool detects = top.has("input") || top.has("exporter") || service.has("prefix_file") ||
                       service.has("changes_file") || service.has("rules_file");
  check_addresses(top, detects);
  default_http(settings.cluster);
  std::filesystem::path token_file;
  service.read("token_file", token_file);
  if (detects) {
    service.require("prefix_file", settings.prefix_file);
    service.read("changes_file", settings.changes_file);
    service.require("rules_file", settings.rules_file);
  }
  service.finish();
  if (top.has("limit") && !load_file_rules(file, settings.cluster).empty() && detects) {
    top.fail("limit", "is for a cluster whose replicas embed the library; this one's limits go in its rules file");
  }
  settings.inputs = read_inputs(top, settings.cluster);
  settings.routers = declare_routers(top, settings.cluster, settings.inputs);
  settings.tokens = read_tokens(top);
  if (!token_file.empty()) {
    settings.token = load_token(token_file);
  }
  settings.host = {text, text_if_readable(settings.rules_file)};
  return settings;
}

std::vector<TokenSpec> Settings::accepted_tokens() const {
  std::vector<TokenSpec> all = tokens;
  if (!token.empty()) {
    all.push_back(TokenSpec::of({"token_file", TokenRole::kOperate}, token));
  }
  return all;
}

std::string Settings::own_token() const {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (const char* const given = std::getenv("TALLYCAST_TOKEN"); given != nullptr) {
    return checked_token(given, "TALLYCAST_TOKEN");
  }
  std::error_code absent;
  const std::filesystem::path beside = file.parent_path() / kTokenFileName;
  return token.empty() && exists(beside, absent) ? load_token(beside) : token;
}

Settings Settings::with(std::shared_ptr<const Revision> revision) const {
  if (!revision->is_applied()) {
    return *this;
  }
  std::string name;
  Section top = Section::parse(file, revision->cluster());
  top.read("name", name);
  Settings next = name == cluster.name ? with_text(top) : with_tokens_of(*this, top);
  next.applied = std::move(revision);
  next.is_guest = false;
  return next;
}

Settings Settings::with_text(Section top) const {
  KeyFiles unused;
  Settings next = with_tokens_of(with(read_cluster(top, unused)), top);
  if (next.cluster.name != cluster.name ||
      ClusterDigests::of(next.cluster).variables != ClusterDigests::of(cluster).variables) {
    throw Error("a running cluster's name, variables, shards and counters_start cannot change");
  }
  next.cluster.key = cluster.key;
  next.cluster.other_key = cluster.other_key;
  next.identity_in_text = std::exchange(next.cluster.identity, cluster.identity);
  for (const Role role : kAllRoles) {
    std::vector<NodeSpec>& nodes = nodes_of(next.cluster, role);
    for (std::size_t id = 0; id < nodes.size(); ++id) {
      nodes[id].data_dir = id < cluster.nodes(role).size() ? cluster.nodes(role)[id].data_dir : nodes[id].data_dir;
    }
  }
  naming_file(file, [&] { next.cluster.validate(); });
  check_addresses(top, true);
  next.inputs = read_inputs(top, next.cluster);
  next.routers = declare_routers(top, next.cluster, next.inputs);
  const auto is_capture = [](const InputSpec& input) { return !input.pcap.empty(); };
  std::erase_if(next.inputs, is_capture);
  for (InputSpec own : inputs) {
    if (is_capture(own)) {
      std::erase_if(own.replicas, [&](std::uint32_t id) { return id >= next.cluster.replicas.size(); });
      next.inputs.push_back(std::move(own));
    }
  }
  return next;
}

Revision Settings::as_revision() const {
  return {{}, host.cluster, host.rules ? *host.rules : read_text_file(rules_file)};
}

std::vector<std::string> Settings::input_digests() const {
  std::vector<std::multiset<std::string_view>> texts(cluster.replicas.size());
  for (const InputSpec& input : inputs) {
    std::ranges::for_each(input.replicas, [&](std::uint32_t id) { texts[id].insert(input.text); });
  }
  std::vector<std::string> digests(texts.size());
  std::ranges::transform(texts, digests.begin(),
                         [](const auto& own) { return short_digest(fmt::to_string(fmt::join(own, ""))); });
  return digests;
}

HostInterfaces Settings::interfaces_beside(std::uint16_t id) const {
  std::optional<OwnAddresses> own;
  const auto is_beside = [&](std::uint32_t other) {
    const NodeSpec& replica = cluster.replicas[other];
    return !replica.retired &&
           (other == id || (own ? *own : own.emplace()).contain(HostPort::parse(replica.address).socket_address()));
  };
  HostInterfaces beside;
  for (const InputSpec& input : inputs) {
    if (!input.interface.empty() && std::ranges::any_of(input.replicas, is_beside)) {
      beside.names.push_back(input.interface);
      if (input.inside.tunnel != Tunnel::kNone) {
        beside.insides.emplace(input.interface, input.inside);
      }
    }
  }
  return beside;
}

void Settings::require_detector() const {
  if (!detects()) {
    throw Error(
        fmt::format("{} has no prefix_file in [service], so its replicas are programs that embed the library. "
                    "To count prefixes, make a cluster with `tallycast init`",
                    file.string()));
  }
}

const VariableSpec& Settings::traffic() const {
  require_detector();
  const auto found = std::ranges::find(cluster.variables, kTrafficVariable, &VariableSpec::name);
  if (found == cluster.variables.end()) {
    throw Error(fmt::format("{} has no variable named \"{}\"", file.string(), kTrafficVariable));
  }
  return *found;
}

PrefixTable Settings::load_base_prefixes() const {
  require_detector();
  return table_of(read_prefix_file(prefix_file), prefix_file);
}

PrefixTable Settings::table_of(PrefixList list, const std::filesystem::path& source) const {
  const std::uint32_t keys = traffic().keys;
  const auto spare = static_cast<std::uint32_t>(keys - std::min<std::size_t>(keys, list.size()));
  PrefixTable table(std::move(list), spare, numbering_of(traffic().schema));
  if (table.keys() != keys || table.schema() != traffic().schema) {
    throw Error(
        fmt::format("{} is not the prefix list that {} was made with, so totals would go to the wrong prefixes. "
                    "Use the original list, and change it with `tallycast prefixes add` or `retire`",
                    source.string(), file.string()));
  }
  return table;
}

}  // namespace tallycast::detector
