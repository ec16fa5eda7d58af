#include "cli/found.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "detector/http/http_client.hpp"
#include "runtime/disk/folder.hpp"
#include "runtime/disk/founding.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using service::Answer;
using service::NodeName;

constexpr auto kPatience = 60s;
/// A witness syncs a file and every folder above it.
constexpr auto kTimeToPrepare = 20s;
/// Witnesses that share the file see it change in a fraction of this.
constexpr auto kTimeToBegin = 3s;
constexpr auto kPause = 50ms;

class Witnesses {
 public:
  explicit Witnesses(const service::Settings& settings)
      : client_(service::operator_client(settings)), all_(service::names_of(settings.cluster, Role::kWitness)) {}

  [[nodiscard]] std::vector<Answer> ask(const service::Call& call) const { return client_.ask_all(all_, call); }

  /// Repeats the call until all take it, or the time is up.
  [[nodiscard]] std::vector<Answer> insist(const service::Call& call, Duration patience) const {
    for (const Time deadline = Clock::now() + patience;; std::this_thread::sleep_for(kPause)) {
      std::vector<Answer> answers = ask(call);
      const auto is_final = [](const Answer& one) {
        return one.status != 0 && one.status != service::http_status::kUnavailable;
      };
      if (std::ranges::all_of(answers, is_final) || Clock::now() > deadline) {
        return answers;
      }
    }
  }

  /// A line for each witness that failed.
  [[nodiscard]] std::string failures(const std::vector<Answer>& answers) const {
    std::string text;
    for (const NodeName witness : all_) {
      if (const Answer& answer = answers[witness.id]; !answer.ok()) {
        text += fmt::format("\n{}: {}", witness.to_string(), answer.error());
      }
    }
    return text;
  }

 private:
  service::Client client_;
  std::vector<NodeName> all_;
};

}  // namespace

int found(const std::filesystem::path& cluster) {
  const Folder lock(absolute(cluster).parent_path());
  const auto settings = service::Settings::load(cluster);
  if (!settings.cluster.identity.empty()) {
    fmt::print(
        "This cluster is founded already, so nothing was changed. If its witnesses wait, `tallycast status` says what "
        "to do.\n");
    return 0;
  }
  const Witnesses witnesses(settings);
  const std::string identity = make_identity();
  const std::vector<Answer> answers = witnesses.insist(
      {.path = "/v1/found", .method = service::Method::kPost, .body = identity, .timeout = kTimeToPrepare}, kPatience);
  if (const std::string failures = witnesses.failures(answers); !failures.empty()) {
    throw Error("the cluster is not founded; start every witness, and run this again" + failures);
  }
  if (std::ranges::any_of(answers, [](const Answer& answer) { return answer.body.at("prepared") == false; })) {
    // Any identity but the one just drawn opens the folders that have data, and leaves the rest as lost.
    const auto named_by = [](const Answer& answer) { return answer.body.value("identity", ""); };
    const std::string named = named_by(std::ranges::max(answers, {}, named_by));
    write_identity(cluster, named.empty() ? make_identity() : named);
    fmt::print(
        "This cluster was founded before, so no history was begun. {} lacked the identity, and now has it. Copy it to "
        "any witness that asks for it in `tallycast status`.\n",
        cluster.string());
    return 0;
  }
  write_identity(cluster, identity);
  fmt::print("The cluster is founded, and {} now has its identity.\n", cluster.string());
  if (!std::ranges::all_of(witnesses.insist({.path = "/readyz"}, kTimeToBegin), &Answer::ok)) {
    fmt::print("Copy that file to the witnesses' hosts. They begin when they see it, and no other node needs it.\n");
  }
  return 0;
}

int accept_loss(const std::filesystem::path& cluster) {
  const auto settings = service::Settings::load(cluster);
  const Witnesses witnesses(settings);
  const std::vector<Answer> answers = witnesses.ask({.path = "/v1/accept-loss", .method = service::Method::kPost});
  const std::string failures = witnesses.failures(answers);
  if (std::ranges::none_of(answers, [](const Answer& answer) { return answer.body.value("accepted", false); })) {
    throw Error(
        "no witness is waiting for a loss to be accepted, or a running node still holds totals that would be lost, so "
        "nothing was changed; see `tallycast status`" +
        failures);
  }
  fmt::print(
      "The witnesses go on once they have fetched all that running nodes hold. If that breaks off, they wait again.\n"
      "Restart nothing yet: a running replica may hold the only copy of saved updates. Once saving has "
      "resumed, `tallycast status` names any that must restart.{}\n",
      failures);
  return failures.empty() ? 0 : 1;
}

}  // namespace tallycast::cli
