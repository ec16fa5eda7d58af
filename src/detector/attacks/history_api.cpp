#include "detector/attacks/history_api.hpp"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <ranges>

#include "detector/attacks/attack_merge.hpp"
#include "detector/attacks/pcap_file.hpp"
#include "detector/http/unparsed_answer.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

using Replicas = std::set<std::uint16_t>;

constexpr const char* kEntriesPath = "/v1/peer/attacks";
constexpr std::size_t kMostFiles = 32;

/// Serves one call. A replica that has failed to answer is not asked again.
class HistoryReader {
 public:
  HistoryReader(const HttpPeers& peers, std::shared_ptr<const Configuration> configuration)
      : peers_(&peers), configuration_(std::move(configuration)) {
    const std::vector<std::uint16_t> actors = configuration_->rules.actions.actors_in(peers.roster->get()->cluster);
    actors_.insert(actors.begin(), actors.end());
  }

  HttpResponse attacks(const Request& request) {
    request.allow_only({"count", "since", "until", "prefix", "group"});
    const AttackSearch search(request, configuration_->rules.policy.groups);
    Json list = Json::array();
    for (MergedAttack& attack : find(request.query, search.count())) {
      if (list.size() < search.count() && !attack.is_explained && search.finds(place_of(attack))) {
        list.push_back(std::move(attack.record));
      }
    }
    return HttpResponse::json({{"attacks", std::move(list)}, {"fresh", is_fresh_}});
  }

  HttpResponse sample(const Request& request) {
    request.allow_only({"prefix", "name"});
    if (request.query.size() != 1) {
      throw HttpError(http_status::kMalformed,
                      "give one prefix or victim's address, or the name of an attack's sample");
    }
    const auto& [parameter, value] = request.query.front();
    std::string file = packets_of(parameter == "name" ? reports_with(value) : reports_of_latest(parse_prefix(value)));
    if (file.empty()) {
      throw HttpError(http_status::kNotFound, fmt::format("no actor has packets for {}", quote(value)));
    }
    return {http_status::kOk, std::move(file), kPcapType};
  }

 private:
  static AttackPlace place_of(const MergedAttack& attack) {
    AttackPlace place = AttackPlace::of(attack.record);
    if (place.sum) {
      place.members = AttackPlace::of(attack.reports.front()).members;
    }
    return place;
  }

  /// Those that this node's cluster file has, and that have not failed.
  [[nodiscard]] std::vector<NodeName> names_of(const Replicas& ids) const {
    std::vector<NodeName> names = detector::names_of(peers_->roster->get()->cluster, Role::kReplica);
    std::erase_if(names, [&](NodeName name) { return !ids.contains(name.id) || failed_.contains(name.id); });
    return names;
  }

  std::map<std::uint16_t, Json> ask(const std::vector<NodeName>& replicas, const Call& call) {
    std::map<std::uint16_t, Json> bodies;
    std::vector<HttpAnswer> answers = peers_->ask_all(replicas, call);
    for (std::size_t i = 0; i < replicas.size(); ++i) {
      if (answers[i].ok()) {
        bodies[replicas[i].id] = std::move(answers[i].body);
      } else {
        failed_.insert(replicas[i].id);
      }
    }
    return bodies;
  }

  /// Former actors are asked only if the others may lack something. Silent ones may cost a timeout, so they are asked
  /// only if no answer is fresh. An actor that is in touch copies their entries as soon as it can reach them.
  std::vector<MergedAttack> find(const HttpQuery& query, std::size_t count) {
    const Call call{.path = kEntriesPath, .query = query, .timeout = time_to_list(count)};
    // On the small side of a cut between regions, silence does not tell who is beyond it.
    const std::vector<NodeName> heard = peers_->heard(names_of(actors_));
    std::map<std::uint16_t, Json> bodies =
        ask(peers_->longest_round_trip() > Duration{} ? peers_->in_reach(heard) : heard, call);
    const auto lacks_nothing = [&](const Json& body) {
      return body.at("fresh") == true &&
             std::ranges::all_of(body.at("unheard"), [&](std::uint16_t id) { return bodies.contains(id); });
    };
    if (std::ranges::none_of(std::views::values(bodies), lacks_nothing)) {
      Replicas others = actors_;
      for (const Json& body : std::views::values(bodies)) {
        others.merge(body.at("unheard").get<Replicas>());
      }
      std::erase_if(others, [&](std::uint16_t id) { return bodies.contains(id); });
      if (std::ranges::any_of(std::views::values(bodies), [](const Json& body) { return body.at("fresh") == true; })) {
        for (const std::uint16_t id : peers_->silent_publishers()) {
          others.erase(id);
        }
      }
      bodies.merge(ask(bodies.empty() ? names_of(others) : peers_->in_reach(names_of(others)), call));
    }
    if (bodies.empty()) {
      throw HttpError(http_status::kUnavailable, "no actor can answer, and only they keep the history");
    }
    is_fresh_ = std::ranges::any_of(std::views::values(bodies), lacks_nothing);
    std::vector<Json> entries;
    for (auto& [id, body] : bodies) {
      sources_.insert(id);
      std::ranges::move(body.at("attacks"), std::back_inserter(entries));
    }
    return merge_attacks(std::move(entries));
  }

  /// On the attack of which some report has this sample.
  std::vector<Json> reports_with(const std::string& name) {
    const std::vector<MergedAttack> named = find({{"sample", name}}, 1);
    if (named.empty()) {
      return {};
    }
    const Json& entry = named.front().reports.front();
    const auto [from, to] = Stretch::of(entry);
    const std::chrono::seconds around(1);
    for (MergedAttack& attack :
         find({{"subject", subject_of_entry(entry)}, {"since", to_utc(from - around)}, {"until", to_utc(to + around)}},
              kDefaultAttackCount)) {
      if (std::ranges::any_of(attack.reports, [&](const Json& report) { return report.at("sample") == name; })) {
        return std::move(attack.reports);
      }
    }
    return named.front().reports;
  }

  /// On this very victim or prefix, or else on the tracked prefix around it.
  std::vector<Json> reports_of_latest(const Prefix& prefix) {
    const auto latest_of = [this](const Prefix& wanted) {
      std::vector<MergedAttack> found = find({{"of", wanted.to_string()}, {"count", "1"}}, 1);
      // A victim comes with its alert, which may have begun later.
      std::erase_if(found, [&](const MergedAttack& it) { return AttackPlace::of(it.record).addresses != wanted; });
      return found;
    };
    std::vector<MergedAttack> latest = latest_of(prefix);
    const PrefixTable& table = *configuration_->table;
    if (const std::optional<Key> key = table.longest_match(prefix.address()); latest.empty() && key) {
      latest = latest_of(*table.prefix_of(*key));
    }
    return latest.empty() ? std::vector<Json>() : std::move(latest.front().reports);
  }

  std::string packets_of(std::vector<Json> reports) {
    Call call{.path = kPacketsPath};
    for (const Json& report : reports) {
      if (report.at("sample").is_string() && call.query.size() < kMostFiles) {
        call.query.emplace_back("name", report.at("sample"));
      }
    }
    std::map<Json, std::string> files;
    const auto fetch_from = [&](const std::vector<NodeName>& replicas) {
      for (const auto& [id, body] : ask(replicas, call)) {
        for (const auto& [name, text] : body.items()) {
          absl::Base64Unescape(text.template get<std::string>(), &files[name]);
        }
      }
    };
    fetch_from(names_of(sources_));
    // The packets of an entry that was copied may have yet to follow it.
    if (files.empty() && !call.query.empty()) {
      fetch_from(detector::names_of(peers_->roster->get()->cluster, Role::kReplica));
    }
    std::erase_if(reports, [&](const Json& report) { return !files.contains(report.at("sample")); });
    std::vector<PcapPart> parts;
    for (const auto& [report, stretch, share] : parts_of(reports)) {
      parts.push_back({files.at(report->at("sample")), stretch, share});
    }
    return parts.empty() ? "" : join_pcaps(parts);
  }

  const HttpPeers* peers_;
  std::shared_ptr<const Configuration> configuration_;
  Replicas actors_;
  /// Those that have given entries, and those that have not answered.
  Replicas sources_;
  Replicas failed_;
  bool is_fresh_ = false;
};

HttpResponse list_entries(const HistoryHost& at, const Request& request) {
  const Json head{{"fresh", at.is_in_touch && at.history->history().is_loaded()}, {"unheard", at.history->unheard()}};
  const std::vector<std::string> texts = at.history->history().newest({request, at.configuration->rules.policy.groups});
  return {http_status::kOk, with_field(head, "attacks", fmt::format("[{}]", fmt::join(texts, ",")))};
}

HttpResponse give_packets(const HistoryHost& at, const Request& request) {
  Json files = Json::object();
  for (const std::string_view name : request.values("name") | std::views::take(kMostFiles)) {
    if (const std::string file = at.history->history().packets_named(std::string(name)); !file.empty()) {
      files[std::string(name)] = absl::Base64Escape(file);
    }
  }
  return HttpResponse::json(files);
}

}  // namespace

void add_history_routes(HttpRoutes& routes, const HttpPeers& peers,
                        const std::function<std::shared_ptr<const Configuration>()>& configuration) {
  routes["/v1/attacks"].handle = [=](const Request& request) {
    return HistoryReader(peers, configuration()).attacks(request);
  };
  routes["/v1/sample"].handle = [=](const Request& request) {
    return HistoryReader(peers, configuration()).sample(request);
  };
}

void add_keeper_routes(HttpRoutes& routes, const std::function<HistoryHost()>& keeper) {
  routes[kEntriesPath].handle = [keeper](const Request& request) { return list_entries(keeper(), request); };
  routes[kPacketsPath].handle = [keeper](const Request& request) { return give_packets(keeper(), request); };
  routes[kHistoryPath].handle = [keeper](const Request& request) { return keeper().history->answer(request); };
}

}  // namespace tallycast::detector
