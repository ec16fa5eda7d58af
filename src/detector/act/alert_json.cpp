#include "detector/act/alert_json.hpp"

#include <fmt/chrono.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace tallycast::act {
namespace {

using Json = nlohmann::ordered_json;

double to_thousandths(double value) { return std::round(value * 1000) / 1000; }

Json rate_json(const detect::Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

Json limit_json(const detect::Rate& limit) {
  const auto or_null = [](double value) { return value > 0 ? Json(value) : Json(); };
  return {{"bits_per_s", or_null(limit.bits_per_s)}, {"packets_per_s", or_null(limit.packets_per_s)}};
}

}  // namespace

Json alert_json(const detect::Alert& alert, const ingest::PrefixTable& table) {
  const std::optional<ingest::Prefix> prefix = alert.key ? table.prefix_of(*alert.key) : std::nullopt;
  Json ingresses = Json::array();
  for (const detect::IngressShare& ingress : alert.ingresses) {
    ingresses.push_back({{"replica", ingress.replica}, {"share", to_thousandths(ingress.share)}});
  }
  using Milliseconds = std::chrono::duration<double, std::milli>;
  return {{"id", alert.id},
          {"prefix", prefix ? Json(prefix->to_string()) : Json()},
          {"rule", alert.rule},
          {"sum", !alert.key},
          {"active", alert.active()},
          {"rate", rate_json(alert.rate)},
          {"peak", rate_json(alert.peak)},
          {"limit", limit_json(alert.limit)},
          {"started", wall_time(alert.started)},
          {"ended", alert.ended ? Json(wall_time(*alert.ended)) : Json()},
          {"fresh", alert.fresh},
          {"age_ms", alert.age ? Json(to_thousandths(Milliseconds(*alert.age).count())) : Json()},
          {"ingresses", std::move(ingresses)}};
}

std::string wall_time(Time time) {
  using std::chrono::floor;
  const auto wall = floor<std::chrono::milliseconds>(std::chrono::system_clock::now() - (Clock::now() - time));
  const auto second = floor<std::chrono::seconds>(wall);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (wall - second).count());
}

}  // namespace tallycast::act
