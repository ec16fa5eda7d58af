#include "detector/actor/notifier.hpp"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "detector/actor/alert_json.hpp"
#include "detector/bans/json_input.hpp"

namespace tallycast::detector {
namespace {

std::string id_of(const OutputRecord& record) { return fmt::format("{:016x}", record.action); }

}  // namespace

Notifier::Notifier(std::uint16_t replica, Report& report)
    : replica_(replica),
      report_(&report),
      scripts_([&report](const std::string& cause) { report.count(Event::kScriptFailure, cause); }) {}

bool Notifier::perform(const Notification& notification, const Write& note, Time now) {
  const OutputRecord& record = notification.record;
  if (record.subject.kind != RecordKind::kScript) {
    return !notification.output.empty() && append(notification, note);
  }
  const Prefix& prefix = *record.subject.target.prefix;
  if (notification.output.empty()) {
    report_->count(Event::kScriptFailure, prefix.to_string() + " was banned by a script that this actor has never had");
    return false;
  }
  return scripts_.start({{notification.output, notification.timeout},
                         record.subject,
                         record.packets_per_s,
                         record.on,
                         line_for(notification),
                         note,
                         id_of(record)},
                        now);
}

std::string Notifier::line_for(const Notification& notification) const {
  using Json = nlohmann::ordered_json;
  const auto& [kind, target, filter, name] = notification.record.subject;
  const bool is_route = kind == RecordKind::kRouteLine;
  // A group's sum bans nothing.
  const std::array own_verbs = target.prefix ? std::array{"unban", "ban"} : std::array{"alert_end", "alert"};
  const std::array verbs = is_route ? std::array{"withdraw", "announce"} : own_verbs;
  Json json{{"version", 1},
            {"action", verbs.at(notification.record.on ? 1 : 0)},
            {"id", id_of(notification.record)},
            {"time", wall_time(Clock::now())},
            {"actor", replica_}};
  json[target.prefix ? "prefix" : "group"] = target.prefix ? target.prefix->to_string() : target.group;
  if (filter) {
    json["filter"] = kind_json(*filter);
  } else if (const Handling& handling = notification.record.handling; !handling.response.empty()) {
    json.update({{"response", handling.response}, {"diverts", handling.diverts}});
  }
  if (!is_route && notification.by_hand) {
    json["by_hand"] = true;
  } else if (Json alert = parse_json_or_null<Json>(notification.alert); !is_route && alert.is_object()) {
    json["alert"] = std::move(alert);
  }
  if (!is_route) {
    json.update(author_json(notification.author));
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

bool Notifier::append(const Notification& notification, const Write& note) {
  try {
    const Descriptor file = open_to_append(notification.output);
    std::array writes{
        Write{.fd = file.fd(),
              .text = fmt::format("{}{}", ends_in_half_line(notification.output) ? "\n" : "", line_for(notification)),
              .vital = true},
        note};
    write_together(writes);
    if (writes[0].error != 0) {
      fail("cannot write to " + notification.output.string(), writes[0].error);
    }
    return true;
  } catch (const Error& error) {
    report_->count(Event::kLineFailure, error.what());
    return false;
  }
}

}  // namespace tallycast::detector
