#include "detector/node/variables_api.hpp"

#include <algorithm>

#include "detector/bans/old_orders.hpp"
#include "detector/config/json.hpp"
#include "detector/node/counts_request.hpp"
#include "detector/prefixes/change_file.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::service {
namespace {

void refresh(Node& node) {
  if (!node.refresh_variables(kVariablesLimit)) {
    throw HttpError(http_status::kUnavailable, "two witnesses must answer to say which variables there are");
  }
}

Response list_of(const Node& node) {
  Json list = Json::array();
  for (const auto& [name, keys, topics, schema] : node.variables()) {
    list.push_back({{"name", name}, {"keys", keys}, {"topics", topics}, {"schema", schema}});
  }
  return Response::json({{"variables", std::move(list)}});
}

Response declare(Node& node, bool detects, const VariableSpec& variable) try {
  if (detects) {
    refuse_detectors_variable(variable.name);
  }
  return node.declare(variable, kVariablesLimit)
             ? list_of(node)
             : Response::error(http_status::kTimedOut, "two witnesses did not answer; it is safe to ask again");
} catch (const Error& error) {
  return Response::error(http_status::kConflict, error.what());
}

}  // namespace

void add_variable_routes(Routes& routes, const Settings& settings, Node& node) {
  routes[kVariablesPath].handle = [&node](const Request& request) {
    request.allow_only({});
    refresh(node);
    return list_of(node);
  };
  routes[kDeclarePath] = {Method::kPost, [&node, detects = settings.detects()](const Request& request) {
                            return declare(node, detects, parse_declaration(request));
                          }};
}

void refuse_detectors_variable(std::string_view name) {
  if (name == ingest::kTrafficVariable || name == ingest::kClaimsVariable || name == act::kOldVariable) {
    throw Error(
        fmt::format("{:?} is the detector's, which names its keys by prefix, and grows as those are added", name));
  }
}

Variable variable_with(Replica& replica, std::string_view name, std::span<const Key> keys) {
  const auto size = [&] {
    const std::vector<VariableSpec> known = replica.variables();
    const auto found = std::ranges::find(known, name, &VariableSpec::name);
    return found == known.end() ? 0 : found->keys;
  };
  if (const std::uint32_t highest = raw(std::ranges::max(keys)); highest >= size()) {
    refresh(replica);
    if (highest >= size()) {
      throw HttpError(http_status::kNotFound,
                      size() == 0 ? fmt::format("there is no variable {}", ingest::quote(name))
                                  : fmt::format("key {} is out of range: the variable has {} keys", highest, size()));
    }
  }
  return replica.variable(name);
}

}  // namespace tallycast::service
