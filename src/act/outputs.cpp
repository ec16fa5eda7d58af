#include "act/outputs.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "act/alert_json.hpp"
#include "act/exabgp.hpp"
#include "act/file.hpp"

namespace tallycast::act {
namespace {

/// A wider prefix keeps its length: its first address alone would have the script ban the wrong thing.
std::string script_address(const ingest::Prefix& prefix) {
  return prefix.length() == prefix.address().width() ? prefix.address().to_string() : prefix.to_string();
}

}  // namespace

Outputs::Outputs(std::uint16_t replica, Report& report)
    : replica_(replica),
      report_(report),
      scripts_([this](const std::string& cause) { report_.count(Event::kScriptFailure, cause); }) {}

Demand Outputs::demand_for(const detect::Alert& alert) const {
  const Target target = target_of(alert);
  const bool known = prefix_of(target).has_value();
  return {.alert = alert,
          .ban = !settings_.config.watch_only() && (known || target.is_sum),
          .route = known && !settings_.config.exabgp.pipe.empty() && !why_no_route(target)};
}

bool Outputs::ready(const Subject& subject) {
  try {
    if (subject.speaker) {
      send_to_pipe(settings_.config.exabgp.pipe, "");
    }
    return true;
  } catch (const Error& error) {
    report_.count(Event::kExabgpFailure, fmt::format("cannot announce a route: {}", error.what()));
    return false;
  }
}

bool Outputs::start(const Subject& subject, const detect::Alert& alert) {
  const Target& target = subject.target;
  if (subject.speaker) {
    // The settings may have changed since the demand.
    const bool sent = !why_no_route(target) &&
                      command("announce", target, announce_command(*prefix_of(target), settings_.config.exabgp));
    if (sent) {
      report_.count(Event::kAnnounce);
    }
    return sent;
  }
  if (!notify("ban", target, alert.rate.packets_per_s, &alert)) {
    return false;
  }
  report_.count(Event::kBan);
  if (const std::optional<std::string> cause = why_no_route(target)) {
    report_.count(Event::kRefusal, fmt::format("{} was not announced, as {}", prefix_of(target)->to_string(), *cause));
  }
  return true;
}

bool Outputs::stop(const Record& record) {
  const auto& [target, speaker] = record.subject;
  const std::optional<ingest::Prefix> prefix = prefix_of(target);
  if (!prefix && !target.is_sum) {
    return false;
  }
  const bool done = speaker ? command("withdraw", target, withdraw_command(*prefix, settings_.config.exabgp))
                            : notify("unban", target, record.packets_per_s, nullptr);
  if (done) {
    report_.count(speaker ? Event::kWithdraw : Event::kUnban);
  }
  return done;
}

void Outputs::refuse(const Subject& subject, Refusal refusal) {
  const std::optional<ingest::Prefix> prefix = prefix_of(subject.target);
  report_.count(Event::kRefusal,
                fmt::format("{} had to wait, as {}", prefix ? prefix->to_string() : "a group",
                            refusal == Refusal::kAtCap ? "max_announcements routes were out"
                                                       : "this replica had no room to record another action"));
}

std::optional<ingest::Prefix> Outputs::prefix_of(const Target& target) const {
  return target.is_sum ? std::nullopt : settings_.table->prefix_of(Key{target.id});
}

std::optional<std::string> Outputs::why_no_route(const Target& target) const {
  const std::optional<ingest::Prefix> prefix = prefix_of(target);
  if (!prefix || settings_.config.exabgp.pipe.empty()) {
    return std::nullopt;
  }
  return unfit_to_announce(*prefix, settings_.config.exabgp, settings_.policy.allow);
}

std::string Outputs::line(std::string_view action, const Target& target, const detect::Alert* alert) const {
  nlohmann::ordered_json json{
      {"version", 1}, {"action", action}, {"time", wall_time(Clock::now())}, {"actor", replica_}};
  if (const std::optional<ingest::Prefix> prefix = prefix_of(target)) {
    json["prefix"] = prefix->to_string();
  }
  for (const Group& group : settings_.policy.groups) {
    if (sum_target(group.name) == target) {
      json["group"] = group.name;
    }
  }
  if (alert != nullptr) {
    json["alert"] = alert_json(*alert, *settings_.table);
    if (const std::optional<std::string> cause = why_no_route(target)) {
      json["not_announced"] = *cause;
    }
  }
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool Outputs::notify(std::string_view action, const Target& target, double packets_per_s, const detect::Alert* alert) {
  const std::string text = line(action, target, alert);
  const std::optional<ingest::Prefix> prefix = prefix_of(target);
  if (!prefix || settings_.config.script.path.empty()) {
    return write_line(text);
  }
  try {
    scripts_.queue(
        {settings_.config.script,
         {script_address(*prefix), "incoming", std::to_string(whole_packets(packets_per_s)), std::string(action)},
         text + "\n"});
  } catch (const Error& error) {
    report_.count(Event::kScriptFailure, error.what());
    return false;
  }
  write_line(text);
  return true;
}

bool Outputs::command(std::string_view action, const Target& target, const std::string& text) {
  try {
    send_to_pipe(settings_.config.exabgp.pipe, text + "\n");
  } catch (const Error& error) {
    report_.count(Event::kExabgpFailure, fmt::format("cannot {}: {}", text, error.what()));
    return false;
  }
  write_line(line(action, target, nullptr));
  return true;
}

bool Outputs::write_line(const std::string& line) {
  try {
    if (!settings_.config.json_lines.empty()) {
      append_to_file(settings_.config.json_lines, line + "\n");
    }
    return true;
  } catch (const Error& error) {
    report_.count(Event::kLineFailure, error.what());
    return false;
  }
}

}  // namespace tallycast::act
