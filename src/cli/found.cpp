#include "cli/found.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <thread>
#include <tuple>

#include "detector/service/first_start.hpp"
#include "detector/service/http_client.hpp"
#include "protocol/witness/lost_updates.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using service::Answer;
using service::NodeName;

constexpr auto kPatience = 60s;
constexpr auto kPause = 100ms;

bool is_ready(const Answer& answer) { return answer.body.value("ready", false); }

bool waits_with_no_data(const Answer& answer) {
  return std::ranges::any_of(answer.body.value("problems", std::vector<std::string>()),
                             [](const std::string& text) { return text.starts_with(kAdviceToFound); });
}

/// Whether a node shows that the cluster has begun at some time. A replica has a life only from two witnesses.
bool has_run(const service::Client& client) {
  std::vector<NodeName> nodes;
  for (const Role role : {Role::kWitness, Role::kAggregator, Role::kReplica}) {
    std::ranges::copy(service::names_of(client.cluster(), role), std::back_inserter(nodes));
  }
  const std::vector<Answer> answers = client.ask_all(nodes, {.path = "/v1/status"});
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const bool has_life = answers[i].body.value("run", "").find_first_not_of('0') != std::string::npos;
    if (is_ready(answers[i]) || (nodes[i].role == Role::kReplica && has_life)) {
      return true;
    }
  }
  return false;
}

class Founding {
 public:
  explicit Founding(const service::Settings& settings)
      : first_start_(settings),
        client_(service::operator_client(settings)),
        all_(service::names_of(settings.cluster, Role::kWitness)) {}

  /// Returns false if the cluster had had its first start.
  bool run() {
    if (tickets(all_) == 0) {
      return false;
    }
    for (std::size_t first = 0; first < all_.size(); first += kWitnesses) {
      if (const auto shard = std::span(all_).subspan(first, kWitnesses); tickets(shard) > 0 && !begin(shard)) {
        use_up(all_);
        return false;
      }
    }
    return true;
  }

 private:
  /// Returns false if the tickets turn out to be a copy's.
  bool begin(std::span<const NodeName> shard) {
    for (bool is_told = false;; std::this_thread::sleep_for(kPause)) {
      const std::vector<Answer> answers = client_.ask_all(shard, {.path = "/v1/status"});
      // The tickets are counted last, since witnesses on loopback take theirs meanwhile.
      if (!is_told && has_run(client_) && tickets(all_) == all_.size()) {
        return false;
      }
      // With only one checkpoint, a power cut would leave two folders that count as lost.
      if (std::ranges::count_if(answers, is_ready) >= 2) {
        use_up(shard);
        return true;
      }
      if (Clock::now() > deadline_) {
        throw Error(fmt::format("{} do not all run with empty folders; see `tallycast status`, and run this again",
                                service::list(shard, client_.cluster())));
      }
      // A witness forgets this when it restarts, so it is told again until they have begun.
      if (std::ranges::all_of(answers, waits_with_no_data)) {
        // This command may end at any moment, and no ticket may outlast the word to begin.
        use_up(shard);
        std::ignore = client_.ask(shard.front(), {.path = "/v1/accept-loss", .method = service::Method::kPost});
        is_told = true;
      }
    }
  }

  [[nodiscard]] std::size_t tickets(std::span<const NodeName> witnesses) const {
    return std::ranges::count_if(witnesses, [this](NodeName witness) { return first_start_.has_ticket(witness.id); });
  }

  void use_up(std::span<const NodeName> witnesses) const {
    std::ranges::for_each(witnesses, [this](NodeName witness) { first_start_.use_up(witness.id); });
  }

  service::FirstStart first_start_;
  service::Client client_;
  std::vector<NodeName> all_;
  Time deadline_ = Clock::now() + kPatience;
};

}  // namespace

int found(const std::filesystem::path& cluster) {
  const auto settings = service::Settings::load(cluster);
  if (Founding(settings).run()) {
    fmt::print("The cluster is founded.\n");
  } else {
    fmt::print(
        "This cluster has had its first start, so nothing was changed. If its witnesses wait, `tallycast status` says "
        "what to do. If that start was cut short, and the cluster has never run, `tallycast accept-loss` begins it.\n");
  }
  return 0;
}

}  // namespace tallycast::cli
