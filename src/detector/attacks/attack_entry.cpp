#include "detector/attacks/attack_entry.hpp"

#include <absl/time/time.h>

#include <algorithm>
#include <cmath>

namespace tallycast::detector {

using std::chrono::milliseconds;

WallTime wall_time_in(const Json& field) {
  absl::Time time;
  const bool is_time =
      field.is_string() && absl::ParseTime(absl::RFC3339_full, field.get_ref<const std::string&>(), &time, nullptr);
  return WallTime(milliseconds(is_time ? absl::ToUnixMillis(time) : 0));
}

std::string to_utc(WallTime time) {
  return absl::FormatTime("%E4Y-%m-%d%ET%H:%M:%E3SZ", absl::FromUnixMillis(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string subject_of_entry(const Json& entry) {
  return to_text(
      Json::array({entry.at(entry.at("sum") == true ? "rule" : "prefix"), entry.value("victim", Json()),
                   entry.value("host", Json(false)), entry.value("match", Json()), entry.contains(kOfRest)}));
}

void interrupt(Json& entry, WallTime closed) {
  if (entry.at("active") != true) {
    return;
  }
  entry.update({{"active", false}, {"ended", entry.at("updated")}, {kInterrupted, true}});
  if (entry.contains(kClosed)) {
    const milliseconds length(entry.at("duration_ms").get<std::int64_t>());
    entry.update({{"ended", to_utc(wall_time_in(entry.at("started")) + length)},
                  {kClosed, std::max(entry.at(kClosed), Json(to_utc(closed)))}});
  }
}

void add_new_actions(Json& entry, const Json& actions) {
  for (Json& own = entry.at("actions"); const Json& action : actions) {
    if (std::ranges::count(own, action) == 0) {
      own.push_back(action);
    }
  }
}

void mend_shares(Json& entry) {
  for (const char* list : {"victims", "kinds"}) {
    for (Json& part : entry.at(list)) {
      if (part.contains("address") && part["address"] == entry.value("victim", Json())) {
        part["share"] = part["share"].is_null() ? Json(1.0) : part["share"];
      } else if (part.value("share", Json()).is_null()) {
        part.erase("share");
      }
    }
  }
}

void check_entry(const Json& entry) {
  for (const char* field : {"/prefix", "/rule", "/sum", "/started", "/ended", "/duration_ms", "/victims", "/kinds",
                            "/actions", "/peak/bits_per_s", "/peak/packets_per_s"}) {
    entry.at(Json::json_pointer(field));
  }
  steps_in(entry.at("rates"));
}

Json rates_json(const RateCurve& rates, Duration to_wall, const Rate& peak) {
  const std::vector<Span> steps = rates.steps();
  if (steps.empty()) {
    return nullptr;
  }
  Json bits = Json::array();
  Json packets = Json::array();
  for (const Span& step : steps) {
    const Rate rate = step.load.rate_over(rates.step());
    bits.push_back(std::round(std::min(rate.bits_per_s, peak.bits_per_s)));
    packets.push_back(std::round(std::min(rate.packets_per_s, peak.packets_per_s)));
  }
  return {{"from", to_utc(WallTime(floor<milliseconds>(steps.front().begin.time_since_epoch() + to_wall)))},
          {"step_ms", rates.step() / milliseconds(1)},
          {"bits_per_s", std::move(bits)},
          {"packets_per_s", std::move(packets)}};
}

std::vector<Span> steps_in(const Json& rates) {
  std::vector<Span> steps;
  if (!rates.is_object()) {
    return steps;
  }
  const milliseconds length(rates.at("step_ms").get<std::int64_t>());
  const double seconds = std::chrono::duration<double>(length).count();
  const Json& bits = rates.at("bits_per_s");
  for (Time begin(wall_time_in(rates.at("from")).time_since_epoch()); const Json& packets : rates.at("packets_per_s")) {
    steps.push_back(
        {begin, begin + length,
         SampledLoad::exactly(packets.get<double>() * seconds, bits.at(steps.size()).get<double>() * seconds)});
    begin += length;
  }
  return steps;
}

}  // namespace tallycast::detector
