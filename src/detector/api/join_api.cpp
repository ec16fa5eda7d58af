#include "detector/api/join_api.hpp"

#include <absl/strings/escaping.h>

#include <sstream>

#include "detector/api/apply_api.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/prefixes/prefix_file.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kHostFilesPath = "/v1/peer/apply/host-files";

}  // namespace

HostFiles HostFiles::fetch(const Client& client, NodeName node) {
  HttpAnswer answer = client.ask(node, {kHostFilesPath, {}, Method::kPost, "", std::chrono::seconds(10)});
  if (!answer.ok()) {
    throw Error(fmt::format("{}: {}", node.to_string(), answer.error()));
  }
  const std::string packed = unescaped(answer.body["prefixes"]);
  std::istringstream in(packed);
  return {PrefixList::unpack(in, packed.size()), answer.body.value("token", ""), answer.body.value("name", "")};
}

void HostFiles::add_to(HttpRoutes& routes, std::function<std::shared_ptr<const Settings>()> settings) {
  routes[kHostFilesPath] = refusing_errors([settings = std::move(settings)](const Request&) {
    const std::shared_ptr<const Settings> now = settings();
    now->require_detector();
    if (now->cluster.other_key) {
      throw Error("the cluster key is being changed; finish that first");
    }
    return HttpResponse::json({{"prefixes", absl::Base64Escape(read_prefix_file(now->prefix_file).pack())},
                               {"name", now->cluster.name},
                               {"token", now->token}});
  });
}

}  // namespace tallycast::detector
