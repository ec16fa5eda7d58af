#include "detector/act/outputs.hpp"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <system_error>

#include "detector/act/alert_json.hpp"
#include "detector/act/exabgp.hpp"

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
      open_pipe(settings_.config.exabgp.pipe);
    }
    return true;
  } catch (const Error& error) {
    report_.count(Event::kExabgpFailure, fmt::format("cannot announce a route: {}", error.what()));
    return false;
  }
}

bool Outputs::start(const Subject& subject, const detect::Alert& alert, const Write& note) {
  const Target& target = subject.target;
  if (subject.speaker) {
    // The settings may have changed since the demand.
    const bool sent = !why_no_route(target) &&
                      command("announce", target, announce_command(*prefix_of(target), settings_.config.exabgp), note);
    if (sent) {
      report_.count(Event::kAnnounce);
    }
    return sent;
  }
  if (!notify("ban", target, alert.rate.packets_per_s, &alert, note)) {
    return false;
  }
  report_.count(Event::kBan);
  if (const std::optional<std::string> cause = why_no_route(target)) {
    report_.count(Event::kRefusal, fmt::format("{} was not announced, as {}", prefix_of(target)->to_string(), *cause));
  }
  return true;
}

bool Outputs::stop(const Record& record, const Write& note) {
  const auto& [target, speaker] = record.subject;
  const std::optional<ingest::Prefix> prefix = prefix_of(target);
  if (!prefix && !target.is_sum) {
    return false;
  }
  const bool done = speaker ? command("withdraw", target, withdraw_command(*prefix, settings_.config.exabgp), note)
                            : notify("unban", target, record.packets_per_s, nullptr, note);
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

bool Outputs::notify(std::string_view action, const Target& target, double packets_per_s, const detect::Alert* alert,
                     const Write& note) {
  const std::string text = line(action, target, alert);
  const std::optional<ingest::Prefix> prefix = prefix_of(target);
  const bool has_script = prefix && !settings_.config.script.path.empty();
  try {
    if (has_script) {
      scripts_.queue(
          {settings_.config.script,
           {script_address(*prefix), "incoming", std::to_string(whole_packets(packets_per_s)), std::string(action)},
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
