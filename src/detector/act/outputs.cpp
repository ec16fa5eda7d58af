#include "detector/act/outputs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <system_error>
#include <thread>

#include "detector/act/alert_json.hpp"
#include "detector/act/exabgp.hpp"

namespace tallycast::act {
namespace {

constexpr Duration kSecondLook = std::chrono::milliseconds(5);

/// A wider prefix keeps its length: its first address alone would have the script ban the wrong thing.
std::string script_address(const ingest::Prefix& prefix) {
  return prefix.length() == prefix.address().width() ? prefix.address().to_string() : prefix.to_string();
}

/// A tracked prefix on the allow list raises no alert, but once it is retired its traffic counts for a wider one.
bool is_allowed(const ingest::Prefix& prefix, std::span<const ingest::Prefix> allow) {
  return std::ranges::any_of(allow, [&](const ingest::Prefix& allowed) { return allowed.contains(prefix); });
}

}  // namespace

Outputs::Outputs(std::uint16_t replica, Report& report)
    : replica_(replica),
      report_(report),
      scripts_([this](const std::string& cause) { report_.count(Event::kScriptFailure, cause); }) {}

bool Outputs::wants_filters(const detect::Alert& alert) const {
  const ExabgpConfig& exabgp = settings_.config.exabgp;
  const auto group = exabgp.flowspec_by_group.find(alert.rule);
  return !exabgp.pipe.empty() && (group == exabgp.flowspec_by_group.end() ? exabgp.flowspec : group->second);
}

std::vector<Demand> Outputs::demands_for(const detect::Alert& alert,
                                         const std::shared_ptr<const Findings>& findings) const {
  if (settings_.config.watch_only()) {
    return {};
  }
  if (!alert.key) {
    return {{.target = target_of(alert), .alert = alert, .ban = true}};
  }
  const std::optional<ingest::Prefix> tracked = settings_.table->prefix_of(*alert.key);
  if (!tracked || settings_.table->retired(*alert.key)) {
    return {};
  }
  std::vector<Measure> measures = findings ? findings->measures : std::vector<Measure>();
  // An address that only the default route holds is a stranger's.
  if (tracked->length() == 0 || (tracked->length() == tracked->address().width() && !wants_filters(alert))) {
    measures = {{*tracked}};
  }
  std::map<Target, Demand> demands;
  const auto demand_at = [&](const Target& target) -> Demand& {
    return demands.try_emplace(target, Demand{.target = target, .alert = alert, .findings = findings}).first->second;
  };
  for (const auto& [prefix, kind] : measures) {
    const Target whole{.prefix = prefix};
    if (!is_allowed(prefix, settings_.policy.allow)) {
      demand_at(whole).ban = true;
      demand_at({.prefix = prefix, .filter = wants_filters(alert) ? kind : std::nullopt}).route =
          !settings_.config.exabgp.pipe.empty() && !why_no_route(whole);
    }
  }
  const auto values = std::views::values(demands);
  return {values.begin(), values.end()};
}

std::optional<std::string> Outputs::why_no_ban(const ingest::Prefix& prefix) const {
  if (settings_.config.watch_only()) {
    return "the rules file names no JSON file, script or ExaBGP pipe under [actions]";
  }
  if (!settings_.table->longest_match(prefix.address())) {
    return "it is in no tracked prefix";
  }
  return unfit_to_announce(prefix, settings_.config.exabgp, settings_.policy.allow);
}

void Outputs::name_prefixes(View& view) const {
  for (Placed& placed : view.records) {
    Target& target = placed.record.subject.target;
    const std::optional<ingest::Prefix> prefix =
        target.type == Target::Type::kKey ? settings_.table->prefix_of(Key{target.id}) : std::nullopt;
    target = prefix ? Target{.prefix = *prefix} : target;
  }
  std::erase_if(view.records,
                [](const Placed& placed) { return placed.record.subject.target.type == Target::Type::kKey; });
}

bool Outputs::ready(const Subject& subject) {
  try {
    if (subject.speaker) {
      open_pipe(settings_.config.exabgp.pipe);
    }
    return !subject.speaker || !why_no_route(subject.target);
  } catch (const Error&) {
    report_.count(Event::kExabgpFailure);
    return false;
  }
}

bool Outputs::start(const Subject& subject, const Demand& demand, const Write& note) {
  const Target& target = subject.target;
  if (subject.speaker) {
    // The settings may have changed since the demand.
    const bool sent =
        !why_no_route(target) && command("announce", target, announce_command(target, settings_.config.exabgp), note);
    if (sent) {
      report_.count(Event::kAnnounce);
    }
    return sent;
  }
  if (!notify("ban", target, demand.alert.rate.packets_per_s, &demand, note)) {
    return false;
  }
  report_.count(Event::kBan);
  if (const std::optional<std::string> cause = why_no_route(target)) {
    report_.count(Event::kRefusal, fmt::format("{} was not announced, as {}", target.prefix.to_string(), *cause));
  }
  return true;
}

bool Outputs::stop(const Record& record, const Write& note) {
  const Target& target = record.subject.target;
  const bool is_route = record.subject.speaker.has_value();
  // A script that only waited in the queue would die with this replica, and nothing would run it again.
  const bool done = is_route
                        ? command("withdraw", target, withdraw_command(target, settings_.config.exabgp), note)
                        : !script_waits(target, false) && notify("unban", target, record.packets_per_s, nullptr, note);
  if (done) {
    report_.count(is_route ? Event::kWithdraw : Event::kUnban);
  }
  return done;
}

void Outputs::refuse(const Subject& subject, Refusal refusal) {
  report_.count(
      Event::kRefusal,
      fmt::format("{} had to wait, as {}", subject.target.is_prefix() ? subject.target.prefix.to_string() : "a group",
                  refusal == Refusal::kAtCap ? "max_announcements routes were out"
                                             : "this replica had no room to record another action"));
}

Speaker Outputs::probe_pipe() {
  try {
    const bool marked = settings_.config.exabgp.pipe.empty() || mark_pipe(open_pipe(settings_.config.exabgp.pipe));
    report_.set_speaker_trouble({});
    return marked ? Speaker::kListening : Speaker::kBack;
  } catch (const Error& error) {
    report_.set_speaker_trouble(error.what());
    return Speaker::kAway;
  }
}

// A reader that opens the pipe anew for each writer never keeps the mark, and is away for moments. So look twice.
Speaker Outputs::speaker() {
  const Speaker first = probe_pipe();
  if (first == Speaker::kListening) {
    return first;
  }
  std::this_thread::sleep_for(kSecondLook);
  const Speaker second = probe_pipe();
  if (first == Speaker::kBack && second != Speaker::kAway) {
    return second == Speaker::kListening ? Speaker::kBack : Speaker::kListening;
  }
  return second;
}

bool Outputs::script_waits(const Target& target, bool is_queued) const {
  if (!target.is_prefix() || settings_.config.script.path.empty()) {
    return false;
  }
  const std::string address = script_address(target.prefix);
  return is_queued ? scripts_.is_waiting(address) : scripts_.would_wait(address);
}

std::optional<std::string> Outputs::why_no_route(const Target& target) const {
  if (!target.is_prefix() || settings_.config.exabgp.pipe.empty()) {
    return std::nullopt;
  }
  return unfit_to_announce(target.prefix, settings_.config.exabgp, settings_.policy.allow);
}

std::string Outputs::line(std::string_view action, const Target& target, const Demand* demand) const {
  nlohmann::ordered_json json{
      {"version", 1}, {"action", action}, {"time", wall_time(Clock::now())}, {"actor", replica_}};
  if (target.is_prefix()) {
    json["prefix"] = target.prefix.to_string();
  }
  if (target.filter) {
    json["filter"] = kind_json(*target.filter);
  }
  for (const Group& group : settings_.policy.groups) {
    if (sum_target(group.name) == target) {
      json["group"] = group.name;
    }
  }
  if (demand != nullptr && demand->alert.id == 0) {
    json["by_hand"] = true;
  } else if (demand != nullptr) {
    json["alert"] = alert_json(demand->alert, *settings_.table, settings_.ingress_names);
    json["alert"].update(findings_json(demand->findings ? *demand->findings : Findings{}));
    if (const std::optional<std::string> cause = why_no_route(target)) {
      json["not_announced"] = *cause;
    }
  }
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool Outputs::notify(std::string_view action, const Target& target, double packets_per_s, const Demand* demand,
                     const Write& note) {
  const std::string text = line(action, target, demand);
  const bool has_script = target.is_prefix() && !settings_.config.script.path.empty();
  try {
    if (has_script) {
      scripts_.queue({settings_.config.script,
                      {script_address(target.prefix), "incoming", std::to_string(whole_packets(packets_per_s)),
                       std::string(action)},
                      text + "\n"});
      // Before the note, so that a kill in between repeats the script instead of losing it.
      scripts_.start_waiting(Clock::now());
    }
    return write_all({}, text, !has_script, note);
  } catch (const Error& error) {
    report_.count(Event::kScriptFailure, error.what());
    return false;
  }
}

bool Outputs::command(std::string_view action, const Target& target, const std::string& text, const Write& note) {
  try {
    const Descriptor pipe = open_pipe(settings_.config.exabgp.pipe);
    return write_all({.fd = pipe.fd(), .text = text + "\n", .vital = true}, line(action, target, nullptr), false, note);
  } catch (const Error& error) {
    report_.count(Event::kExabgpFailure, fmt::format("cannot {}: {}", text, error.what()));
    return false;
  }
}

bool Outputs::write_all(const Write& command, const std::string& line, bool line_is_vital, const Write& note) {
  const std::filesystem::path& path = settings_.config.json_lines;
  Descriptor file;
  try {
    file = path.empty() ? Descriptor() : open_to_append(path);
  } catch (const Error& error) {
    report_.count(Event::kLineFailure, error.what());
    if (line_is_vital) {
      return false;
    }
  }
  std::array writes{command, Write{.fd = file.fd(), .text = line + "\n", .vital = line_is_vital}, note};
  write_together(writes);
  const auto& [to_pipe, to_file, to_notes] = writes;
  if (to_pipe.error != 0) {
    fail("cannot write to " + settings_.config.exabgp.pipe.string(), to_pipe.error);
  }
  if (to_file.error != 0) {
    report_.count(Event::kLineFailure,
                  fmt::format("cannot write to {}: {}", path.string(), std::generic_category().message(to_file.error)));
  }
  return to_file.error == 0 || !line_is_vital;
}

}  // namespace tallycast::act
