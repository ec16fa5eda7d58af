#include "detector/page/page.hpp"

#include "page_files.hpp"

namespace tallycast::detector {

HttpRoutes page_routes() {
  const auto serve = [](std::string_view text, const std::string& type) {
    return HttpRoute{Method::kGet, [=](const Request&) {
                       return HttpResponse{http_status::kOk, std::string(text), type + "; charset=utf-8"};
                     }};
  };
  return {{"/", serve(kPageHtml, "text/html")},
          {"/page.css", serve(kPageCss, "text/css")},
          {"/page.js", serve(kPageScript, "text/javascript")},
          {"/parts.js", serve(kPartsScript, "text/javascript")},
          {"/attacks.js", serve(kAttacksScript, "text/javascript")}};
}

}  // namespace tallycast::detector
