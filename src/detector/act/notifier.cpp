#include "detector/act/notifier.hpp"

#include <array>
#include <nlohmann/json.hpp>
#include <tuple>

#include "detector/act/alert_json.hpp"

namespace tallycast::act {

Notifier::Notifier(std::uint16_t replica, Report& report)
    : replica_(replica),
      report_(&report),
      scripts_([&report](const std::string& cause) { report.count(Event::kScriptFailure, cause); }) {}

void Notifier::configure(const ActionConfig& config) {
  script_ = config.script.path.empty() ? script_ : config.script;
  json_lines_ = config.json_lines.empty() ? json_lines_ : config.json_lines;
}

bool Notifier::perform(const Coordinator::Deed& deed, const Write& note, Time now) {
  const Record& record = deed.record;
  if (record.subject.kind != RecordKind::kScript) {
    return json_lines_.empty() || append(line_for(deed), note);
  }
  const ingest::Prefix& prefix = *record.subject.target.prefix;
  if (script_.path.empty()) {
    report_->count(Event::kScriptFailure, prefix.to_string() + " was banned by a script that the rules no longer name");
    return true;
  }
  const bool has_started = scripts_.start({script_, prefix, record.packets_per_s, record.on, line_for(deed)}, now);
  // The note comes second, so that a kill in between repeats the script instead of losing it.
  if (has_started) {
    std::ignore = ::write(note.fd, note.text.data(), note.text.size());
  }
  return has_started;
}

std::string Notifier::line_for(const Coordinator::Deed& deed) const {
  using Json = nlohmann::ordered_json;
  const auto& [kind, target, filter, actor] = deed.record.subject;
  const bool is_route = kind == RecordKind::kRouteLine;
  const std::array verbs = is_route ? std::array{"withdraw", "announce"} : std::array{"unban", "ban"};
  Json json{{"version", 1},
            {"action", verbs.at(deed.record.on ? 1 : 0)},
            {"time", wall_time(Clock::now())},
            {"actor", replica_}};
  json[target.prefix ? "prefix" : "group"] = target.prefix ? target.prefix->to_string() : target.group;
  if (filter) {
    json["filter"] = kind_json(*filter);
  }
  if (!is_route && deed.by_hand) {
    json["by_hand"] = true;
  } else if (Json alert = Json::parse(deed.alert, nullptr, false); !is_route && alert.is_object()) {
    json["alert"] = std::move(alert);
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

bool Notifier::append(const std::string& line, const Write& note) {
  try {
    const Descriptor file = open_to_append(json_lines_);
    std::array writes{Write{.fd = file.fd(), .text = line, .vital = true}, note};
    write_together(writes);
    if (writes[0].error != 0) {
      fail("cannot write to " + json_lines_.string(), writes[0].error);
    }
    return true;
  } catch (const Error& error) {
    report_->count(Event::kLineFailure, error.what());
    return false;
  }
}

}  // namespace tallycast::act
