#include "detector/api/survey_api.hpp"

#include <chrono>
#include <string>
#include <vector>

#include "detector/config/json.hpp"

namespace tallycast::detector {
namespace {

Json json_of_finding(const RouterSurvey::Finding& finding) {
  Json flows = Json::object();
  for (const auto& [port, hashes] : finding.proposal.flows) {
    flows[std::to_string(port)] = hashes;
  }
  return {{"from", finding.sender.from.to_string()},
          {"agent", finding.sender.agent ? Json(finding.sender.agent->to_string()) : Json()},
          {"uptime_ms", finding.uptime_ms ? Json(*finding.uptime_ms) : Json()},
          {"measurements", finding.measurements},
          {"keys", finding.proposal.keys},
          {"notes", finding.proposal.notes},
          {"flows", flows}};
}

}  // namespace

void add_survey_routes(HttpRoutes& routes, Inputs& inputs) {
  routes[std::string(kBeginSurveyPath)] = {
      Method::kPost, [&inputs](const Request& request) {
        const std::chrono::seconds length(request.count(1, kLongestSurvey / std::chrono::seconds(1)));
        inputs.with_tally([&](TrafficTally& tally) { tally.survey().begin(Clock::now(), length); });
        return HttpResponse::json(Json::object());
      }};
  routes[std::string(kSurveyPath)] = {Method::kGet, [&inputs](const Request& request) {
                                        request.allow_only({});
                                        std::vector<RouterSurvey::Finding> findings;
                                        Json answer{{"senders", Json::array()}, {"crowded", false}};
                                        inputs.with_tally([&](TrafficTally& tally) {
                                          findings = tally.survey().findings(Clock::now());
                                          answer["crowded"] = tally.survey().is_crowded();
                                        });
                                        for (const auto& finding : findings) {
                                          answer["senders"].push_back(json_of_finding(finding));
                                        }
                                        return HttpResponse::json(answer);
                                      }};
}

}  // namespace tallycast::detector
