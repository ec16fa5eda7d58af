#include "detector/config/router_fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "detector/config/measuring_fields.hpp"
#include "detector/config/node_name.hpp"
#include "detector/config/roster.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

/// The replicas that have a listener, by ExportProtocol.
using Listeners = std::array<std::set<std::uint16_t>, 2>;

/// For the delays of a router's timer and of the path, on top of the time for which it may keep what it has measured.
constexpr Duration kSilenceSlack = 500ms;
constexpr std::size_t kLongestName = 64;

/// One address, or a list of them.
std::vector<Address> read_addresses(Section& section, const std::string& key) {
  std::vector<std::string> texts;
  if (section.has(key) && !section.canonical().at(key).starts_with('[')) {
    section.read(key, texts.emplace_back());
  } else if (section.read(key, texts); section.has(key) && texts.empty()) {
    section.fail(key, "must not be empty");
  }
  std::set<Address> addresses;
  std::vector<Address> in_order;
  for (const std::string& text : texts) {
    std::string cause;
    const std::optional<Prefix> prefix = Prefix::try_parse(text, cause);
    if (!prefix || prefix->length() != prefix->address().width()) {
      section.fail(
          key, fmt::format("has {:?}, which is not one IP address; give each router an [[exporter]] of its own", text));
    }
    if (addresses.insert(prefix->address()).second) {
      in_order.push_back(prefix->address());
    }
  }
  return in_order;
}

std::vector<Sender> read_senders(Section& own, Sends sends) {
  const std::vector<Address> sources = read_addresses(own, "from");
  const std::vector<Address> agents = read_addresses(own, "agent");
  if (sources.empty()) {
    own.fail("from", R"(is missing; write the source address of the router's datagrams, such as "192.0.2.1")");
  }
  if (!agents.empty() && sends != Sends::kSflow) {
    own.fail("agent", "is only for sFlow; IPFIX and NetFlow name none, so each router needs its own source address");
  }
  if (sources.size() * std::max<std::size_t>(agents.size(), 1) > kMostSendersOfRouter) {
    own.fail("from", fmt::format("and agent may give a router at most {} pairs of addresses", kMostSendersOfRouter));
  }
  std::vector<Sender> senders;
  for (const Address& from : sources) {
    std::ranges::for_each(agents, [&](const Address& agent) { senders.push_back({from, agent}); });
    if (agents.empty()) {
      senders.push_back({from});
    }
  }
  return senders;
}

std::string_view input_key_of(const Router& router) {
  return router.protocol() == ExportProtocol::kSflow ? "sflow" : "ipfix";
}

/// A replica that could count the router, if the key is there.
std::optional<std::uint16_t> read_counter(Section& section, const std::string& key, const Cluster& cluster,
                                          const Router& router, const std::set<std::uint16_t>& able) {
  if (!section.has(key)) {
    return std::nullopt;
  }
  std::string text = section.canonical().at(key);
  if (text.starts_with('"')) {
    section.read(key, text);
  }
  NodeName replica;
  try {
    replica = NodeName::find(cluster, Role::kReplica, text);
  } catch (const Error& error) {
    section.fail(key, fmt::format("must be the name or id of one replica: {}", error.what()));
  }
  if (replica.in(cluster).retired) {
    section.fail(key, fmt::format("is {}, which is retired, so it would not count {}; first give it another {}",
                                  replica.in_full(cluster), router.name, key));
  }
  if (!able.contains(replica.id)) {
    section.fail(key, fmt::format("is {}, which has no [[input]] with {}, so it would not count {}",
                                  replica.in_full(cluster), input_key_of(router), router.name));
  }
  return replica.id;
}

void read_owners(std::span<Section> tables, const Cluster& cluster, const Listeners& listeners, Router& router) {
  const std::set<std::uint16_t>& able = listeners.at(raw(router.protocol()));
  const std::optional<std::uint16_t> owner = read_counter(table_with(tables, "owner"), "owner", cluster, router, able);
  if (!owner && able.size() != 1) {
    tables.front().fail("owner", fmt::format("is missing; name the replica that is to count {}, which needs an "
                                             "[[input]] with {}",
                                             router.name, input_key_of(router)));
  }
  router.owner = owner.value_or(*able.begin());
  router.standby = read_counter(table_with(tables, "standby"), "standby", cluster, router, able);
  // So a standby that many routers share may own some of them.
  router.standby = router.standby == router.owner ? std::nullopt : router.standby;
}

/// `tables` has the router's own, and then those from which it takes what that lacks.
Router read_router(std::span<Section> tables, const Cluster& cluster, const Listeners& listeners) {
  Section& own = tables.front();
  Router router{.measuring = read_measuring(tables)};
  router.senders = read_senders(own, router.measuring.sends);
  router.name = router.senders.front().agent.value_or(router.senders.front().from).to_string();
  own.read("name", router.name);
  if (router.name.empty() || router.name.size() > kLongestName ||
      std::ranges::any_of(router.name, [](char c) { return c <= ' ' || c > '~'; })) {
    own.fail("name", fmt::format("must be one word of at most {} ASCII characters", kLongestName));
  }
  read_owners(tables, cluster, listeners, router);
  table_with(tables, "same_datagrams").read("same_datagrams", router.same_datagrams);

  const Duration timeout = std::max<Duration>(router.measuring.timeout.value_or(1s), 1s);
  const bool has_flows = router.measuring.sends == Sends::kFlows;
  router.silent_after = has_flows ? with_slack(timeout) : timeout + kSilenceSlack;
  Section& silence = table_with(tables, "silent_after_ms");
  if (silence.read("silent_after_ms", router.silent_after); router.silent_after < 1s || router.silent_after > 1h) {
    silence.fail("silent_after_ms", "must be from 1000 to 3600000");
  }
  own.finish();
  return router;
}

std::string text_of(const Section& section) {
  std::string text;
  for (const auto& [key, value] : section.canonical()) {
    text += fmt::format("{}={}\n", key, value);
  }
  return text + "\n";
}

}  // namespace

std::shared_ptr<const Routers> declare_routers(Section& top, const Cluster& cluster, std::span<InputSpec> inputs) {
  Listeners listeners;
  for (const InputSpec& input : inputs) {
    for (const std::uint32_t id : input.replicas) {
      if (input.listener && !cluster.replicas[id].retired) {
        listeners.at(raw(input.listener->protocol)).insert(static_cast<std::uint16_t>(id));
      }
    }
  }
  Section defaults = top.table("exporter_defaults");
  const std::vector<Section> sections = top.tables("exporter");
  if (sections.size() > kMostRouters) {
    top.fail("exporter", fmt::format("may be given at most {} times", kMostRouters));
  }
  auto routers = std::make_shared<Routers>();
  std::string text;
  std::map<std::string, std::vector<Section>> tables_by_name;
  for (Section own : sections) {
    std::optional<std::string> like;
    own.read("like", like);
    if (like && !tables_by_name.contains(*like)) {
      own.fail("like", "must be the name of an earlier [[exporter]]");
    }
    std::vector<Section> tables = like ? tables_by_name.at(*like) : std::vector{defaults};
    tables.insert(tables.begin(), own);
    const Router router = read_router(tables, cluster, listeners);
    if (const Router* const earlier = routers->add(router)) {
      own.fail(earlier->name == router.name && own.has("name") ? "name" : "from",
               fmt::format("is also that of the exporter {}; each needs a name and addresses of its own, and sFlow "
                           "routers behind one source address each need an agent",
                           earlier->name));
    }
    tables_by_name.emplace(router.name, std::move(tables));
    text += text_of(own);
  }
  // Only a router's reading shows which keys there are.
  if (!sections.empty()) {
    defaults.finish();
    text += text_of(defaults);
  }
  for (InputSpec& input : inputs) {
    if (input.listener) {
      input.listener->routers = routers;
      input.text += short_digest(text);
    }
  }
  return routers;
}

std::string outdated_keys_in(Section& input) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kMoved{
      {{"exporters", "from"}, {"sampling", "sampling"}, {"exporter_hold_ms", "timeout_ms"}, {"exporter_mtu", "mtu"}}};
  std::string refusal;
  for (const auto& [old, now] : kMoved) {
    try {
      if (input.has(old)) {
        input.pass_over(old);
        input.fail(old, fmt::format("is now `{}` in an [[exporter]], and only routers that have one are counted. "
                                    "Remove it here, and for each router write:\n"
                                    "  [[exporter]]\n"
                                    "  from = \"192.0.2.1\"    # its source address\n"
                                    "  owner = \"fra1\"        # the replica that counts it\n"
                                    "  sends = \"{}\"\n"
                                    "  border_ports = [1, 2] # where traffic enters your network, or \"all\"\n"
                                    "  sampling = 1000       # one packet in so many\n"
                                    "While the cluster runs, `tallycast exporters draft` writes these for you",
                                    now, input.has("sflow") ? "sflow" : "flows"));
      }
    } catch (const Error& error) {
      refusal = refusal.empty() ? error.what() : refusal;
    }
  }
  return refusal;
}

}  // namespace tallycast::detector
