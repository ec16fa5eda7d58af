#include "service/alert_json.hpp"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <cmath>

namespace tallycast::service {
namespace {

std::string wall_time(Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now() - absl::FromChrono(Clock::now() - time),
                          absl::UTCTimeZone());
}

}  // namespace

Json to_json(const detect::Rate& rate) {
  return {{"bits_per_s", rate.bits_per_s}, {"packets_per_s", rate.packets_per_s}};
}

Json to_json(const detect::Alert& alert, const ingest::PrefixTable& table) {
  const std::optional<ingest::Prefix> prefix = alert.key ? table.prefix_of(*alert.key) : std::nullopt;
  Json ingresses = Json::array();
  for (const detect::IngressShare& ingress : alert.ingresses) {
    ingresses.push_back({{"replica", ingress.replica}, {"share", ingress.share}});
  }
  return {{"id", alert.id},
          {"prefix", prefix ? Json(prefix->to_string()) : Json()},
          {"active", alert.active()},
          {"rule", alert.rule},
          {"rate", to_json(alert.rate)},
          {"peak", to_json(alert.peak)},
          {"limit", to_json(alert.limit)},
          {"started", wall_time(alert.started)},
          {"ended", alert.ended ? Json(wall_time(*alert.ended)) : Json()},
          {"fresh", alert.fresh},
          {"age_ms", milliseconds_json(alert.age)},
          {"ingresses", std::move(ingresses)}};
}

}  // namespace tallycast::service
