#include "cli/found.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/delivery.hpp"
#include "cli/folder_revision.hpp"
#include "cli/output.hpp"
#include "cli/running.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/http/http_client.hpp"
#include "runtime/disk/folder.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::HttpAnswer;
using detector::NodeName;

constexpr auto kFoundPatience = 60s;
/// A witness syncs a file and every folder above it.
constexpr auto kTimeToPrepare = 20s;
/// Witnesses that share the file see it change in a fraction of this.
constexpr auto kTimeToBegin = 3s;
constexpr auto kFoundPause = 50ms;

class Witnesses {
 public:
  /// So many, from the id `first` on.
  Witnesses(const detector::Settings& settings, std::size_t first, std::size_t count)
      : client_(detector::operator_client(settings)) {
    const std::vector<NodeName> names = detector::names_of(settings.cluster, Role::kWitness);
    std::ranges::copy(std::span(names).subspan(first, count), std::back_inserter(all_));
  }

  [[nodiscard]] std::vector<HttpAnswer> ask(const detector::Call& call) const { return client_.ask_all(all_, call); }

  /// Repeats the call until all take it, or the time is up.
  [[nodiscard]] std::vector<HttpAnswer> insist(const detector::Call& call, Duration patience) const {
    for (const Time deadline = Clock::now() + patience;; std::this_thread::sleep_for(kFoundPause)) {
      std::vector<HttpAnswer> answers = ask(call);
      const auto is_final = [](const HttpAnswer& one) {
        return one.status != 0 && one.status != detector::http_status::kUnavailable;
      };
      if (std::ranges::all_of(answers, is_final) || Clock::now() > deadline) {
        return answers;
      }
    }
  }

  /// A line for each witness that failed.
  [[nodiscard]] std::string failures(const std::vector<HttpAnswer>& answers) const {
    std::string text;
    for (const NodeName witness : all_) {
      if (const HttpAnswer& answer = answers[witness.id - all_.front().id]; !answer.ok()) {
        text += fmt::format("\n{}: {}", witness.to_string(), answer.error());
      }
    }
    return text;
  }

 private:
  detector::Client client_;
  std::vector<NodeName> all_;
};

/// With no identity it only asks.
std::vector<HttpAnswer> prepare(const Witnesses& witnesses, const std::string& identity) {
  std::vector<HttpAnswer> answers = witnesses.insist(
      {.path = "/v1/found", .method = detector::Method::kPost, .body = identity, .timeout = kTimeToPrepare},
      kFoundPatience);
  if (const std::string failures = witnesses.failures(answers); !failures.empty()) {
    throw Error("the cluster is not founded; start every witness, and run this again" + failures);
  }
  return answers;
}

/// The first that is not empty.
std::string first_of(const std::vector<HttpAnswer>& answers, const char* field) {
  const auto found = std::ranges::find_if(
      answers, [field](const HttpAnswer& answer) { return !answer.body.value(field, "").empty(); });
  return found == answers.end() ? "" : found->body.value(field, "");
}

struct Identification {
  std::string identity;
  bool is_new = false;
};

/// An earlier run may have put its identity into some host's file, so this one takes the same.
Identification prepare_all(const detector::Settings& settings, const Witnesses& witnesses) {
  std::vector<HttpAnswer> answers = prepare(witnesses, "");
  const auto are_prepared = [&answers] {
    return std::ranges::all_of(answers, [](const HttpAnswer& answer) { return answer.body.at("prepared") == true; });
  };
  if (first_of(answers, "identity").empty()) {
    const std::string earlier = first_of(answers, "founding");
    answers = prepare(Witnesses(settings, 0, 1), earlier.empty() ? make_identity() : earlier);
  }
  if (are_prepared()) {
    answers = prepare(witnesses, first_of(answers, "founding"));
  }
  if (are_prepared()) {
    return {first_of(answers, "founding"), true};
  }
  // Any identity but the one just drawn opens the folders that have data, and leaves the rest as lost.
  const std::string named = first_of(answers, "identity");
  return {named.empty() ? make_identity() : named, false};
}

/// A node that does not run yet finds the revision beside its files, or borrows it.
void apply_first_revision(const detector::Settings& files) try {
  std::ignore = detector::RulesFile::load(files);
  const RunningState survey = RunningState::of(files);
  const detector::Revision first(revision_from(files, survey.revision));
  RevisionDelivery::make(files, survey, first, {});
  tell("Its files are revision {}. From now on, change them with `tallycast apply`.\n", first.id().number);
} catch (const Error& error) {
  warn("Warning: each node runs by its own host's files until you run `tallycast apply`: {}\n", error.what());
}

struct Acceptance {
  bool is_taken = false;
  bool gives_up = false;
  /// A line for each thing that is left undone.
  std::string failures;
};

/// Prints what the shard's witnesses will do.
void accept_in(const detector::Settings& settings, std::size_t shard, bool may_give_up, Acceptance& outcome) {
  const Witnesses witnesses(settings, shard * kWitnesses, kWitnesses);
  // Witnesses on new hosts have only their clocks to tell them that the new history is the latest.
  const std::uint64_t after = std::max<std::uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1s,
                                                      detector::FolderNote::read(settings).revision.id().generation);
  const std::vector<HttpAnswer> answers =
      witnesses.ask({.path = may_give_up ? "/v1/accept-loss" : "/v1/excuse-replicas",
                     .query = {{"after", std::to_string(after)}},
                     .method = detector::Method::kPost});
  const auto says = [&answers](std::string_view wait, bool accepted) {
    return std::ranges::any_of(answers, [&](const HttpAnswer& answer) {
      // Release 0.9.0 does not say what it has accepted.
      return answer.body.value("waits_for", accepted ? "updates" : "") == wait &&
             answer.body.value("accepted", false) == accepted;
    });
  };
  const std::string name = settings.cluster.shards > 1 ? fmt::format("Shard {}", shard) : "The cluster";
  if (says("folders", true) || says("updates", true)) {
    tell("{} gives up {}.\n", name,
         says("folders", true) ? "all its totals, and counts from zero"
                               : "the saved updates that no witness or running node has");
    outcome.is_taken = outcome.gives_up = true;
  } else if (says("replicas", true)) {
    tell("{} goes on without the replicas that do not answer, and gives nothing up.\n", name);
    outcome.is_taken = true;
  } else if (!may_give_up && (says("folders", false) || says("updates", false))) {
    outcome.failures += fmt::format(
        "\n{} still waits for lost folders. Only if they cannot come back, give its saved updates up with `tallycast "
        "accept-loss --shard {}`.",
        name, shard);
  } else if (says("folders", false) || says("updates", false)) {
    outcome.failures +=
        fmt::format("\n{} still waits, since a running node still holds totals that it would lose.", name);
  }
  outcome.failures += witnesses.failures(answers);
}

}  // namespace

int found(const std::filesystem::path& cluster) {
  const Folder lock(absolute(cluster).parent_path());
  const auto settings = detector::Settings::load(cluster);
  if (!settings.cluster.identity.empty()) {
    tell(
        "This cluster is founded already, so nothing was changed. If its witnesses wait, `tallycast status` says what "
        "to do.\n");
    return 0;
  }
  const Witnesses witnesses(settings, 0, settings.cluster.witnesses.size());
  const auto [identity, is_new] = prepare_all(settings, witnesses);
  write_identity(cluster, identity);
  if (!is_new) {
    tell(
        "This cluster was founded before, so no history was begun. {} lacked the identity, and now has it. Copy it to "
        "any witness that asks for it in `tallycast status`.\n",
        cluster.string());
    return 0;
  }
  tell("The cluster is founded, and {} now has its identity.\n", cluster.string());
  if (settings.detects()) {
    apply_first_revision(detector::Settings::load(cluster));
  }
  if (!std::ranges::all_of(witnesses.insist({.path = "/readyz"}, kTimeToBegin), &HttpAnswer::ok)) {
    tell("Copy that file to the witnesses' hosts. They begin when they see it, and no other node needs it.\n");
  }
  return 0;
}

int accept_loss(const std::filesystem::path& cluster, const NamedShards& shards) {
  const auto settings = running_settings(detector::Settings::load(cluster), Lenders::kAll);
  require_shards(shards, settings.cluster);
  // This folder may be all that is left of the latest revision, and the nodes take tokens once the witnesses begin.
  if (const detector::Revision noted = detector::FolderNote::read(settings).revision; !noted.bytes().empty()) {
    detector::give_revision(detector::Client(settings.cluster), RunningState::of(settings).nodes, noted,
                            kTimeToPrepare);
  }
  Acceptance outcome;
  for (std::uint8_t shard = 0; shard < settings.cluster.shards; ++shard) {
    if (shards.empty() || shards.contains(shard)) {
      accept_in(settings, shard, !shards.empty() || settings.cluster.shards == 1, outcome);
    }
  }
  if (!outcome.is_taken) {
    throw Error(fmt::format("{}nothing was changed; see `tallycast status`{}",
                            outcome.failures.empty() ? "no witness is waiting for a loss to be accepted, so " : "",
                            outcome.failures));
  }
  if (outcome.gives_up) {
    tell(
        "The witnesses go on once they have fetched all that running nodes hold. If that breaks off, they wait again.\n"
        "Restart nothing yet: a running replica may hold the only copy of saved updates. Once saving has "
        "resumed, `tallycast status` names any that must restart.\n");
  }
  if (!outcome.failures.empty()) {
    throw Error("not every witness has taken it" + outcome.failures);
  }
  return 0;
}

}  // namespace tallycast::cli
