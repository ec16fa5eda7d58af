#include "detector/config/rules_file.hpp"

#include <fmt/format.h>

#include "detector/alerts/detector.hpp"
#include "detector/alerts/rule_table.hpp"
#include "detector/config/lingers.hpp"
#include "detector/config/prefix_fields.hpp"
#include "detector/config/provable_limits.hpp"
#include "detector/config/replica_fields.hpp"
#include "detector/config/response_fields.hpp"
#include "detector/config/target_fields.hpp"
#include "detector/policy/prefix_search.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/cluster_file_section.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kVersion = 1;
constexpr double kBitsInMegabit = 1e6;

std::optional<double> read_bits(Section& section, std::string_view key) {
  std::optional<double> megabits;
  section.read(key, megabits);
  return megabits ? std::optional(*megabits * kBitsInMegabit) : std::nullopt;
}

std::optional<Duration> read_window(Section& section, RulesFile::Origin origin, RulesFile& rules) {
  std::optional<Duration> window;
  section.read("window_ms", window);
  if (window && *window < kMinWindow && origin == RulesFile::Origin::kApplied) {
    rules.amendments.insert("a window_ms under 10, and run with 10 in its place");
    return kMinWindow;
  }
  if (window && (*window < kMinWindow || *window > kMaxWindow)) {
    const auto ms = [](Duration span) { return span / std::chrono::milliseconds(1); };
    section.fail("window_ms", fmt::format("must be from {} to {}", ms(kMinWindow), ms(kMaxWindow)));
  }
  return window;
}

std::optional<BanUnit> read_unit(Section& section, RulesFile::Origin origin, RulesFile& rules) {
  bool bans_prefixes = false;
  section.read("ban_prefixes", bans_prefixes);
  if (bans_prefixes && origin == RulesFile::Origin::kApplied) {
    rules.amendments.insert(R"(ban_prefixes = true, and run with ban_unit = "host" in its place)");
  } else if (bans_prefixes) {
    section.fail("ban_prefixes",
                 R"(has given way to ban_unit. Take it out to ban only addresses, or write ban_unit = "prefix" to ban )"
                 "the whole tracked prefix, even for a flood on one address");
  }
  std::optional<std::string> unit = section.has("ban_prefixes") ? std::optional("host") : std::nullopt;
  section.read("ban_unit", unit);
  if (unit && unit != "host" && unit != "prefix") {
    section.fail("ban_unit", R"(must be "host" or "prefix")");
  }
  return unit ? std::optional(unit == "host" ? BanUnit::kHost : BanUnit::kPrefix) : std::nullopt;
}

void read_detect(Section section, RulesFile::Origin origin, RulesFile& rules) {
  rules.window = read_window(section, origin, rules).value_or(rules.window);
  Policy& policy = rules.policy;
  section.read("pps", policy.limit.packets_per_s);
  policy.limit.bits_per_s = read_bits(section, "mbps").value_or(0);
  section.read("hold_ms", policy.hold);
  section.read("min_samples", policy.min_samples);
  section.read("detect_within_ms", policy.detect_within);
  policy.ban_unit = read_unit(section, origin, rules).value_or(policy.ban_unit);
  policy.allow = with_wholes(read_prefixes(section, "allow"));
  if (const std::vector<Prefix> own = read_prefixes(section, "bannable"); section.has("bannable")) {
    policy.bannable = with_wholes(own);
  }
  read_target_limits(section, policy);
  section.finish();
}

Group read_group(Section& section, RulesFile::Origin origin, RulesFile& rules) {
  Group group;
  section.require("name", group.name);
  group.prefixes = read_prefixes(section, "prefixes");
  section.read("pps", group.packets_per_s);
  group.bits_per_s = read_bits(section, "mbps");
  section.read("sum_pps", group.sum_limit.packets_per_s);
  group.sum_limit.bits_per_s = read_bits(section, "sum_mbps").value_or(0);
  section.read("hold_ms", group.hold);
  group.window = read_window(section, origin, rules);
  group.ban_unit = read_unit(section, origin, rules);
  section.read("alert_only", group.alert_only);
  read_target_limits(section, group, rules.policy);
  read_choice_of_responses(section, rules.actions.exabgp, group);
  section.finish();
  return group;
}

void read_exabgp(Section section, ExabgpConfig& exabgp) {
  section.read("pipe", exabgp.pipe);
  read_route(section, exabgp.blackhole);
  section.read("shortest_v4", exabgp.shortest_v4);
  section.read("shortest_v6", exabgp.shortest_v6);
  section.read("max_announcements", exabgp.max_announcements);
  section.read("flowspec", exabgp.flowspec);
  section.finish();
}

/// A linger that is stated holds exactly, or is refused.
void fit_linger(const Section& section, const Settings& settings, RulesFile::Origin origin, RulesFile& rules) {
  ActionConfig& actions = rules.actions;
  LeastLinger longest;
  for (const auto& [ingress, least] : least_lingers(settings)) {
    if (least.span > actions.linger) {
      actions.longer_lingers[ingress] = least.span;
      longest = least.span > longest.span ? least : longest;
    }
  }
  if (actions.longer_lingers.empty() || actions.watch_only() || !section.has("linger_ms")) {
    return;
  }
  const auto ms = std::chrono::ceil<std::chrono::milliseconds>(longest.span).count();
  if (origin == RulesFile::Origin::kNew) {
    section.fail("linger_ms", fmt::format("is too short for {}, which needs {} ms to show that a flood has ended, and "
                                          "that it has not fallen silent. Write at least that, or leave linger_ms out",
                                          longest.input, ms));
  }
  rules.amendments.insert(
      fmt::format("a linger_ms that is too short for {}, and run with {} for its floods", longest.input, ms));
}

void read_actions(Section section, const Cluster& cluster, ActionConfig& actions) {
  section.read("json_lines", actions.json_lines);
  section.read("json_lines", actions.json_lines_text);
  section.read("takeover_ms", actions.takeover);
  section.read("ban_alone", actions.ban_alone);
  section.read("confirm_ms", actions.confirm);
  section.read("linger_ms", actions.linger);
  std::vector<std::uint32_t> actors;
  read_replicas(section, "actors", cluster, actors);
  for (const std::uint32_t id : actors) {
    if (id >= kMaxReplicas) {
      section.fail("actors", fmt::format("has {}, which is not a replica's id", id));
    }
    actions.actors.push_back(static_cast<std::uint16_t>(id));
  }
  Section script = section.table("script");
  script.read("path", actions.script.path);
  script.read("path", actions.script_text);
  script.read("timeout_ms", actions.script.timeout);
  script.finish();
  read_exabgp(section.table("exabgp"), actions.exabgp);
  section.finish();
}

}  // namespace

RulesFile RulesFile::load(const Settings& settings) { return parse(settings, read_text_file(settings.rules_file)); }

RulesFile RulesFile::parse(const Settings& settings, std::string_view text, Origin origin) {
  RulesFile rules{.file = settings.rules_file, .text = std::make_shared<const std::string>(text)};
  rules.digest = sha256_hex({std::as_bytes(std::span(text))});
  Section top = Section::parse(rules.file, text);
  top.require_version(kVersion);
  read_detect(top.table("detect"), origin, rules);
  read_actions(top.table("actions"), settings.cluster, rules.actions);
  fit_linger(top.table("actions"), settings, origin, rules);
  for (const Router& router : settings.routers->all()) {
    for (const Sender& sender : router.senders) {
      rules.actions.router_places[sender.to_string()] = {router.owner, router.standby};
    }
  }
  read_responses(top, rules.actions.exabgp);
  std::vector<Group> groups;
  for (Section& group : top.tables("group")) {
    groups.push_back(read_group(group, origin, rules));
  }
  rules.policy.groups = Groups(std::move(groups));
  rules.policy.targets.resolve(rules.policy.groups, rules.policy.allow);
  top.finish();
  naming_file(rules.file, [&] {
    rules.policy.validate();
    rules.actions.validate(settings.cluster);
    require_provable(rules.policy.targets, *settings.routers);
    // It must not pass for a dry run of bans.
    if (!rules.policy.polices() && std::ranges::any_of(rules.policy.groups, &Group::is_dry_run)) {
      throw Error("dry_run applies only to policing, and no limit is policed");
    }
    // Applied rules must open, and each input then says for itself that it cannot drop.
    if (origin == Origin::kNew && rules.policy.polices()) {
      require_dropping(settings);
    }
  });
  return rules;
}

std::string RulesFile::text_for(double pps, double mbps, double window_ms) {
  return fmt::format(
      "# Limits, groups and actions. `tallycast check` validates changes, and `tallycast apply` applies them.\n"
      "version = {}\n\n"
      "[detect]\n"
      "window_ms = {}\n"
      "# For each prefix, over the whole network. Zero means no limit.\n"
      "pps = {}\n"
      "mbps = {}\n",
      kVersion, window_ms, pps, mbps);
}

Rules RulesFile::compile(const PrefixTable& table, Misfits* misfits) const {
  return naming_file(file, [&] {
    Rules compiled = detector::compile(policy, table, misfits);
    compiled.confirm = actions.confirm;
    // Some limits are on the file as a whole, and only the detector's table knows them.
    std::ignore = RuleTable(compiled, window);
    return compiled;
  });
}

}  // namespace tallycast::detector
