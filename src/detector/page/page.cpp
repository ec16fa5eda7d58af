#include "detector/page/page.hpp"

#include "detector/config/json.hpp"
#include "page_files.hpp"

namespace tallycast::detector {

HttpRoutes page_routes() {
  const auto serve = [](std::string_view text, const std::string& type) {
    return HttpRoute{Method::kGet, [=](const Request&) {
                       return HttpResponse{http_status::kOk, std::string(text), type + "; charset=utf-8"};
                     }};
  };
  const auto describe_token = [](const Request& request) {
    request.allow_only({});
    return HttpResponse::json({{"name", request.caller}, {"role", request.role}});
  };
  return {{"/v1/token", {Method::kGet, describe_token}},
          {"/", serve(kPageHtml, "text/html")},
          {"/page.css", serve(kPageCss, "text/css")},
          {"/page.js", serve(kPageScript, "text/javascript")},
          {"/parts.js", serve(kPartsScript, "text/javascript")},
          {"/attacks.js", serve(kAttacksScript, "text/javascript")}};
}

}  // namespace tallycast::detector
