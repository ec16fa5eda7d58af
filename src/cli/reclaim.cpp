#include "cli/reclaim.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "detector/ingest/key_claims.hpp"
#include "detector/service/http_client.hpp"
#include "detector/service/rules_file.hpp"

namespace tallycast::cli {
namespace {

using ingest::Prefix;
using ingest::PrefixChange;
using ingest::PrefixTable;
using service::Json;

/// Long enough for the last counts of a prefix that was retired just now to be saved.
constexpr auto kSettling = std::chrono::milliseconds(500);
constexpr std::size_t kKeysInCall = 4096;

std::size_t keys_needed(const PrefixTable& table, std::span<const PrefixChange> additions) {
  std::set<Prefix> unknown;
  for (const PrefixChange& change : additions) {
    if (change.kind == PrefixChange::Kind::kAdd && !table.find(change.prefix)) {
      unknown.insert(change.prefix);
    }
  }
  return unknown.size();
}

Json ask_any(const service::Client& client, const service::Call& call) {
  std::string cause;
  for (const service::NodeName replica : service::names_of(client.cluster(), Role::kReplica)) {
    service::Answer answer = client.ask(replica, call);
    if (answer.ok()) {
      return std::move(answer.body);
    }
    cause = answer.error();
  }
  throw Error(fmt::format("cannot take back the keys of retired prefixes now: {}", cause));
}

std::vector<Counts> counters_of(const service::Client& client, std::string_view variable, std::span<const Key> keys) {
  std::vector<Counts> counters;
  while (counters.size() < keys.size()) {
    const auto some = keys.subspan(counters.size(), std::min(keys.size() - counters.size(), kKeysInCall));
    const Json body{{"variable", variable}, {"keys", std::vector(some.begin(), some.end())}};
    const Json answer = ask_any(
        client, {.path = "/v1/peer/counters", .method = service::Method::kPost, .body = service::to_text(body)});
    for (const Json& pair : answer.at("counters")) {
      counters.push_back({pair.at(0), pair.at(1)});
    }
  }
  return counters;
}

/// Retired keys that are being added again, have an alert, or are all that a rule has left.
std::set<Key> keys_to_keep(const service::Client& client, const service::Settings& settings, const PrefixTable& table,
                           std::span<const PrefixChange> additions) {
  std::set<Key> kept;
  const auto keep = [&](const Prefix& prefix) { kept.insert(table.find(prefix).value_or(ingest::kNoKey)); };
  std::ranges::for_each(additions, keep, &PrefixChange::prefix);
  const Json alerts = ask_any(client, {.path = "/v1/alerts", .timeout = std::chrono::seconds(5)});
  for (const Json& alert : alerts.at("alerts")) {
    if (alert.at("active") == true && alert.at("prefix").is_string()) {
      keep(Prefix::parse(alert["prefix"].get<std::string>()));
    }
  }
  const act::Policy policy = service::RulesFile::load(settings).policy;
  std::vector<Prefix> named = policy.allow;
  for (const act::Group& group : policy.groups) {
    std::ranges::copy(group.prefixes, std::back_inserter(named));
  }
  for (const Prefix& prefix : named) {
    const std::vector<Key> members = table.keys_within(prefix);
    if (!members.empty() && std::ranges::all_of(members, [&](Key key) { return table.retired(key); })) {
      kept.insert(members.front());
    }
  }
  return kept;
}

}  // namespace

bool lacks_room(const PrefixTable& table, std::span<const PrefixChange> additions) {
  return keys_needed(table, additions) > table.keys() - table.used_keys();
}

std::vector<PrefixChange> plan_reclaiming(const service::Settings& settings, const PrefixTable& table,
                                          std::span<const PrefixChange> additions) {
  const service::Client client(settings.cluster, settings.token);
  std::vector<Key> keys = table.retired_in_order();
  std::erase_if(keys,
                [kept = keys_to_keep(client, settings, table, additions)](Key key) { return kept.contains(key); });
  const std::vector<Key> entries = table.next_claim_entries();
  keys.resize(std::min(keys.size(), entries.size()));
  if (const std::size_t room = table.keys() - table.used_keys() + keys.size(); keys_needed(table, additions) > room) {
    throw Error(fmt::format("there is room for {} more prefixes, not {}: retire some, or add no more than {} at a time",
                            room, keys_needed(table, additions), table.keys() - table.base_keys()));
  }
  std::this_thread::sleep_for(kSettling);
  const std::vector<Counts> origins = counters_of(client, service::kTrafficVariable, keys);
  const std::vector<Counts> claims = counters_of(client, ingest::key_claims_variable(table).name, entries);
  std::vector<PrefixChange> changes;
  changes.reserve(keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    changes.push_back({PrefixChange::Kind::kReclaim, *table.prefix_of(keys[i]), origins[i], claims[i]});
  }
  return changes;
}

}  // namespace tallycast::cli
