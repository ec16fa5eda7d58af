#include "detector/attacks/attacks_api.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <random>
#include <thread>

#include "detector/actor/alert_json.hpp"
#include "detector/attacks/history_api.hpp"
#include "detector/bans/json_input.hpp"
#include "detector/config/log.hpp"
#include "detector/http/unparsed_answer.hpp"
#include "protocol/fast/signal/messages.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;

/// An actor that has only just stopped must not hold a list of alerts up for long.
constexpr Duration kFindingsTimeout = std::chrono::milliseconds(250);
constexpr Duration kListTimeout = std::chrono::seconds(2);
constexpr Duration kOrderTimeout = std::chrono::seconds(4);
/// An actor that has just started or woken takes up to this long to be able to answer.
constexpr Duration kSettlingLimit = std::chrono::seconds(3);
constexpr Duration kRetryPause = std::chrono::milliseconds(50);
constexpr std::size_t kLongestRequest = 100;
constexpr std::size_t kMostValuesInOrder = 16;
constexpr std::size_t kAttacksMostFindings = 4096;

/// The field that stands in place of a prefix.
const char* all_of(bool ban) { return ban ? "suspended" : "all"; }

/// The field that stands beside a prefix for Command::amends.
const char* amending(bool ban) { return ban ? "suspended" : "exempt"; }

/// Takes its fields out of `body`. Only a node, which passes an order on, may say who gave that.
void read_author(const Request& request, Json& body, Author& author) {
  author.name = request.caller;
  if (request.caller == kKeyHolder && body.contains("by") && body["by"].is_string()) {
    author.name = body["by"];
    body.erase("by");
  }
  if (body.contains("reason") && body["reason"].is_string()) {
    author.reason = body["reason"];
    body.erase("reason");
  }
  if (author.reason.size() > kLongestReason || std::ranges::any_of(author.reason, absl::ascii_iscntrl)) {
    throw HttpError(http_status::kMalformed, fmt::format("a reason is one line of up to {} bytes", kLongestReason));
  }
}

/// From a body such as {"prefix": "192.0.2.7"} or {"all": true}. It may also have "request", "reason" and "for_ms", and
/// a ban of a prefix "response".
Command command_in(const Request& request, bool ban) {
  request.allow_only({});
  Json body = parse_json_or_null<Json>(request.body, kMostValuesInOrder);
  Command command{.ban = ban, .request = new_request_id()};
  if (body.contains("request") && body["request"].is_string()) {
    command.request = body["request"];
    body.erase("request");
  }
  if (command.request.empty() || command.request.size() > kLongestRequest) {
    throw HttpError(http_status::kMalformed, fmt::format("a request is a text of 1 to {} bytes", kLongestRequest));
  }
  read_author(request, body, command.author);
  if (body.contains("prefix") && body.value(amending(ban), Json()) == true) {
    command.amends = true;
    body.erase(amending(ban));
  }
  const bool bans_prefix = ban && body.contains("prefix") && !command.amends;
  if (bans_prefix && body.contains("response") && body["response"].is_string()) {
    command.response = body["response"];
    body.erase("response");
  }
  if ((bans_prefix || !ban) && body.contains("for_ms")) {
    constexpr std::uint64_t kMostMs = kLongestOrder / milliseconds(1);
    const unsigned least_ms = ban ? 1 : 0;
    if (const Json& ms = body["for_ms"]; !ms.is_number_unsigned() || ms < least_ms || ms > kMostMs) {
      throw HttpError(http_status::kMalformed,
                      fmt::format("for_ms must be a whole number from {} to {}", least_ms, kMostMs));
    }
    command.lasts = milliseconds(body["for_ms"].get<std::int64_t>());
    body.erase("for_ms");
  }
  if (body.size() == 1 && body.contains("prefix") && body["prefix"].is_string()) {
    command.prefix = parse_prefix(body["prefix"].get<std::string>());
  } else if (body != Json{{all_of(ban), true}}) {
    throw HttpError(http_status::kMalformed,
                    fmt::format(R"(the body must be like {{"prefix": "192.0.2.7"}} or {{"{}": true}})", all_of(ban)));
  }
  return command;
}

Json subject_of(const Command& command) {
  return command.prefix ? Json{{"prefix", command.prefix->to_string()}} : Json{{all_of(command.ban), true}};
}

HttpResponse carry_out(const Actor& at, const Command& command) {
  // In the order of CommandResult::Outcome.
  constexpr std::array kStatuses{http_status::kOk, http_status::kConflict, http_status::kNotFound,
                                 http_status::kUnavailable, http_status::kTimedOut};
  const auto [outcome, cause, exempt_until, announced, lacking] = at.actions->carry_out(command);
  log(at.name, fmt::format("{} of {} by {}, reason {:?}: {}", command.ban ? "ban" : "unban",
                           command.prefix ? command.prefix->to_string() : all_of(command.ban), command.author.name,
                           command.author.reason, outcome == CommandResult::Outcome::kDone ? "done" : cause));
  Json answer = subject_of(command);
  answer["banned"] = command.ban;
  if (!command.ban) {
    answer["exempt_until"] = exempt_until ? Json(wall_time(*exempt_until)) : Json();
  }
  for (const Prefix& prefix : announced) {
    answer["announced"].push_back(prefix.to_string());
  }
  if (!lacking.empty()) {
    answer.update({{"error", cause}, {"in_force", true}, {"lacking", lacking}});
    return HttpResponse::json(answer, http_status::kTimedOut);
  }
  if (!cause.empty()) {
    answer["warning"] = cause;
  }
  return outcome == CommandResult::Outcome::kDone ? HttpResponse::json(answer)
                                                  : HttpResponse::error(kStatuses.at(raw(outcome)), cause);
}

HttpResponse exchange(const Actor& at, const Request& request) try {
  if (std::optional<std::string> answer = at.actions->exchange(request.body)) {
    return {http_status::kOk, std::move(*answer), kUnparsedType};
  }
  throw HttpError(http_status::kUnavailable, "it is not an actor at work");
} catch (const Error& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

HttpResponse list_bans(const Actions& actions) {
  const auto bans = actions.list();
  if (!bans) {
    throw HttpError(http_status::kUnavailable, "it is no actor, or has yet to hear from the others");
  }
  return HttpResponse::json(bans_json(*bans));
}

HttpResponse list_findings(const AttackTracker& tracker, const Request& request) try {
  const CommonTime common = tracker.common_time();
  Json list = Json::array();
  for (const auto& [subject, era, raised, last_over] :
       parse_json<Json>(request.body)
           .get<std::vector<std::tuple<Json, std::uint32_t, std::uint64_t, std::uint64_t>>>()) {
    const auto time_of = [&, id = era](std::uint64_t time_us) {
      return Moment{id, time_us}.local(common).value_or(Time{});
    };
    const auto [findings, is_partial] =
        tracker.recorder().described(subject_in(subject), time_of(raised), time_of(last_over));
    list.push_back(findings->victims.empty() ? Json::object() : findings_json(*findings));
    if (is_partial) {
      list.back()[kPartial] = true;
    }
  }
  return HttpResponse::json({{"findings", std::move(list)}});
} catch (const Json::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
} catch (const Error& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

bool is_stale_list(const HttpAnswer& answer) { return answer.ok() && !answer.body.value("fresh", true); }

/// With a stale list in hand, it waits for no actor that is beyond a cut.
HttpAnswer freshest_of(HttpAnswer list, const HttpPeers& peers, std::span<const NodeName> actors, const Call& call) {
  for (const NodeName actor : peers.in_reach(actors)) {
    if (HttpAnswer answer = is_stale_list(list) ? peers.ask(actor, call) : HttpAnswer{}; answer.ok()) {
      list = std::move(answer);
    }
  }
  return list;
}

HttpResponse relay(const HttpAnswer& answer) { return HttpResponse::json(answer.body, answer.status); }

}  // namespace

std::string new_request_id() {
  std::random_device random;
  return fmt::format("{:016x}", std::uniform_int_distribution<std::uint64_t>()(random));
}

Actions::Call call_to_actors(HttpPeers peers) {
  return [peers = std::move(peers)](std::uint16_t replica, const std::string& text) {
    const HttpAnswer answer =
        peers.ask({Role::kReplica, replica}, {.path = "/v1/peer/board", .method = Method::kPost, .body = text});
    return answer.ok() ? std::optional(answer.body.value(kUnparsedField, "")) : std::nullopt;
  };
}

std::vector<NodeName> AttacksApi::all_actors() const {
  std::vector<NodeName> names;
  for (const std::uint16_t id : configuration_()->rules.actions.actors_in(peers_.roster->get()->cluster)) {
    names.push_back({Role::kReplica, id});
  }
  return nearest_first(std::move(names), peers_.roster->get()->cluster, peers_.self);
}

HttpAnswer AttacksApi::ask_actors(const Call& call) const {
  std::string cause = "the cluster has none";
  std::string lost;
  const Time deadline = Clock::now() + kSettlingLimit + (kTripsInTravel * peers_.longest_round_trip());
  for (bool may_settle = true; may_settle && Clock::now() < deadline; std::this_thread::sleep_for(kRetryPause)) {
    may_settle = false;
    // One that is silent may only be cut off from the switches, which actors do not need.
    std::vector<NodeName> names = actors();
    std::ranges::copy_if(all_actors(), std::back_inserter(names), [heard = names](NodeName name) {
      return std::ranges::count(heard, name.id, &NodeName::id) == 0;
    });
    for (auto next = names.begin(); next != names.end();) {
      const NodeName actor = *next++;
      HttpAnswer answer = peers_.ask(actor, call);
      if (is_stale_list(answer)) {
        return freshest_of(std::move(answer), peers_, {next, names.end()}, call);
      }
      if (answer.status != 0 && answer.status != http_status::kUnavailable) {
        return answer;
      }
      may_settle = may_settle || answer.status != 0;
      cause = fmt::format("{}: {}", actor.to_string(), answer.error());
      lost = answer.is_lost ? cause : lost;
    }
  }
  if (call.method == Method::kPost && !lost.empty()) {
    throw HttpError(http_status::kTimedOut, fmt::format("{}; {}", kOutcomeUnknown, lost));
  }
  throw HttpError(http_status::kUnavailable, "no actor can answer; " + cause);
}

std::vector<Json> AttacksApi::findings(std::span<const Alert> alerts, const CommonTime& common) const {
  std::vector<Json> found(alerts.size(), Json::object());
  const Duration round_trip = peers_.longest_round_trip();
  std::vector<NodeName> asked = actors();
  // Every actor has every ingress's samples. One beyond the nearest is worth asking only if it can answer quickly.
  asked.resize(kTripsInCall * round_trip > kFindingsTimeout ? std::min<std::size_t>(asked.size(), 1) : asked.size());
  for (const NodeName actor : asked) {
    std::vector<std::size_t> places;
    Json body = Json::array();
    for (std::size_t i = 0; i < std::min(alerts.size(), kAttacksMostFindings); ++i) {
      if (found[i].empty() || found[i].contains(kPartial)) {
        places.push_back(i);
        body.push_back({subject_json(alerts[i].subject()), common.era,
                        Moment::of(raised_at(alerts[i]) - round_trip, common).time_us,
                        Moment::of(alerts[i].last_over.value_or(Clock::now()), common).time_us});
      }
    }
    if (places.empty()) {
      break;
    }
    HttpAnswer answer = peers_.ask(
        actor,
        {.path = "/v1/peer/findings", .method = Method::kPost, .body = to_text(body), .timeout = kFindingsTimeout});
    for (std::size_t i = 0; answer.ok() && i < places.size(); ++i) {
      if (Json& findings = answer.body.at("findings").at(i); !findings.empty()) {
        found[places[i]] = std::move(findings);
      }
    }
  }
  std::ranges::for_each(found, [](Json& findings) { findings.erase(kPartial); });
  return found;
}

void AttacksApi::add_to(HttpRoutes& routes) const {
  add_history_routes(routes, peers_, configuration_);
  routes["/v1/bans"].handle = [this](const Request& request) {
    request.allow_only({});
    return relay(ask_actors({.path = "/v1/peer/bans", .timeout = kListTimeout, .trips = kTripsInList}));
  };
  for (const std::string verb : {"ban", "unban"}) {
    routes["/v1/" + verb] = {
        Method::kPost, [this, verb](const Request& request) {
          const Command command = command_in(request, verb == "ban");
          Json body = subject_of(command);
          body.update({{"request", command.request}, {"by", command.author.name}, {"reason", command.author.reason}});
          if (command.lasts) {
            body["for_ms"] = *command.lasts / milliseconds(1);
          }
          if (command.amends) {
            body[amending(command.ban)] = true;
          }
          if (!command.response.empty()) {
            body["response"] = command.response;
          }
          return relay(ask_actors({.path = "/v1/peer/" + verb,
                                   .method = Method::kPost,
                                   .body = to_text(body),
                                   .timeout = kOrderTimeout,
                                   .trips = kTripsInOrder}));
        }};
  }
}

void add_actor_routes(HttpRoutes& routes, const std::function<Actor()>& actor) {
  const auto add = [&](const std::string& name, Method method, HttpResponse (*handle)(const Actor&, const Request&)) {
    routes["/v1/peer/" + name] = {method, [actor, handle](const Request& request) { return handle(actor(), request); }};
  };
  add("ban", Method::kPost,
      [](const Actor& at, const Request& request) { return carry_out(at, command_in(request, true)); });
  add("unban", Method::kPost,
      [](const Actor& at, const Request& request) { return carry_out(at, command_in(request, false)); });
  add("board", Method::kPost, exchange);
  add("orders", Method::kPost, [](const Actor& at, const Request& request) {
    return HttpResponse{http_status::kOk, at.actions->tell_orders(request.body), kUnparsedType};
  });
  add("bans", Method::kGet, [](const Actor& at, const Request&) { return list_bans(*at.actions); });
  add("samples", Method::kPost,
      [](const Actor& at, const Request& request) { return at.tracker->take_samples(request); });
  add("findings", Method::kPost,
      [](const Actor& at, const Request& request) { return list_findings(*at.tracker, request); });
}

}  // namespace tallycast::detector
