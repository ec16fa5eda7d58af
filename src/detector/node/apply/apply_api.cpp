#include "detector/node/apply/apply_api.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <sstream>

#include "detector/node/apply/table_difference.hpp"
#include "detector/node/configuration.hpp"
#include "detector/node/prefix_api.hpp"
#include "runtime/api/control_register.hpp"

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;
using ingest::PrefixChange;
using enum PrefixChange::Kind;

/// For each call to the witnesses.
constexpr Duration kCallLimit = 3s;
/// The largest revision needs this long across an ocean.
constexpr Duration kWriteLimit = 15s;
constexpr std::size_t kMostExamples = 10;
constexpr const char* kOvertaken = "another change has been applied meanwhile";

struct Plan {
  Revision revision;
  std::vector<PrefixChange> changes;
  std::vector<PrefixChange> put_off;
  std::uint32_t room = 0;
  /// The version of the prefixes that it was made from, and the one that the command saw.
  PrefixMap::Version planned_by;
  PrefixMap::Version base;
};

HttpError no_witnesses() { return {http_status::kUnavailable, "two witnesses must answer; see `tallycast status`"}; }

std::vector<ingest::Prefix> bans_in_force(const ApplyApi& api) {
  const Answer answer = Client(api.roster->get()->cluster)
                            .ask({Role::kReplica, api.replica->status().id}, {.path = "/v1/bans", .timeout = 20s});
  if (!answer.ok()) {
    throw HttpError(http_status::kUnavailable,
                    fmt::format("the bans, whose prefixes must stay, are not known: {}", answer.error()));
  }
  std::vector<ingest::Prefix> bans;
  for (const Json& ban : answer.body.at("bans")) {
    bans.push_back(ingest::Prefix::parse(ban.at("prefix").get<std::string>()));
  }
  return bans;
}

/// Throws Error for a change that must not be made.
Plan make_plan(const ApplyApi& api, const Request& request) {
  const std::optional<ApplyCall> call = parse<ApplyCall>(bytes_of(request.body));
  if (!call) {
    throw HttpError(http_status::kMalformed, "the call is malformed; use the nodes' release of the command");
  }
  Plan plan{Revision::decode(text_of(call->revision))};
  const Settings wanted = api.settings->with_text(Section::parse(api.settings->file, plan.revision.cluster()));
  const RulesFile rules = RulesFile::parse(wanted, plan.revision.rules());
  // That reads the latest revision too. Rules may be urgent, so by themselves they wait for no other shard.
  const std::uint8_t shards = call->prefixes.empty() ? 1 : api.settings->cluster.shards;
  for (std::uint8_t shard = 0; shard < shards; ++shard) {
    if (!api.prefixes->follow(shard, kCallLimit)) {
      throw no_witnesses();
    }
  }
  plan.base = version_in(text_of(call->prefix_base));
  plan.planned_by = api.prefixes->version();
  const PrefixMap::Table now = api.prefixes->table();
  if (!call->prefixes.empty()) {
    std::istringstream packed(text_of(call->prefixes));
    plan.changes = changes_to(ingest::PrefixList::unpack(packed, call->prefixes.size()), *now);
  }
  if (!plan.changes.empty() && !rules.actions.watch_only()) {
    plan.put_off = put_off_for(bans_in_force(api), *now, plan.changes);
  }
  const Configuration next = Configuration::of(api.prefixes->table_after(plan.changes), rules, Fit::kWhole);
  next.require_fit(*now, *next.table);
  plan.room = next.table->room();
  return plan;
}

Json summary_of(std::span<const PrefixChange> changes) {
  Json summary{{"count", changes.size()}, {"first", Json::array()}};
  for (const PrefixChange& change : changes.first(std::min(changes.size(), kMostExamples))) {
    summary["first"].push_back(change.prefix.to_string());
  }
  return summary;
}

Response describe(const ApplyApi& api, const Plan& plan) {
  const RevisionFollower::Shared latest = api.follower->latest();
  const std::uint64_t generation = api.replica->status().history.value_or(HistoryStatus{}).generation;
  const RevisionId next{std::max(generation, latest->id().generation), latest->id().number + 1};
  const std::span changes(plan.changes);
  const auto added = static_cast<std::size_t>(std::ranges::count(changes, kAdd, &PrefixChange::kind));
  return Response::json({{"present", absl::Base64Escape(latest->bytes())},
                         {"next", next.to_string()},
                         {"added", summary_of(changes.first(added))},
                         {"retired", summary_of(changes.subspan(added))},
                         {"put_off", summary_of(plan.put_off)},
                         {"prefix_base", text_of_version(plan.planned_by)},
                         {"room", plan.room}});
}

// The rules go first. While one names a prefix that is not tracked yet, it bans no host that it would not afterwards.
Response commit(const ApplyApi& api, const Plan& plan) {
  if (!plan.changes.empty() && plan.planned_by != plan.base) {
    throw Error("the prefixes have been changed meanwhile");
  }
  const Revision& revision = plan.revision;
  const auto follow_on = [&revision](const Cell& cell) {
    const RevisionId held = Revision::decode(cell.value).id();
    return held < revision.id() && held.number + 1 == revision.id().number ? std::optional(revision.bytes())
                                                                           : std::nullopt;
  };
  const std::optional<Cell> cell =
      register_of(*api.replica, 0)
          .update(kAppliedName, {.value = api.follower->latest()->bytes()}, follow_on, kWriteLimit);
  if (!cell) {
    return Response::error(http_status::kTimedOut, no_witnesses().what());
  }
  if (cell->value != revision.bytes()) {
    // Only a rival with the same number shows that this one never took effect.
    const bool has_lost = Revision::decode(cell->value).id().number == revision.id().number;
    return Response::error(has_lost ? http_status::kConflict : http_status::kTimedOut, kOvertaken);
  }
  api.follower->take(revision);
  const auto require_latest = [&](const auto&, const auto&) {
    if (api.follower->latest()->id() > revision.id()) {
      throw Error(kOvertaken);
    }
  };
  const PrefixMap::Outcome outcome = api.prefixes->change(plan.changes, plan.base, require_latest, kCallLimit);
  if (outcome.kind != PrefixMap::Outcome::Kind::kDone) {
    return Response::error(http_status::kTimedOut, outcome.cause);
  }
  api.prefixes->await_stored();
  return Response::json({{"prefix_changes", api.prefixes->table()->changes()}});
}

}  // namespace

Route refusing_errors(std::function<Response(const Request&)> handle) {
  return {Method::kPost, [handle = std::move(handle)](const Request& request) {
            try {
              return handle(request);
            } catch (const Error& error) {
              return Response::error(http_status::kConflict, error.what());
            }
          }};
}

void ApplyApi::add_to(Routes& routes) const {
  routes[apply_calls::kPlan] =
      refusing_errors([api = *this](const Request& request) { return describe(api, make_plan(api, request)); });
  routes[apply_calls::kCommit] =
      refusing_errors([api = *this](const Request& request) { return commit(api, make_plan(api, request)); });
}

}  // namespace tallycast::service
