#include "detector/api/backup_api.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "detector/bans/json_input.hpp"
#include "detector/prefix_map/prefix_map.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/api/recovery.hpp"

namespace tallycast::detector {
namespace {

/// For each call to the register. It outlasts a witness's restart, and a few round trips of the longest.
constexpr Duration kRegisterLimit = std::chrono::seconds(10);

/// It grows with every change of the list of variables, but for those that the prefixes make.
std::uint64_t declared_keys(const Node& node, bool has_prefixes) {
  std::uint64_t keys = 0;
  for (const VariableSpec& variable : followed_variables(node)) {
    keys += has_prefixes && variable.name == kTrafficVariable ? 0 : variable.keys;
  }
  return keys;
}

}  // namespace

std::string part_to_text(Bytes file, std::size_t offset) {
  const Bytes part = file.subspan(offset, std::min(kPartBytes, file.size() - offset));
  return absl::Base64Escape(std::string(part.begin(), part.end()));
}

void append_part(Buffer& file, const std::string& text) {
  std::string part;
  if (!absl::Base64Unescape(text, &part) || part.empty()) {
    throw Error("a part of a backup is malformed");
  }
  file.insert(file.end(), part.begin(), part.end());
}

void BackupApi::add_to(HttpRoutes& routes) {
  const auto add = [&](const char* path, Json (BackupApi::*answer)(const Json&)) {
    routes[path] = {Method::kPost, [this, answer](const Request& request) {
                      try {
                        return HttpResponse::json((this->*answer)(parse_json_or_null<Json>(request.body)));
                      } catch (const Json::exception& error) {
                        return HttpResponse::error(http_status::kMalformed, error.what());
                      } catch (const Error& error) {
                        return HttpResponse::error(http_status::kConflict, error.what());
                      }
                    }};
  };
  add(backup_calls::kHoldings, &BackupApi::holdings);
  add(backup_calls::kCut, &BackupApi::cut);
  add(backup_calls::kCutPart, &BackupApi::cut_part);
  add(backup_calls::kJoin, &BackupApi::join);
  if (name_.role == Role::kWitness) {
    add(backup_calls::kStage, &BackupApi::stage);
    add(backup_calls::kAdopt, &BackupApi::adopt);
  }
}

Json BackupApi::holdings(const Json& /*call*/) {
  Json shards = Json::array();
  for (std::uint8_t shard = 0; shard < cluster_->shards; ++shard) {
    if (const std::optional<Holding> held = holding_of(node_(), shard)) {
      Json& one = shards.emplace_back(
          Json{{"shard", shard}, {"history", held->history}, {"age_ms", milliseconds_json(held->age)}});
      one["cells"][std::string(kCatalogName)] = shard == 0 ? declared_keys(node_(), prefixes_() != nullptr) : 0;
      if (const PrefixMap* const prefixes = prefixes_()) {
        const auto [version, age] = prefixes->last_read(shard);
        one["cells"][kPrefixesName] = version;
        one["cells_age_ms"] = milliseconds_json(age);
      }
    }
  }
  Json answer{{"shards", shards},
              {"restarting", must_restart()},
              {"may_follow_loss", may_follow_loss(node_())},
              {"generation", highest_generation(node_())}};
  if (name_.role == Role::kWitness) {
    const WitnessStanding standing = standing_of(node_());
    answer["unix_s"] = std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1);
    answer["folder"] = {{"history", standing.history.id},
                        {"backup", standing.history.describe().backup},
                        {"generation", standing.history.generation},
                        {"is_lost", standing.is_lost},
                        {"needs_replicas", standing.waits_for == WitnessStanding::Wait::kReplicas},
                        {"knows_of_loss", standing.waits_for > WitnessStanding::Wait::kReplicas}};
  }
  return answer;
}

/// A total with no prefix shows that the copy of the prefixes is old, unless the prefix was given up with a loss.
Cut BackupApi::cut_with_cache(std::uint8_t shard, bool takes_nameless) const {
  const PrefixMap::Table table = prefixes_()->table();
  Cut cut = cut_of(node_(), shard, [&](const VariableSpec& variable, Key key) {
    if (!takes_nameless && raw(key) >= table->base_keys() && variable.name == kTrafficVariable &&
        !table->record_of(key)) {
      throw Error("it has the total of a prefix that it has not heard of");
    }
  });
  for (const auto& [name, cell] : prefixes_()->cells(shard)) {
    cut.add_cell(name, cell.version, cell.value);
  }
  return cut;
}

Json BackupApi::cut(const Json& call) {
  const auto shard = call.at("shard").get<std::uint8_t>();
  if (shard >= cluster_->shards) {
    throw Error(fmt::format("it has no shard {}", shard));
  }
  const bool from_register = call.at("from_register");
  Cut cut = from_register || prefixes_() == nullptr ? cut_of(node_(), shard)
                                                    : cut_with_cache(shard, call.at("takes_nameless"));
  if (from_register && !add_register(cut, node_(), shard, kRegisterLimit)) {
    throw Error("two witnesses do not answer it");
  }
  if (const std::vector<VariableSpec> known = followed_variables(node_());
      !from_register && known != cluster_->variables && shard == 0) {
    cut.add_cell(kCatalogName, 1, catalog_of(known));
  }
  // A witness can pass into another history while it runs.
  if (holding_of(node_(), shard).value_or(Holding{}).history != call.at("history").get<ClusterId>()) {
    throw Error("it no longer has those totals");
  }
  const std::scoped_lock lock(mutex_);
  // The totals are most of it, and a buffer that grew after them would take three times their size.
  outgoing_ = {};
  outgoing_.bytes.reserve(cut.totals.size() + (2 * serialize(cut.cells).size()) + kPartBytes);
  Writer{outgoing_.bytes}(cut);
  outgoing_.id = load<sizeof outgoing_.id>(sha256(outgoing_.bytes).data());
  return {{"id", outgoing_.id}, {"bytes", outgoing_.bytes.size()}};
}

Json BackupApi::cut_part(const Json& call) {
  const std::scoped_lock lock(mutex_);
  const auto offset = call.at("offset").get<std::size_t>();
  if (call.at("id") != outgoing_.id || offset >= outgoing_.bytes.size()) {
    throw Error("another backup has begun there");
  }
  Json part{{"part", part_to_text(outgoing_.bytes, offset)}};
  if (outgoing_.bytes.size() - offset <= kPartBytes) {
    outgoing_ = {};
  }
  return part;
}

Json BackupApi::stage(const Json& call) {
  const std::scoped_lock lock(mutex_);
  const auto history = call.at("history").get<ClusterId>();
  if (call.at("offset") == 0) {
    incoming_ = {raw(history)};
  }
  if (must_restart_ || raw(history) != incoming_.id || call.at("offset") != incoming_.bytes.size()) {
    throw Error("another restore is under way there");
  }
  append_part(incoming_.bytes, call.at("part"));
  if (call.at("bytes") == incoming_.bytes.size()) {
    staged_ = {};
    stage_checkpoint(name_.in(*cluster_).data_dir, std::exchange(incoming_, {}).bytes);
    staged_ = history;
  }
  return Json::object();
}

Json BackupApi::join(const Json& call) {
  const std::scoped_lock lock(mutex_);
  std::size_t shard = name_.shard_in(*cluster_).value_or(0);
  for (const ClusterId own : histories_of(node_())) {
    const auto wanted = call.at("histories").at(shard++).get<ClusterId>();
    if (name_.role == Role::kWitness && (adopts_ || staged_ != wanted || staged_ == ClusterId{})) {
      throw Error("it has restarted since it got the backup, or another restore has begun there");
    }
    // A witness with an empty folder may have taken the history from the first that was restored, without its totals.
    must_restart_ = must_restart_ || name_.role == Role::kWitness || (own != wanted && own != ClusterId{});
  }
  return Json::object();
}

Json BackupApi::adopt(const Json& /*call*/) {
  const std::scoped_lock lock(mutex_);
  if (must_restart_ && !adopts_) {
    throw Error("a restore is under way there");
  }
  if (standing_of(node_()).is_copy) {
    adopts_ = true;
    must_restart_ = true;
  }
  return {{"adopted", adopts_.load()}};
}

std::function<void()> BackupApi::folder_work() const {
  return [cluster = cluster_, name = name_, adopts = adopts_.load()] {
    if (adopts) {
      adopt_folder(*cluster, name.id);
    } else if (name.role == Role::kWitness) {
      install_checkpoint(Folder(name.in(*cluster).data_dir));
    }
  };
}

}  // namespace tallycast::detector
