#include "detector/service/detection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "detector/act/alert_json.hpp"
#include "detector/detect/rule_table.hpp"
#include "detector/ingest/text.hpp"
#include "detector/service/counts_api.hpp"
#include "detector/service/outlook.hpp"

namespace tallycast::service {
namespace {

/// More than a detector can have.
constexpr unsigned kAllAlerts = 1'000'000;

Json to_json(const detect::Rate& rate) {
  return {{"bits_per_s", std::round(rate.bits_per_s)}, {"packets_per_s", std::round(rate.packets_per_s)}};
}

unsigned count_of(const Request& request, unsigned usual, unsigned most) {
  request.allow_only({"count"});
  unsigned count = usual;
  for (const std::string_view text : request.values("count")) {
    count = ingest::parse_number(text).value_or(0);
  }
  if (count == 0 || count > most) {
    throw HttpError(http_status::kMalformed, fmt::format("count must be from 1 to {}", most));
  }
  return count;
}

}  // namespace

Detection::Detection(Configuration first, const Roster& roster, Host host)
    : roster_(&roster),
      host_(std::move(host)),
      detector_(host_.make_detector({.window = first.rules.window,
                                     .rules = std::exchange(first.compiled, {}),
                                     .survey = true,
                                     .on_alert = [this](const detect::Alert& alert) { floods_.note(alert); }})),
      configuration_(std::make_shared<const Configuration>(std::move(first))) {}

std::shared_ptr<const Configuration> Detection::configuration() const {
  const std::scoped_lock lock(mutex_);
  return configuration_;
}

std::shared_ptr<const ingest::PrefixTable> Detection::serving_table() const {
  if (!host_.serving()) {
    throw not_caught_up();
  }
  return configuration()->table;
}

void Detection::apply(Configuration next) {
  // The new table is built, and the old one freed, while the host runs on.
  auto table = std::make_unique<detect::RuleTable>(std::exchange(next.compiled, {}), next.rules.window);
  host_.exclusively([&] { table = detector_->set_table(std::move(table)); });
  auto applied = std::make_shared<const Configuration>(std::move(next));
  const std::scoped_lock lock(mutex_);
  configuration_.swap(applied);
}

void Detection::add_to(NodeReport& report) const {
  const auto current = configuration();
  host_.exclusively([&] {
    detector_->add_status(report.status, Clock::now());
    for (const detect::Alert& alert : detector_->active_alerts(kMostFloodSeries)) {
      floods_.note(alert);
    }
    report.floods = floods_.list(*current->table, Clock::now());
  });
  report.loaded = {current->table->changes().size(), current->rules.digest};
  report.freshness = host_.freshness();
  assess(report, current->rules.policy.limit, roster_->get()->cluster);
}

void Detection::add_to(Routes& routes) const {
  routes["/v1/alerts"].handle = [this](const Request& request) { return alerts(request); };
  routes["/v1/top"].handle = [this](const Request& request) { return top(request); };
}

Response Detection::alerts(const Request& request) const {
  const std::size_t count = count_of(request, kAllAlerts, kAllAlerts);
  const auto table = serving_table();
  std::vector<detect::Alert> shown;
  std::vector<detect::Alert> ended;
  std::uint64_t active = 0;
  host_.exclusively([&] {
    shown = detector_->active_alerts(count);
    ended = detector_->ended_alerts();
    active = detector_->stats().alerts_active;
  });
  std::ranges::move(std::span(ended).last(std::min(ended.size(), count - shown.size())), std::back_inserter(shown));
  std::vector<std::string> texts;
  texts.reserve(shown.size());
  for (const detect::Alert& alert : shown) {
    texts.push_back(to_text(act::alert_json(alert, *table)));
  }
  Json head = to_json(host_.freshness());
  head.update({{"active", active}, {"ended", ended.size()}});
  return {http_status::kOk, with_field(head, "alerts", fmt::format("[{}]", fmt::join(texts, ",")))};
}

Response Detection::top(const Request& request) const {
  const unsigned count = count_of(request, kDefaultTopCount, kMaxTopCount);
  const auto table = serving_table();
  std::vector<detect::KeyRate> busiest;
  detect::Rate network;
  host_.exclusively([&] {
    busiest = detector_->busiest(count);
    network = detector_->network_rate();
  });
  Json answer = to_json(host_.freshness());
  answer["network"] = to_json(network);
  Json& prefixes = answer["prefixes"] = Json::array();
  for (const auto& [key, rate] : busiest) {
    if (const std::optional<ingest::Prefix> prefix = table->prefix_of(key)) {
      prefixes.push_back({{"prefix", prefix->to_string()}});
      prefixes.back().update(to_json(rate));
    }
  }
  return Response::json(answer);
}

}  // namespace tallycast::service
