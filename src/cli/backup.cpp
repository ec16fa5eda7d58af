#include "cli/backup.hpp"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "cli/output.hpp"
#include "cli/running.hpp"
#include "cli/stopped.hpp"
#include "detector/api/backup_api.hpp"
#include "detector/http/http_client.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::Json;
using detector::NodeName;
namespace calls = detector::backup_calls;

/// For a witness to prove that it has all that was saved before the command began.
constexpr Duration kProofPatience = 10s;
constexpr Duration kPause = 100ms;
constexpr std::size_t kMostAttempts = 5;

struct Source {
  NodeName node;
  ClusterId history{};
  /// As in Cut.
  std::int64_t saved_ms = 0;
  /// As any of the nodes says.
  bool may_follow_loss = false;
  /// A replica has only copies of some cells. This says how far each has got, by the start of its cells' names.
  std::map<std::string, std::uint64_t> copies;
  /// They have all changes from before this.
  std::int64_t copied_ms = 0;
};
/// Those of one shard, the most recent first. They are all witnesses, or all replicas.
using Sources = std::vector<Source>;

std::int64_t unix_ms() { return absl::ToUnixMillis(absl::Now()); }

detector::Call call_of(const char* path, const Json& body, Duration timeout) {
  return {.path = path, .method = detector::Method::kPost, .body = detector::to_text(body), .timeout = timeout};
}

Sources find_sources(const detector::Client& client, Role role, std::uint8_t shard) {
  std::vector<NodeName> nodes = detector::names_of(client.cluster());
  std::erase_if(nodes, [&](NodeName node) {
    return node.role != role || node.shard_in(client.cluster()).value_or(shard) != shard;
  });
  const std::int64_t asked_ms = unix_ms();
  const std::vector<detector::HttpAnswer> answers =
      client.ask_all(nodes, call_of(calls::kHoldings, Json::object(), 2s));
  const bool may_follow_loss =
      std::ranges::any_of(answers, [](const auto& answer) { return answer.body.value("may_follow_loss", false); });
  const auto date_of = [asked_ms](const Json& age) {
    return age.is_null() ? 0 : asked_ms - age.get<std::int64_t>() - 1;
  };
  Sources sources;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const Json& held : answers[index].body.value("shards", Json::array())) {
      if (const Json& age = held.at("age_ms"); held.at("shard") == shard) {
        sources.push_back({nodes[index], held.at("history"), date_of(age), may_follow_loss,
                           held.value("cells", Json::object()), date_of(held.value("cells_age_ms", age))});
      }
    }
  }
  std::vector<NodeName> silent;
  for (std::size_t index = 0; role == Role::kReplica && sources.empty() && index < nodes.size(); ++index) {
    silent.insert(silent.end(), answers[index].ok() ? 0 : 1, nodes[index]);
  }
  if (const std::optional<NodeName> node = first_listener(client.cluster(), silent)) {
    throw Error(fmt::format("{} may hold the only copy of totals, and does not give them ({}). Mend it or stop it",
                            node->in_full(client.cluster()),
                            answers[std::ranges::find(nodes, *node) - nodes.begin()].error()));
  }
  std::ranges::stable_sort(sources, std::greater(), &Source::saved_ms);
  return sources;
}

void require_one_history(const Sources& sources, const Cluster& cluster) {
  if (const auto one = std::ranges::adjacent_find(sources, std::not_equal_to(), &Source::history);
      one != sources.end()) {
    throw Error(
        fmt::format("{} and {} hold different histories. Stop whichever missed a restore or an accepted loss, and run "
                    "this again",
                    one[0].node.in_full(cluster), one[1].node.in_full(cluster)));
  }
}

Cut fetch(const detector::Client& client, const Source& source, std::uint8_t shard, bool from_register,
          bool takes_nameless) {
  const auto ask = [&](const char* path, const Json& body) {
    detector::HttpAnswer answer = client.ask(source.node, call_of(path, body, 120s));
    return answer.ok() ? std::move(answer.body) : throw Error(answer.error());
  };
  const Json made = ask(calls::kCut, {{"shard", shard},
                                      {"history", source.history},
                                      {"from_register", from_register},
                                      {"takes_nameless", takes_nameless}});
  Buffer bytes;
  while (bytes.size() < made.at("bytes")) {
    detector::append_part(bytes, ask(calls::kCutPart, {{"id", made.at("id")}, {"offset", bytes.size()}}).at("part"));
  }
  Cut cut = parse<Cut>(bytes).value_or(Cut{});
  if (!cut.fits(client.cluster(), shard)) {
    throw Error("its cluster file has another name, or other variables or shards");
  }
  cut.saved_ms = source.saved_ms;
  return cut;
}

/// The replica with the latest totals may have missed a change of the prefixes or variables that another has.
void take_latest_copies(const detector::Client& client, std::uint8_t shard, const Sources& sources, const Source& giver,
                        Cut& cut) {
  for (const auto& copy : giver.copies) {
    const auto progress = [&copy](const Source& source) {
      return source.copies.contains(copy.first) ? source.copies.at(copy.first) : 0;
    };
    const auto is_of_copy = [&copy](const Cut::NamedCell& cell) { return cell.text_of_name().starts_with(copy.first); };
    if (const Source& best = *std::ranges::max_element(sources, {}, progress); progress(best) > copy.second) {
      const Cut other = fetch(client, best, shard, false, true);
      std::erase_if(cut.cells, is_of_copy);
      std::ranges::copy_if(other.cells, std::back_inserter(cut.cells), is_of_copy);
    }
  }
  cut.saved_ms = std::min(cut.saved_ms, std::ranges::max_element(sources, {}, &Source::copied_ms)->copied_ms);
}

Sources choose_sources(const detector::Client& client, std::uint8_t shard, std::int64_t began_ms) {
  Sources sources = find_sources(client, Role::kWitness, shard);
  for (const Time limit = Clock::now() + kProofPatience;
       sources.size() >= 2 && sources.front().saved_ms < began_ms && Clock::now() < limit;) {
    std::this_thread::sleep_for(kPause);
    sources = find_sources(client, Role::kWitness, shard);
  }
  return sources.size() >= 2 && sources.front().saved_ms != 0 ? sources : find_sources(client, Role::kReplica, shard);
}

Cut take_cut(const detector::Client& client, std::uint8_t shard, const Sources& sources) {
  const Cluster& cluster = client.cluster();
  const bool from_register = !sources.empty() && sources.front().node.role == Role::kWitness;
  require_one_history(sources, cluster);
  const std::string what = cluster.shards > 1 ? fmt::format("the totals of shard {}", shard) : "the totals";
  std::string causes;
  // After a loss a total may have no prefix anywhere. A node that has them all still goes first.
  for (const bool takes_nameless : {false, true}) {
    for (const Source& source : std::span(sources).first(std::min(sources.size(), kMostAttempts))) {
      if (takes_nameless && (from_register || !source.may_follow_loss)) {
        continue;
      }
      try {
        Cut cut = fetch(client, source, shard, from_register, takes_nameless);
        if (!from_register) {
          take_latest_copies(client, shard, sources, source, cut);
        }
        tell("Took {} from {}{}.{}\n", what, source.node.to_string(),
             from_register ? "" : ", with no orders, as two witnesses are not ready",
             takes_nameless ? " Some may belong to no prefix that it knows, as after `accept-loss`." : "");
        return cut;
      } catch (const Error& error) {
        causes += fmt::format("; {}: {}", source.node.to_string(), error.what());
      }
    }
  }
  throw Error(fmt::format("no node can give {}{}", what,
                          causes.empty() ? ": that takes two witnesses that are ready, or a replica "
                                           "that has caught up on all topics. See `tallycast status`"
                                         : causes));
}

std::int64_t saved_ms(const Backup& backup) { return std::ranges::min_element(backup, {}, &Cut::saved_ms)->saved_ms; }

}  // namespace

std::string time_of(const Backup& backup) {
  return saved_ms(backup) == 0
             ? "an unknown time"
             : absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(saved_ms(backup)), absl::UTCTimeZone());
}

std::vector<Cut> take_every_history(const Cluster& cluster, std::uint8_t shard) {
  const detector::Client client(cluster);
  std::vector<Cut> cuts;
  for (Sources rest = choose_sources(client, shard, unix_ms()); !rest.empty();) {
    const auto others =
        std::ranges::stable_partition(rest, std::bind_front(std::equal_to(), rest.front().history), &Source::history);
    Sources sources(rest.begin(), others.begin());
    rest.erase(rest.begin(), others.begin());
    // A total with no prefix is better than none.
    std::ranges::for_each(sources, [](Source& source) { source.may_follow_loss = true; });
    cuts.push_back(take_cut(client, shard, sources));
  }
  return cuts;
}

int backup(const std::filesystem::path& cluster_file, const std::filesystem::path& file) {
  const Cluster cluster = running_settings(detector::Settings::load(cluster_file), Lenders::kAll).cluster;
  if (exists(symlink_status(file))) {
    throw Error(fmt::format("{} exists already, and a backup replaces no file", file.string()));
  }
  const detector::Client client(cluster);
  const std::int64_t began_ms = unix_ms();
  Backup backup;
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    backup.push_back(take_cut(client, shard, choose_sources(client, shard, began_ms)));
  }
  write_backup(file, backup);
  const double age_s = static_cast<double>(unix_ms() - saved_ms(backup)) / 1000;
  tell("Wrote {}. It has all that was saved before {}{}.\n", file.string(), time_of(backup),
       saved_ms(backup) == 0 ? "" : fmt::format(", {:.1f} s ago", age_s));
  return 0;
}

}  // namespace tallycast::cli
