// The HTTP calls by which a command has a replica listen to its routers, and fetches what it has found.
#pragma once

#include <string_view>

#include "detector/http/http.hpp"
#include "detector/intake/inputs.hpp"

namespace tallycast::detector {

/// A POST, whose `count` gives the seconds.
inline constexpr std::string_view kBeginSurveyPath = "/v1/survey/begin";
inline constexpr std::string_view kSurveyPath = "/v1/survey";

/// The inputs must outlive the routes.
void add_survey_routes(HttpRoutes& routes, Inputs& inputs);

}  // namespace tallycast::detector
