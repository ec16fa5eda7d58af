#include "detector/config/measuring_fields.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

namespace tallycast::detector {
namespace {

constexpr std::chrono::milliseconds kLongestHold = std::chrono::minutes(1);
/// With some delay on top, an interval must still be short enough for a rate.
constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::minutes(4);
constexpr std::uint16_t kLeastMtu = 1280;

class Keys {
 public:
  explicit Keys(std::span<Section> tables) : tables_(tables) {}

  Section& at(std::string_view key) { return table_with(tables_, key); }
  void read(std::string_view key, auto& value) { at(key).read(key, value); }
  void check(bool holds, std::string_view key, std::string_view cause) {
    if (!holds) {
      at(key).fail(key, cause);
    }
  }
  void require(std::string_view key, std::string_view what) {
    check(at(key).has(key), key, fmt::format("is missing; {}. `tallycast exporters draft` can find it out", what));
  }
  bool is_list(const std::string& key) { return at(key).canonical().at(key).starts_with('['); }

  template <typename Choice>
  void choose(std::string_view key, std::span<const std::string_view> names, Choice& choice) {
    std::string name(names[raw(choice)]);
    read(key, name);
    const auto found = std::ranges::find(names, name);
    check(found != names.end(), key, fmt::format(R"(must be one of "{}")", fmt::join(names, R"(", ")")));
    choice = static_cast<Choice>(found - names.begin());
  }

 private:
  std::span<Section> tables_;
};

std::optional<std::vector<std::uint32_t>> read_border_ports(Keys& keys) {
  const std::string key = "border_ports";
  keys.require(key, R"(list the indexes of the ports by which traffic enters your network, or write "all")");
  if (!keys.is_list(key)) {
    keys.check(keys.at(key).canonical().at(key) == R"("all")", key,
               R"(must be a list of the ports' indexes, such as [3, 17], or "all")");
    return std::nullopt;
  }
  std::vector<std::uint32_t> ports;
  keys.read(key, ports);
  std::ranges::sort(ports);
  keys.check(std::ranges::adjacent_find(ports) == ports.end() && std::ranges::count(ports, 0) == 0, key,
             "must list each port once, and 0 is no port");
  return ports;
}

Sampling read_sampling(Keys& keys) {
  const std::string key = "sampling";
  keys.require(key, "write 1000 if the router measures one packet in 1,000, or 1 if it measures all");
  std::vector<std::uint32_t> rates(1);
  if (keys.is_list(key)) {
    keys.read(key, rates);
    keys.check(rates.size() == 2 && rates[0] <= rates[1], key,
               "must be one number, or the least and the most, such as [1000, 8000]");
  } else {
    keys.read(key, rates[0]);
  }
  keys.check(rates[0] != 0, key, "must be at least 1, which means every packet");
  return {rates.front(), rates.back()};
}

void read_timeout(Keys& keys, Measuring& measuring) {
  const bool has_flows = measuring.sends == Sends::kFlows;
  if (has_flows) {
    keys.require("timeout_ms", "write the longer of the router's active and inactive timeouts");
  }
  keys.read("timeout_ms", measuring.timeout);
  const std::chrono::milliseconds longest = has_flows ? kLongestTimeout : kLongestHold;
  keys.check(measuring.timeout <= longest, "timeout_ms",
             fmt::format("must be at most {}; lower the router's timeouts", longest.count()));
}

}  // namespace

Section& table_with(std::span<Section> tables, std::string_view key) {
  std::ranges::for_each(tables, [key](Section& table) { table.pass_over(key); });
  const auto found = std::ranges::find_if(tables, [key](const Section& table) { return table.has(key); });
  return found == tables.end() ? tables.front() : *found;
}

Measuring read_measuring(std::span<Section> tables) {
  Keys keys(tables);
  Measuring measuring;
  keys.require("sends", R"(write "sflow", or for IPFIX and NetFlow "flows" or "headers")");
  keys.choose("sends", kSendsNames, measuring.sends);
  measuring.border_ports = read_border_ports(keys);
  keys.choose("samples", kSamplesNames, measuring.samples);
  measuring.sampling = read_sampling(keys);
  read_timeout(keys, measuring);
  keys.read("mtu", measuring.mtu);
  keys.check(measuring.mtu >= kLeastMtu, "mtu", fmt::format("must be at least {}", kLeastMtu));

  const auto read_switch = [&](std::string_view key, auto& value, bool may_be_on, std::string_view need) {
    keys.read(key, value);
    keys.check(may_be_on || !std::optional<bool>(value).value_or(false), key, fmt::format("needs {}", need));
  };
  const bool has_flows = measuring.sends == Sends::kFlows;
  read_switch("sampling_overrules", measuring.sampling_overrules, measuring.sampling.least == measuring.sampling.most,
              "sampling to be one number");
  read_switch("multiplied", measuring.multiplied, has_flows, R"(sends = "flows")");
  read_switch("trust_flow_starts", measuring.trust_flow_starts, has_flows, R"(sends = "flows")");
  read_switch("fixed_templates", measuring.fixed_templates, measuring.sends != Sends::kSflow,
              R"(sends = "flows" or "headers")");
  read_switch("reverse_in_out_counts", measuring.reverse_in_out_counts, has_flows, R"(sends = "flows")");
  return measuring;
}

}  // namespace tallycast::detector
