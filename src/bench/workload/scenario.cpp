#include "bench/workload/scenario.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <limits>
#include <set>
#include <utility>

namespace tallycast::bench {
namespace {

constexpr std::array<std::string_view, 5> kHarms{"kill", "pause", "isolate", "deafen", "mute"};
constexpr std::array<std::string_view, 3> kDisks{"kept", "empty", "old"};
constexpr std::array<std::string_view, 5> kRoles{"switch", "leaf", "witness", "replica", "all"};
constexpr double kShortest = 1e-6;
constexpr double kShortestRepeat = 1e-3;
constexpr double kMaxGbps = 100'000;
constexpr double kEntriesInAFrame = 400;

/// One table. It remembers which keys were asked for, so that it can refuse the others.
class Section {
 public:
  Section(const toml::table& table, std::string name, const std::string& origin)
      : table_(&table), name_(std::move(name)), origin_(&origin) {}

  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const {
    const toml::node* node = table_->get(key);
    const auto line = (node != nullptr ? node : table_)->source().begin.line;
    throw Error(fmt::format("{}:{}: {}{} {}", *origin_, std::max(line, 1U), name_, key, cause));
  }

  std::optional<double> number(std::string_view key, double low, double high) {
    const toml::node* node = find(key);
    if (node == nullptr) {
      return std::nullopt;
    }
    const auto value = node->is_number() ? node->value<double>() : std::nullopt;
    if (!value || std::isnan(*value) || *value < low || *value > high) {
      refuse(key, fmt::format("must be a number from {} to {}", low, high));
    }
    return value;
  }

  template <typename T>
  std::optional<T> whole(std::string_view key, std::int64_t low, std::int64_t high) {
    const toml::node* node = find(key);
    if (node == nullptr) {
      return std::nullopt;
    }
    const auto value = node->is_number() ? node->value<std::int64_t>() : std::nullopt;
    if (!value || *value < low || *value > high) {
      refuse(key, fmt::format("must be a whole number from {} to {}", low, high));
    }
    return static_cast<T>(*value);
  }

  /// A key whose name ends in `_ms` is in milliseconds, and any other in seconds.
  std::optional<Duration> span(std::string_view key, double low, double high = kMaxSeconds) {
    const auto value = number(key, low, high);
    return value ? std::optional(from_seconds(key.ends_with("_ms") ? *value / 1e3 : *value)) : std::nullopt;
  }

  template <typename T>
  std::optional<T> exactly(std::string_view key, std::string_view kind) {
    const toml::node* node = find(key);
    if (node != nullptr && !node->is<T>()) {
      refuse(key, fmt::format("must be {}", kind));
    }
    return node != nullptr ? node->value<T>() : std::nullopt;
  }

  /// The position of the key's value among `words`.
  template <std::size_t N>
  std::optional<std::size_t> choice(std::string_view key, const std::array<std::string_view, N>& words) {
    const std::string kind = fmt::format("one of \"{}\"", fmt::join(words, "\", \""));
    const auto word = exactly<std::string>(key, kind);
    if (!word) {
      return std::nullopt;
    }
    const auto position = static_cast<std::size_t>(std::ranges::find(words, *word) - words.begin());
    if (position == N) {
      refuse(key, "must be " + kind);
    }
    return position;
  }

  /// A missing key is reported by finish(), after any unknown one, which is most often its misspelling.
  template <typename T>
  T required(std::optional<T> value, T meanwhile = T{1}) {
    if (!value && missing_.empty()) {
      missing_ = last_asked_;
    }
    return value.value_or(meanwhile);
  }

  /// An absent table reads as an empty one.
  Section table(std::string_view key) {
    static const toml::table kEmpty;
    const toml::node* node = find(key);
    if (node != nullptr && !node->is_table()) {
      refuse(key, fmt::format("must be a table, written [{}]", key));
    }
    return {node != nullptr ? *node->as_table() : kEmpty, fmt::format("{}.", key), *origin_};
  }

  std::vector<Section> tables(std::string_view key) {
    std::vector<Section> sections;
    const toml::node* node = find(key);
    if (node == nullptr) {
      return sections;
    }
    if (!node->is_array() || !std::ranges::all_of(*node->as_array(), &toml::node::is_table)) {
      refuse(key, fmt::format("must be a list of tables, each written [[{}]]", key));
    }
    for (const toml::node& element : *node->as_array()) {
      sections.emplace_back(*element.as_table(), fmt::format("{}.", key), *origin_);
    }
    return sections;
  }

  [[nodiscard]] std::vector<std::string> keys() const {
    std::vector<std::string> keys;
    for (const auto& [key, value] : *table_) {
      keys.emplace_back(key.str());
    }
    return keys;
  }

  void finish() const {
    for (const std::string& key : keys()) {
      if (!known_.contains(key)) {
        refuse(key, fmt::format("is not a known key. Known here: {}", fmt::join(known_, ", ")));
      }
    }
    if (!missing_.empty()) {
      refuse(missing_, "is missing");
    }
  }

 private:
  const toml::node* find(std::string_view key) {
    last_asked_ = key;
    known_.emplace(key);
    return table_->get(key);
  }

  const toml::table* table_;
  std::string name_;
  const std::string* origin_;
  std::set<std::string> known_;
  std::string last_asked_;
  std::string missing_;
};

TrafficShape read_traffic(Section in) {
  TrafficShape out;
  out.prefixes_per_tick = in.required(in.number("prefixes_per_tick", 0, kMaxKeys));
  out.total_gbps = in.required(in.number("total_gbps", 0, kMaxGbps));
  out.zipf = in.number("zipf", 0, 10).value_or(out.zipf);
  out.shared_popularity = in.number("shared_popularity", 0, 1).value_or(out.shared_popularity);
  out.ingress_skew = in.number("ingress_skew", 0, 10).value_or(out.ingress_skew);
  out.churn_per_s = in.number("churn_per_s", 0, 100).value_or(out.churn_per_s);
  out.aligned_ticks = in.exactly<bool>("aligned_ticks", "true or false").value_or(false);
  in.finish();
  return out;
}

ClusterShape read_cluster(Section in, const TrafficShape& traffic) {
  ClusterShape out;
  out.replicas = in.required<std::uint16_t>(in.whole<std::uint16_t>("replicas", 1, kMaxReplicas), kMaxReplicas);
  out.subscribers = in.whole<std::uint16_t>("subscribers", 0, out.replicas).value_or(out.replicas);
  out.partial_subscribers = in.whole<std::uint16_t>("partial_subscribers", 0, out.subscribers).value_or(0);
  out.prefixes = in.required(in.whole<std::uint32_t>("prefixes", 1, kMaxKeys), kMaxKeys);
  out.switches = in.whole<std::uint16_t>("switches", 1, kMaxSwitches).value_or(out.switches);
  out.leaves = in.whole<std::uint16_t>("leaves", 0, kMaxLeaves);
  out.registers = in.whole<std::uint32_t>("registers", kMinRegisters, kMaxRegisters).value_or(out.registers);
  const auto filled = static_cast<std::uint32_t>(traffic.prefixes_per_tick / kEntriesInAFrame);
  out.topics = in.whole<std::uint32_t>("topics", 1, out.prefixes).value_or(std::clamp(filled, 1U, out.prefixes));
  in.finish();
  if (traffic.prefixes_per_tick > out.prefixes) {
    in.refuse("prefixes", "must be at least traffic.prefixes_per_tick");
  }
  return out;
}

Impairment read_network(Section in) {
  Impairment out;
  out.loss = in.number("loss", 0, 1).value_or(0);
  out.loss_burst = in.number("loss_burst", 1, 1e6).value_or(1);
  out.duplicate = in.number("duplicate", 0, 1).value_or(0);
  out.reorder = in.number("reorder", 0, 1).value_or(0);
  out.delay = in.span("delay_ms", 0, 10'000).value_or(Duration{});
  out.jitter = in.span("jitter_ms", 0, 10'000).value_or(Duration{});
  in.finish();
  return out;
}

Detection read_detection(Section in) {
  Detection out;
  out.window = in.span("window_ms", 1, 60'000).value_or(out.window);
  out.threshold_gbps = in.required(in.number("threshold_gbps", 1e-6, kMaxGbps));
  in.finish();
  return out;
}

FloodSpec read_flood(Section in, const ClusterShape& cluster) {
  FloodSpec out;
  out.at = in.required(in.span("at_s", 0));
  out.length = in.required(in.span("seconds", kShortest));
  out.every = in.span("every_s", kShortestRepeat);
  out.prefixes = in.whole<std::uint32_t>("prefixes", 1, cluster.prefixes).value_or(1);
  out.ingresses = in.whole<std::uint16_t>("ingresses", 1, cluster.replicas).value_or(cluster.replicas);
  out.times_threshold = in.required(in.number("times_threshold", 0, 1e4));
  in.finish();
  return out;
}

std::size_t most_nodes(std::optional<Role> role, const ClusterShape& cluster) {
  if (!role) {
    return std::numeric_limits<std::uint16_t>::max();
  }
  const std::array<std::size_t, 4> counts{cluster.switches, cluster.leaves.value_or(kMaxLeaves), kWitnesses,
                                          cluster.replicas};
  return counts.at(raw(*role));
}

FaultSpec read_fault(Section in, const ClusterShape& cluster) {
  FaultSpec out;
  out.at = in.required(in.span("at_s", 0));
  out.harm = static_cast<Harm>(in.required(in.choice("do", kHarms)));
  if (const std::size_t role = in.required(in.choice("role", kRoles), kRoles.size() - 1); kRoles.at(role) != "all") {
    out.role = static_cast<Role>(role);
  }
  const auto most = static_cast<std::int64_t>(most_nodes(out.role, cluster));
  if (most == 0) {
    in.refuse("role", "is \"leaf\", but cluster.leaves is 0");
  }
  out.count = in.whole<std::uint16_t>("count", out.role ? 1 : 0, most).value_or(1);
  out.length = in.span("for_s", 0);
  out.disk = static_cast<Disk>(in.choice("disk", kDisks).value_or(0));
  out.every = in.span("every_s", kShortestRepeat);
  in.finish();
  return out;
}

std::vector<Expectation> read_expectations(Section in) {
  constexpr std::size_t kSuffix = std::string_view("_max").size();
  std::vector<Expectation> out;
  for (const std::string& key : in.keys()) {
    const double limit = in.required(in.number(key, -1e18, 1e18));
    if (key == "flag_p99_ms") {
      out.push_back({key, true, limit});
    } else if (key.ends_with("_max") || key.ends_with("_min")) {
      out.push_back({key.substr(0, key.size() - kSuffix), key.ends_with("_max"), limit});
    } else {
      in.refuse(key, "must be a report field with _max or _min after it");
    }
  }
  return out;
}

toml::table parse_toml(std::string_view text, const std::string& origin) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Error(fmt::format("{}:{}: {}", origin, error.source().begin.line, error.description()));
  }
}

}  // namespace

std::string_view name_of(Harm harm) { return kHarms.at(raw(harm)); }

Scenario parse_scenario(std::string_view text, const std::string& origin) {
  const toml::table root = parse_toml(text, origin);
  Section top(root, "", origin);
  Scenario out;
  out.name = top.exactly<std::string>("name", "a string").value_or(std::filesystem::path(origin).stem());
  out.seed = top.whole<std::uint64_t>("seed", 0, std::numeric_limits<std::int64_t>::max()).value_or(out.seed);
  out.length = top.required(top.span("seconds", kMinSeconds));
  const Section cluster = top.table("cluster");
  const Section traffic = top.table("traffic");
  const Section network = top.table("network");
  const Section detect = top.table("detect");
  const Section expect = top.table("expect");
  const std::vector<Section> floods = top.tables("flood");
  const std::vector<Section> faults = top.tables("fault");
  top.finish();

  out.traffic = read_traffic(traffic);
  out.cluster = read_cluster(cluster, out.traffic);
  out.network = read_network(network);
  out.detect = read_detection(detect);
  out.expect = read_expectations(expect);
  for (const Section& flood : floods) {
    out.floods.push_back(read_flood(flood, out.cluster));
  }
  for (const Section& fault : faults) {
    out.faults.push_back(read_fault(fault, out.cluster));
  }
  return out;
}

std::string read_small_file(const std::filesystem::path& file) {
  constexpr std::size_t kLimit = std::size_t{1} << 20U;
  std::ifstream in(file, std::ios::binary);
  std::string text(kLimit + 1, '\0');
  in.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!in.is_open() || in.bad()) {
    throw Error(fmt::format("cannot read {}: {}", file.string(), std::generic_category().message(errno)));
  }
  text.resize(static_cast<std::size_t>(in.gcount()));
  if (text.size() > kLimit) {
    throw Error(fmt::format("{} is larger than the limit of 1 MiB", file.string()));
  }
  return text;
}

Scenario load_scenario(const std::filesystem::path& file) { return parse_scenario(read_small_file(file), file); }

}  // namespace tallycast::bench
