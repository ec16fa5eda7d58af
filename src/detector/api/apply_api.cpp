#include "detector/api/apply_api.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <sstream>

#include "detector/api/prefix_api.hpp"
#include "detector/config/configuration.hpp"
#include "detector/revisions/table_difference.hpp"
#include "runtime/api/control_register.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using enum PrefixChange::Kind;

/// For each call to the witnesses.
constexpr Duration kCallLimit = 3s;
/// The largest revision needs this long across an ocean.
constexpr Duration kWriteLimit = 15s;
/// A change of rules alone does without a shard that is down.
constexpr Duration kFenceLimit = 2s;
constexpr int kMostRivals = 10;
constexpr std::size_t kMostExamples = 10;
constexpr const char* kOvertaken = "another change has been applied meanwhile";

struct ApplyPlan {
  Revision revision;
  std::vector<PrefixChange> changes;
  std::vector<PrefixChange> put_off;
  std::uint32_t room = 0;
  /// The version of the prefixes that it was made from, and the one that the command saw.
  PrefixMap::Version planned_by;
  PrefixMap::Version base;
  PrefixMap::Table table;
  std::optional<RulesFile> rules;
  bool has_list = false;
};

HttpError no_witnesses() { return {http_status::kUnavailable, "two witnesses must answer; see `tallycast status`"}; }

/// A new ban by hand counts as suspended until every actor has upheld it.
std::vector<Prefix> listed_bans(const ApplyApi& api) {
  const HttpAnswer answer = Client(api.roster->get()->cluster)
                                .ask({Role::kReplica, api.replica->status().id}, {.path = "/v1/bans", .timeout = 20s});
  if (!answer.ok()) {
    throw HttpError(http_status::kUnavailable,
                    fmt::format("the bans, whose prefixes must stay, are not known: {}", answer.error()));
  }
  std::vector<Prefix> bans;
  for (const char* list : {"bans", "suspended"}) {
    for (const Json& ban : answer.body.at(list)) {
      bans.push_back(Prefix::parse(ban.at("prefix").get<std::string>()));
    }
  }
  return bans;
}

/// Throws Error for a change that must not be made.
ApplyPlan make_plan(const ApplyApi& api, const Request& request) {
  const std::optional<ApplyCall> call = parse<ApplyCall>(bytes_of(request.body));
  if (!call) {
    throw HttpError(http_status::kMalformed, "the call is malformed; use the nodes' release of the command");
  }
  ApplyPlan plan{Revision::decode(text_of(call->revision))};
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
    plan.changes = changes_to(PrefixList::unpack(packed, call->prefixes.size()), *now);
  }
  if (!plan.changes.empty() && !rules.actions.watch_only()) {
    plan.put_off = put_off_for(listed_bans(api), *now, plan.changes);
  }
  const Configuration next = Configuration::of(api.prefixes->table_after(plan.changes), rules, Fit::kWhole);
  next.require_fit(*now, *next.table);
  plan.room = next.table->room();
  plan.table = now;
  plan.rules = rules;
  plan.has_list = !call->prefixes.empty();
  return plan;
}

Json summary_of(std::span<const PrefixChange> changes) {
  Json summary{{"count", changes.size()}, {"first", Json::array()}};
  for (const PrefixChange& change : changes.first(std::min(changes.size(), kMostExamples))) {
    summary["first"].push_back(change.prefix.to_string());
  }
  return summary;
}

HttpResponse describe(const ApplyApi& api, const ApplyPlan& plan) {
  const RevisionFollower::Shared latest = api.follower->latest();
  const std::uint64_t generation = api.replica->status().history.value_or(HistoryStatus{}).generation;
  const std::span changes(plan.changes);
  const auto added = static_cast<std::size_t>(std::ranges::count(changes, kAdd, &PrefixChange::kind));
  return HttpResponse::json({{"present", absl::Base64Escape(latest->bytes())},
                             {"generation", generation},
                             {"added", summary_of(changes.first(added))},
                             {"retired", summary_of(changes.subspan(added))},
                             {"put_off", summary_of(plan.put_off)},
                             {"prefix_base", text_of_version(plan.planned_by)},
                             {"room", plan.room}});
}

/// A change of prefixes that was checked against the earlier rules is then either in the table or refused. Returns the
/// version that the plan's own changes can name, or nothing if another change has come first.
std::optional<PrefixMap::Version> fence_prefixes(PrefixMap& prefixes, const ApplyPlan& plan) {
  PrefixMap::Version base = plan.planned_by;
  for (std::uint8_t shard = 0; shard < static_cast<std::uint8_t>(base.size()); ++shard) {
    if (plan.has_list && prefixes.fence(shard, base, kCallLimit) != Swap::Outcome::kDone) {
      return std::nullopt;
    }
    for (int tries = 0; !plan.has_list && tries < kMostRivals; ++tries) {
      base = prefixes.version();
      if (prefixes.fence(shard, base, kFenceLimit) != Swap::Outcome::kConflict ||
          !prefixes.follow(shard, kFenceLimit)) {
        break;
      }
    }
  }
  return base;
}

void make_changes(const ApplyApi& api, const ApplyPlan& plan, std::span<const PrefixChange> changes,
                  const PrefixMap::Version& base) {
  const auto require_latest = [&](const auto&, const auto&) {
    if (api.follower->latest()->id() > plan.revision.id()) {
      throw Error(kOvertaken);
    }
  };
  if (const PrefixMap::Outcome outcome = api.prefixes->change(changes, base, require_latest, kCallLimit);
      outcome.kind != PrefixMap::Outcome::Kind::kDone) {
    throw Error(outcome.cause);
  }
}

/// The replicas and aggregators that answer.
std::vector<NodeName> running_followers(const Cluster& cluster) {
  const std::vector<NodeName> all = followers_of(cluster);
  std::vector<NodeName> running;
  for (std::size_t i = 0; const HttpAnswer& answer : Client(cluster).ask_all(all, {.path = "/v1/status"})) {
    running.insert(running.end(), answer.ok() ? 1 : 0, all[i++]);
  }
  return running;
}

/// An actor makes bans by the old prefixes until it has the new. Takes back the changes that those bans rest on, and
/// returns them.
std::vector<PrefixChange> take_back_for_late_bans(const ApplyApi& api, const ApplyPlan& plan,
                                                  const PrefixMap::Version& base) {
  std::vector<PrefixChange> rest = plan.changes;
  std::vector<PrefixChange> late = put_off_for(listed_bans(api), *plan.table, rest);
  std::vector<PrefixChange> inverse = late;
  for (PrefixChange& change : inverse) {
    change.kind = change.kind == kAdd ? kRetire : kAdd;
  }
  make_changes(api, plan, inverse, base);
  return late;
}

/// Returns the changes that it has taken back.
std::vector<PrefixChange> change_prefixes(const ApplyApi& api, const ApplyPlan& plan, const PrefixMap::Version& base) {
  const Cluster cluster = api.roster->get()->cluster;
  const Client client(cluster);
  // A retired prefix's traffic goes to the one around it, whose earlier limit may be too low for that.
  give_revision(client, running_followers(cluster), plan.revision, kCallLimit);
  make_changes(api, plan, plan.changes, base);
  const PrefixMap::Version changed = api.prefixes->version();
  const std::size_t changes = api.prefixes->table()->changes();
  const std::vector<NodeName> nodes = running_followers(cluster);
  if (await_followers(api.settings->with(cluster), nodes, changes).empty()) {
    std::ignore = client.ask_all(nodes, {apply_calls::kSettle, {{"changes", std::to_string(changes)}}, Method::kPost});
  }
  return plan.rules.value().actions.watch_only() ? std::vector<PrefixChange>()
                                                 : take_back_for_late_bans(api, plan, changed);
}

/// Once the witnesses have the revision, no failure means that nothing was changed.
HttpResponse finish(const ApplyApi& api, const ApplyPlan& plan) try {
  const std::optional<PrefixMap::Version> base = fence_prefixes(*api.prefixes, plan);
  api.follower->take(plan.revision);
  if (!base) {
    throw Error("the prefixes have been changed meanwhile, or two witnesses do not answer");
  }
  std::vector<PrefixChange> taken_back;
  if (const PrefixMap::Table table = api.prefixes->table(); !plan.has_list && table != plan.table) {
    std::ignore = Configuration::of(table, plan.rules.value(), Fit::kWhole);
  } else if (!plan.changes.empty()) {
    taken_back = change_prefixes(api, plan, *base);
    api.prefixes->await_stored();
  }
  return HttpResponse::json({{"prefix_changes", api.prefixes->table()->changes()},
                             {"taken_back", summary_of(taken_back)},
                             {"revision", absl::Base64Escape(plan.revision.bytes())}});
} catch (const std::runtime_error& error) {
  HttpResponse failure = HttpResponse::json(
      {{"error", error.what()}, {"has_revision", true}, {"revision", absl::Base64Escape(plan.revision.bytes())}});
  failure.status = http_status::kTimedOut;
  return failure;
}

Revision with_coming_prefixes(const ApplyApi& api, const ApplyPlan& plan) {
  const auto with = [&](std::string earlier) {
    return plan.revision.with_coming({plan.table->changes() + plan.changes.size(),
                                      std::chrono::system_clock::now().time_since_epoch() / 1s, std::move(earlier)});
  };
  try {
    return with(Revision({}, "", api.rules()).bytes());
  } catch (const Error&) {
    // Both sets of rules do not fit into a cell.
    return with("");
  }
}

// The rules go first. While one names a prefix that is not tracked yet, it bans no host that it would not afterwards.
HttpResponse commit(const ApplyApi& api, ApplyPlan plan) {
  if (!plan.changes.empty() && plan.planned_by != plan.base) {
    throw Error("the prefixes have been changed meanwhile");
  }
  if (!plan.changes.empty()) {
    plan.revision = with_coming_prefixes(api, plan);
  }
  const Revision& revision = plan.revision;
  const auto follow_on = [&revision](const Cell& cell) {
    const Revision held = Revision::decode(cell.value);
    return revision.follows(held) && !held.covers(revision) ? std::optional(held.merged(revision).bytes())
                                                            : std::nullopt;
  };
  const std::optional<Cell> cell =
      register_of(*api.replica, 0)
          .update(kAppliedName, {.value = api.follower->latest()->bytes()}, follow_on, kWriteLimit);
  if (!cell) {
    return HttpResponse::error(http_status::kTimedOut, no_witnesses().what());
  }
  Revision held = Revision::decode(cell->value);
  if (held.mark() != revision.mark()) {
    const bool has_taken_effect = held.follows(revision) || held.parts().lost.contains(revision.mark());
    return HttpResponse::error(has_taken_effect ? http_status::kTimedOut : http_status::kConflict, kOvertaken);
  }
  plan.revision = std::move(held);
  return finish(api, plan);
}

}  // namespace

void ApplyApi::add_to(HttpRoutes& routes) const {
  routes[apply_calls::kPlan] =
      refusing_errors([api = *this](const Request& request) { return describe(api, make_plan(api, request)); });
  routes[apply_calls::kCommit] = refusing_errors([api = *this](const Request& request) {
    ApplyPlan plan = make_plan(api, request);
    // A large table takes seconds to judge. A change that is being judged too had better begin again than win later.
    if (PrefixMap::Version base = plan.planned_by; !plan.has_list) {
      api.prefixes->fence(0, base, kFenceLimit);
    }
    const bool has_moved = api.prefixes->follow(0, kCallLimit) && api.prefixes->table() != plan.table;
    return has_moved ? commit(api, make_plan(api, request)) : commit(api, std::move(plan));
  });
}

}  // namespace tallycast::detector
