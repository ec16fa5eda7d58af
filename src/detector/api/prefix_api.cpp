#include "detector/api/prefix_api.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <thread>

#include "detector/prefixes/lines.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr const char* kCachePath = "/v1/peer/prefixes/cache";
constexpr Duration kChangeLimit = 3s;
constexpr Duration kPrefixFollowLimit = 10s;
/// A silent node must not hold up another's start for long.
constexpr Duration kLendLimit = 300ms;
constexpr std::size_t kMostLenders = 8;

std::vector<PrefixChange> parse_changes(const std::string& body) {
  using enum PrefixChange::Kind;
  std::vector<PrefixChange> changes;
  std::size_t number = 0;
  for (const absl::string_view text : absl::StrSplit(body, '\n')) {
    ++number;
    const std::vector<std::string> words =
        absl::StrSplit(text.substr(0, 256), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty() && text.size() <= 256) {
      continue;
    }
    std::string cause = R"(expected "add PREFIX" or "retire PREFIX")";
    const bool is_change = text.size() <= 256 && words.size() == 2 && (words[0] == "add" || words[0] == "retire");
    const std::optional<Prefix> prefix = is_change ? Prefix::try_parse(words[1], cause) : std::nullopt;
    if (!prefix) {
      throw HttpError(http_status::kMalformed, fmt::format("line {}: {}", number, cause));
    }
    changes.push_back({words[0] == "add" ? kAdd : kRetire, *prefix});
  }
  return changes;
}

HttpResponse answer_with(const PrefixMap::Outcome& outcome, const PrefixMap& map) {
  using enum PrefixMap::Outcome::Kind;
  if (outcome.kind == kDone) {
    map.await_stored();
    const PrefixMap::Table table = map.table();
    return HttpResponse::json(
        {{"changed", outcome.changed}, {"room", table->room()}, {"prefix_changes", table->changes()}});
  }
  if (outcome.kind == kOutdated) {
    HttpResponse response = HttpResponse::json(
        {{"error", outcome.cause}, {"changed", outcome.changed}, {"base", text_of_version(map.version())}});
    response.status = http_status::kConflict;
    return response;
  }
  if (outcome.kind == kUnknown) {
    return HttpResponse::error(http_status::kTimedOut, outcome.cause);
  }
  return HttpResponse::error(outcome.kind == kRefused ? http_status::kConflict : http_status::kUnavailable,
                             outcome.cause);
}

/// Of the one among them that has read the most of the latest history. Nothing if none answers.
std::optional<std::string> borrow_cache(const Client& client, std::span<const NodeName> nodes, Duration limit,
                                        std::size_t least_changes = 0) {
  const std::string variables = ClusterDigests::of(client.cluster()).variables;
  const std::vector<HttpAnswer> answers = client.ask_all(nodes, {.path = "/v1/status", .timeout = limit});
  const auto rank = [&](const HttpAnswer& answer) {
    return std::tuple(answer.body.value("variables", "") == variables, generation_of(answer),
                      answer.body.value("ready", false), answer.body.value("prefix_changes", std::size_t{0}));
  };
  const auto best = std::ranges::max_element(answers, {}, rank);
  if (best == answers.end() || !std::get<0>(rank(*best)) || std::get<3>(rank(*best)) < least_changes) {
    return std::nullopt;
  }
  HttpAnswer answer = client.ask(nodes[best - answers.begin()], {.path = kCachePath, .timeout = kChangeLimit});
  return answer.ok() ? std::optional(unescaped(answer.body["cache"])) : std::nullopt;
}

}  // namespace

std::string unescaped(const Json& text) {
  std::string bytes;
  absl::Base64Unescape(text.is_string() ? text.get<std::string>() : "", &bytes);
  return bytes;
}

std::string text_of_version(const PrefixMap::Version& version) { return fmt::to_string(fmt::join(version, "-")); }

PrefixMap::Version version_in(std::string_view text) {
  return absl::StrSplit(std::string(text), '-', absl::SkipEmpty());
}

HttpRoute prefix_change_route(PrefixMap& map, PrefixMap::Check check) {
  const auto change = [&map, check = std::move(check)](const Request& request) {
    request.allow_only({"base"});
    const std::vector<std::string_view> base = request.values("base");
    return answer_with(
        map.change(parse_changes(request.body), version_in(base.empty() ? "" : base.front()), check, kChangeLimit),
        map);
  };
  return {Method::kPost, change};
}

void add_prefix_routes(HttpRoutes& routes, const PrefixMap& map) {
  routes[kCachePath].handle = [&map](const Request&) {
    return HttpResponse::json({{"cache", absl::Base64Escape(map.cache())}});
  };
}

std::vector<NodeName> followers_of(const Cluster& cluster) {
  std::vector<NodeName> nodes = names_of(cluster, Role::kReplica);
  std::ranges::copy(names_of(cluster, Role::kAggregator), std::back_inserter(nodes));
  return nodes;
}

std::vector<NodeName> await_followers(const Settings& settings, std::vector<NodeName> behind, std::size_t changes) {
  for (const Time deadline = Clock::now() + kPrefixFollowLimit; !behind.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    const auto answers = Client(settings.cluster).ask_all(behind, {.path = "/v1/status"});
    const std::vector<NodeName> asked = std::exchange(behind, {});
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (answers[i].body.value("prefix_changes", std::size_t{0}) < changes) {
        behind.push_back(asked[i]);
      }
    }
  }
  return behind;
}

std::string lent_prefixes(const Cluster& cluster, NodeName self, std::size_t least_changes) {
  std::vector<NodeName> lenders = followers_of(cluster);
  std::erase(lenders, self);
  std::ranges::stable_sort(lenders, {}, &NodeName::id);
  lenders.resize(std::min(lenders.size(), kMostLenders));
  return borrow_cache(Client(cluster), lenders, kLendLimit, least_changes).value_or("");
}

std::string starting_prefixes(const Cluster& cluster, NodeName self) {
  return updated_cache(cached_prefixes(self.in(cluster).data_dir), lent_prefixes(cluster, self, 0));
}

std::string local_prefixes(const Cluster& cluster) {
  const std::vector<NodeName> nodes = followers_of(cluster);
  const auto newest = std::ranges::max_element(nodes, {}, [&](NodeName node) {
    std::error_code absent;
    return last_write_time(node.in(cluster).data_dir / kPrefixesName, absent);
  });
  return newest == nodes.end() ? "" : cached_prefixes(newest->in(cluster).data_dir);
}

PrefixMap::Table known_prefixes(const Settings& settings) {
  const auto cache = borrow_cache(Client(settings.cluster), followers_of(settings.cluster), Call{}.timeout);
  return PrefixMap(settings, cache ? *cache : local_prefixes(settings.cluster)).table();
}

}  // namespace tallycast::detector
