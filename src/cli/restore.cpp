#include "cli/restore.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/backup.hpp"
#include "cli/copy_totals.hpp"
#include "cli/folder_copies.hpp"
#include "cli/folder_revision.hpp"
#include "cli/moved_nodes.hpp"
#include "cli/output.hpp"
#include "cli/stopped.hpp"
#include "detector/api/backup_api.hpp"
#include "detector/http/http_client.hpp"
#include "detector/revisions/calls.hpp"
#include "detector/revisions/copies.hpp"
#include "protocol/exact/ledger/outlet.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::cli {
namespace {

namespace fs = std::filesystem;
namespace calls = detector::backup_calls;
using namespace std::chrono_literals;
using detector::HttpAnswer;
using detector::Json;
using detector::NodeName;

constexpr Duration kRestorePause = 50ms;
constexpr Duration kRestoreCallLimit = 3s;
/// For a witness that an earlier, killed run of this command has just told to start again.
constexpr Duration kRestartPatience = 10s;

/// What the running nodes hold, in as many backups as any shard has histories. `fallback` fills the shards that no node
/// holds.
std::vector<Backup> take_held(const Cluster& cluster, const Backup& fallback) {
  std::vector<Backup> held{fallback};
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    const std::vector<Cut> cuts = take_every_history(cluster, shard);
    held.resize(std::max(held.size(), cuts.size()), Backup(held.front()));
    for (std::size_t nth = 0; !cuts.empty() && nth < held.size(); ++nth) {
      held[nth][shard] = cuts[nth < cuts.size() ? nth : 0];
    }
  }
  return held;
}

std::vector<VariableSpec> variables_of(const Cut& first, const Cluster& cluster) {
  const auto cell = std::ranges::find(first.cells, kCatalogName, &Cut::NamedCell::text_of_name);
  return cell == first.cells.end() ? cluster.variables
                                   : variables_in(std::string(cell->value.begin(), cell->value.end()));
}

/// The list of variables goes back with the first shard, but the keys that they have gained lie in the last.
void keep_growth(Cut& first, const Cluster& cluster, bool is_last_stopped) {
  std::vector<VariableSpec> variables = variables_of(first, cluster);
  const auto need = [&](std::size_t variable, std::uint32_t keys) {
    variables.at(variable).keys = std::max(variables.at(variable).keys, keys);
  };
  for (const Cut& held : take_every_history(cluster, 0)) {
    const std::vector<VariableSpec> known = variables_of(held, cluster);
    for (std::size_t variable = 0; variable < cluster.variables.size(); ++variable) {
      need(variable, known.at(variable).keys);
    }
  }
  const auto last = static_cast<std::uint8_t>(cluster.shards - 1);
  const Layout layout(cluster.variables, last, cluster.shards);
  for (Cut& kept :
       is_last_stopped ? std::vector{read_stopped_shard(cluster, last)} : take_every_history(cluster, last)) {
    Recount{.added = std::move(kept.totals)}.for_each(layout, [&](std::uint32_t variable, Key key, Counts /*counts*/) {
      need(variable, layout.range_of(variable).begin + raw(key) + 1);
    });
  }
  if (variables != variables_of(first, cluster)) {
    std::erase_if(first.cells, [](const Cut::NamedCell& cell) { return cell.text_of_name() == kCatalogName; });
    first.add_cell(kCatalogName, 1, catalog_of(variables));
  }
}

/// What the folders of one shard's witnesses show.
struct Folders {
  std::size_t lost = 0;
  bool know_of_loss = false;
  /// That of its history, if an earlier run restored it from the same backup and left other shards alone.
  std::uint64_t rescue_generation = 0;
  std::size_t stopped = 0;

  /// Only the shards that rank highest go back. With none lost, this run repeats the last that spared some.
  [[nodiscard]] std::uint64_t rank() const { return lost >= 2 || know_of_loss ? UINT64_MAX : rescue_generation; }
};

/// Every run begins histories of its own, so it does not matter how far an earlier one got.
class Restore {
 public:
  Restore(const Settlement& settled, Backup backup, NamedShards shards)
      : cluster_(&settled.cluster),
        revision_(&settled.revision),
        client_(settled.cluster),
        backup_(std::move(backup)),
        shards_(std::move(shards)),
        folders_(cluster_->shards),
        histories_(cluster_->shards) {}

  void run(const fs::path& home) {
    find_nodes();
    choose_shards();
    std::vector<Folder> held;
    held.reserve(stopped_.size());
    for (const NodeName witness : stopped_) {
      held.push_back(hold_folder(witness.in(*cluster_).data_dir));
    }
    keep_unsaved(home);
    if (shards_.contains(0) && !shards_.contains(cluster_->shards - 1)) {
      keep_growth(backup_.front(), *cluster_, folders_.back().stopped == kWitnesses);
    }
    // No witness changes until all have the backup on their disks.
    const std::string label = name_of_backup(shards_.size() < cluster_->shards);
    const std::uint64_t generation = draw_history(History::Origin::kRestored, generation_).generation;
    for (const unsigned shard : shards_) {
      History history = draw_history(History::Origin::kRestored, 0);
      history.generation = generation;
      history.backup.assign(label.begin(), label.end());
      histories_[shard] = history.id;
      stage(shard, checkpoint_of(backup_[shard], history, cluster_->tuning));
    }
    spread_revision(held);
    std::ranges::for_each(held, install_checkpoint);
    if (const std::vector<NodeName> failed = move_over(running_, kCopyPatience); !failed.empty()) {
      fail(failed);
    }
    // A witness names its history only once it has heard the others.
    if (stopped_.empty()) {
      require_new_histories();
    }
    // These go last, or they could join the old history again.
    const std::vector<NodeName> silent = move_over(others_, kCopyPatience / 4);
    tell(
        "Restored what was saved before {}. Each witness keeps its old files, if it had any, in a folder "
        "before-restore-N.\n",
        time_of(backup_));
    if (shards_.size() < cluster_->shards) {
      tell("Only shard {} went back. The others keep all that they have saved, unless you name them with --shard.\n",
           fmt::join(shards_, " and shard "));
    }
    if (!stopped_.empty()) {
      tell("Now start {}.\n", all_of(stopped_));
    }
    if (!silent.empty()) {
      tell("No answer came from {}. Restart any of those that runs, or the witnesses will refuse it.\n",
           all_of(silent));
    }
    if (!silent.empty() && stopped_.empty() && !witnesses_get_ready()) {
      tell(
          "Nothing is saved yet, as the witnesses wait until they have heard half of the replicas. Start those, or go "
          "on "
          "without them by `tallycast accept-loss`.\n");
    }
  }

 private:
  static detector::Call call_of(const char* path, const Json& body, Duration timeout) {
    return {.path = path, .method = detector::Method::kPost, .body = detector::to_text(body), .timeout = timeout};
  }

  /// The operator must see to each, so none is left out.
  [[nodiscard]] std::string all_of(std::span<const NodeName> nodes) const {
    std::vector<std::string> names;
    std::ranges::transform(nodes, std::back_inserter(names), [this](NodeName node) { return node.in_full(*cluster_); });
    return fmt::to_string(fmt::join(names, ", "));
  }

  void require_all(std::span<const NodeName> nodes, std::span<const HttpAnswer> answers,
                   std::string_view outcome) const {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (!answers[index].ok()) {
        throw Error(fmt::format("{}: {}. {}", nodes[index].in_full(*cluster_), answers[index].error(), outcome));
      }
    }
  }

  /// Asks again until the witness runs and is not about to restart, or has been stopped for longer than a `moment`.
  void await_restart(NodeName witness, HttpAnswer& answer, Time began, Duration moment) const {
    Time heard = began;
    while (answer.ok() ? answer.body.value("restarting", false)
                       : Clock::now() <= heard + moment || !is_stopped_here(witness.in(*cluster_))) {
      if (Clock::now() > (answer.ok() ? began : heard) + kRestartPatience) {
        throw Error(fmt::format(
            "{}: {}. Nothing was changed. Every witness must run, with an empty folder if it refuses its own",
            witness.in_full(*cluster_), answer.ok() ? "another restore is under way there" : answer.error()));
      }
      heard = answer.ok() ? Clock::now() : heard;
      std::this_thread::sleep_for(kRestorePause);
      answer = client_.ask(witness, call_of(calls::kHoldings, Json::object(), kRestoreCallLimit));
    }
  }

  void find_nodes() {
    const std::vector<NodeName> nodes = detector::names_of(*cluster_);
    const detector::Call holdings = call_of(calls::kHoldings, Json::object(), kRestoreCallLimit);
    std::vector<HttpAnswer> answers = client_.ask_all(nodes, holdings);
    const Time began = Clock::now();
    // One that is starting again lets go of its address for a moment, which a busy disk makes longer.
    const Duration moment = std::ranges::any_of(answers, &HttpAnswer::ok) ? kRestartPatience / 2 : Duration(1s);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeName node = nodes[index];
      HttpAnswer& answer = answers[index];
      if (node.role == Role::kWitness && !is_left_alone(node)) {
        await_restart(node, answer, began, moment);
      }
      // This host's clock may be behind the one that began the last history.
      generation_ = std::max({generation_, answer.body.value("generation", std::uint64_t{0}),
                              answer.body.value("unix_s", std::uint64_t{0})});
      answering_.insert(answering_.end(), answer.ok() ? 1 : 0, node);
      if (node.role == Role::kWitness) {
        add_witness(node, answer);
      } else if (node.role == Role::kReplica || node.role == Role::kAggregator) {
        others_.push_back(node);
      }
    }
  }

  void add_witness(NodeName witness, const HttpAnswer& answer) {
    const std::size_t shard = witness.shard_in(*cluster_).value_or(0);
    Folders& folders = folders_[shard];
    HistoryStatus history;
    if (answer.ok()) {
      const Json& folder = answer.body.contains("folder")
                               ? answer.body.at("folder")
                               : throw Error(fmt::format("{} runs an earlier release", witness.in_full(*cluster_)));
      running_.push_back(witness);
      folders.lost += folder.at("is_lost") ? 1 : 0;
      folders.know_of_loss = folders.know_of_loss || folder.at("knows_of_loss");
      histories_[shard] = folder.at("history");
      history = {.generation = folder.at("generation"), .backup = folder.at("backup")};
    } else if (!is_left_alone(witness)) {
      const WitnessStanding standing = judge_stopped_witness(*cluster_, witness.id);
      stopped_.push_back(witness);
      folders.lost += standing.is_lost ? 1 : 0;
      history = standing.history.describe();
    }
    generation_ = std::max(generation_, history.generation);
    folders.stopped += !answer.ok() && is_stopped_here(witness.in(*cluster_)) ? 1 : 0;
    if (history.backup == name_of_backup(true)) {
      folders.rescue_generation = std::max(folders.rescue_generation, history.generation);
    }
    are_all_ready_ = are_all_ready_ && !answer.body.value("shards", Json::array()).empty();
  }

  /// As History::backup. A later run learns from it that the shard was restored alone, and so spares the others too.
  [[nodiscard]] std::string name_of_backup(bool spares_shards) const {
    return time_of(backup_) + (spares_shards ? ", in part" : "");
  }

  [[nodiscard]] bool is_left_alone(NodeName witness) const {
    return !shards_.empty() && !shards_.contains(witness.shard_in(*cluster_).value_or(0));
  }

  void choose_shards() {
    if (shards_.empty()) {
      const std::uint64_t highest = std::ranges::max_element(folders_, {}, &Folders::rank)->rank();
      for (unsigned shard = 0; shard < folders_.size(); ++shard) {
        if (folders_[shard].rank() == highest) {
          shards_.insert(shard);
        }
      }
    }
    for (std::vector<NodeName>* const witnesses : {&running_, &stopped_}) {
      std::erase_if(*witnesses, std::bind_front(&Restore::is_left_alone, this));
    }
  }

  /// If the witnesses have lost their folders, the nodes that are about to start again have the only copy of the
  /// totals.
  void keep_unsaved(const fs::path& home) const {
    std::vector<Backup> held;
    for (const Time limit = Clock::now() + kRestartPatience; !are_all_ready_ && held.empty();) {
      try {
        held = take_held(*cluster_, backup_);
      } catch (const Error& error) {
        if (Clock::now() > limit) {
          throw Error(fmt::format("the running nodes' totals cannot be kept: {}. Nothing was changed", error.what()));
        }
        std::this_thread::sleep_for(1s);
      }
    }
    for (const Backup& other : held) {
      if (!std::ranges::equal(other, backup_, {}, &Cut::totals, &Cut::totals)) {
        fs::path file;
        for (unsigned number = 1; file.empty() || exists(file); ++number) {
          file = home / fmt::format("{}{}.backup", kBeforeRestore, number);
        }
        write_backup(file, other);
        tell("The running nodes had other totals than the backup, as saved before {}. They are kept in {}.\n",
             time_of(other), file.string());
      }
    }
  }

  void stage(unsigned shard, Bytes checkpoint) const {
    const auto of_shard = [&](std::vector<NodeName> witnesses) {
      std::erase_if(witnesses, [&](NodeName witness) { return witness.shard_in(*cluster_).value_or(0) != shard; });
      return witnesses;
    };
    for (const NodeName witness : of_shard(stopped_)) {
      stage_checkpoint(witness.in(*cluster_).data_dir, checkpoint);
    }
    const std::vector<NodeName> running = of_shard(running_);
    for (std::size_t offset = 0; offset < checkpoint.size(); offset += detector::kPartBytes) {
      const Json part{{"history", histories_[shard]},
                      {"bytes", checkpoint.size()},
                      {"offset", offset},
                      {"part", detector::part_to_text(checkpoint, offset)}};
      require_all(running, client_.ask_all(running, call_of(calls::kStage, part, kCopyPatience)),
                  "Nothing was changed");
    }
  }

  /// No node could read it from witnesses that it does not know where to find. Whoever has it passes it on.
  void spread_revision(std::span<const Folder> stopped) const {
    if (revision_->bytes().empty()) {
      return;
    }
    for (const Folder& folder : stopped) {
      const detector::Revision own = stored_revision(*cluster_, {&folder.path(), 1});
      const fs::path file = folder.path() / detector::kAppliedName;
      replace_file(file, detector::stored_form({own.merged(*revision_)}, cluster_->name));
      copy_access(staged_checkpoint(folder.path()), file);
    }
    detector::give_revision(client_, answering_, *revision_, kRestartPatience);
  }

  /// Has the nodes start again in the new histories, and returns those that are not seen to.
  [[nodiscard]] std::vector<NodeName> move_over(std::vector<NodeName> nodes, Duration patience) const {
    std::vector<NodeName> failed;
    const auto keep_if = [&](const detector::Call& call, const auto& keeps) {
      const std::vector<HttpAnswer> answers = client_.ask_all(nodes, call);
      std::erase_if(nodes, [&](const NodeName& node) { return !keeps(node, answers[&node - nodes.data()]); });
    };
    keep_if(call_of(calls::kJoin, {{"histories", histories_}}, kRestoreCallLimit),
            [&](NodeName node, const HttpAnswer& told) {
              failed.insert(failed.end(), told.ok() ? 0 : 1, node);
              return told.ok();
            });
    const Time began = Clock::now();
    for (bool has_told = false; !nodes.empty() && Clock::now() < began + patience;) {
      if (Clock::now() > began + kRestartPatience && !std::exchange(has_told, true)) {
        warn("Still waiting for {} to start again. If that lasts, look at the logs and the disks there.\n",
             all_of(nodes));
      }
      std::this_thread::sleep_for(kRestorePause);
      keep_if(call_of(calls::kHoldings, Json::object(), kRestoreCallLimit),
              [](NodeName /*node*/, const HttpAnswer& state) { return state.body.value("restarting", true); });
    }
    failed.insert(failed.end(), nodes.begin(), nodes.end());
    return failed;
  }

  /// A witness that was killed just after it had been told is back in the old history.
  void require_new_histories() const {
    const Time limit = Clock::now() + kRestartPatience;
    for (const NodeName witness : running_) {
      while (generation_of(client_.ask(witness, {.path = "/v1/status"})) <= generation_) {
        if (Clock::now() > limit) {
          fail({&witness, 1});
        }
        std::this_thread::sleep_for(kRestorePause);
      }
    }
  }

  /// False if they still wait for replicas after a moment.
  [[nodiscard]] bool witnesses_get_ready() const {
    const auto waits = [](const HttpAnswer& answer) {
      return answer.body.value("folder", Json::object()).value("needs_replicas", false);
    };
    const auto is_ready = [](const HttpAnswer& answer) { return !answer.body.value("shards", Json::array()).empty(); };
    for (const Time limit = Clock::now() + kRestartPatience / 2;; std::this_thread::sleep_for(kRestorePause)) {
      const auto answers = client_.ask_all(running_, call_of(calls::kHoldings, Json::object(), kRestoreCallLimit));
      if (std::ranges::all_of(answers, is_ready) || Clock::now() > limit) {
        return std::ranges::none_of(answers, waits);
      }
    }
  }

  [[noreturn]] void fail(std::span<const NodeName> witnesses) const {
    throw Error(
        fmt::format("{} did not start from the backup. See `tallycast status`, and run this again", all_of(witnesses)));
  }

  const Cluster* cluster_;
  const detector::Revision* revision_;
  detector::Client client_;
  Backup backup_;
  /// Those that go back. Until they are chosen, empty stands for all.
  NamedShards shards_;
  std::vector<Folders> folders_;
  /// Their witnesses that answer, and those that are stopped and on this host.
  std::vector<NodeName> running_;
  std::vector<NodeName> stopped_;
  bool are_all_ready_ = true;
  std::vector<NodeName> answering_;
  /// Replicas and aggregators.
  std::vector<NodeName> others_;
  /// The highest that a node reports.
  std::uint64_t generation_ = 0;
  /// By shard: the new one, or the one that it keeps.
  std::vector<ClusterId> histories_;
};

}  // namespace

int restore(const fs::path& cluster_file, const fs::path& from, const NamedShards& shards) {
  const auto files = detector::Settings::load(cluster_file);
  const Cluster& cluster = files.cluster;
  require_shards(shards, cluster);
  if (cluster.identity.empty()) {
    throw Error(fmt::format("{} has no identity; use the file that `tallycast found` changed", cluster_file.string()));
  }
  Backup backup = is_directory(from) ? read_copies(from, cluster) : read_backup(from, cluster);
  const Settlement settled = settle_revision(files, backup);
  Restore(settled, std::move(backup), shards).run(absolute(cluster_file).parent_path());
  note_settlement(files, settled);
  return 0;
}

}  // namespace tallycast::cli
