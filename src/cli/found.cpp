#include "cli/found.hpp"

#include <fmt/format.h>

#include <algorithm>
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

/// Returns whether the witnesses of one shard have begun, now or earlier.
bool try_to_begin(const service::Client& client, std::span<const NodeName> witnesses) {
  const std::vector<Answer> answers = client.ask_all(witnesses, {.path = "/v1/status"});
  // A witness forgets this when it restarts, so it is told again until they have begun.
  if (std::ranges::all_of(answers, waits_with_no_data)) {
    std::ignore = client.ask(witnesses.front(), {.path = "/v1/accept-loss", .method = service::Method::kPost});
  }
  return std::ranges::any_of(answers, is_ready);
}

}  // namespace

int found(const std::filesystem::path& cluster) {
  const auto settings = service::Settings::load(cluster);
  const service::FirstStart first_start(settings);
  const service::Client client = service::operator_client(settings);
  const std::vector<NodeName> all = service::names_of(settings.cluster, Role::kWitness);
  const auto has_ticket = [&](NodeName witness) { return first_start.has_ticket(witness.id); };
  if (std::ranges::none_of(all, has_ticket)) {
    fmt::print(
        "This cluster has had its first start, so nothing was changed. If its witnesses wait, `tallycast status` says "
        "what to do.\n");
    return 0;
  }
  const Time deadline = Clock::now() + kPatience;
  for (std::size_t first = 0; first < all.size(); first += kWitnesses) {
    const std::span<const NodeName> shard = std::span(all).subspan(first, kWitnesses);
    while (std::ranges::any_of(shard, has_ticket) && !try_to_begin(client, shard)) {
      if (Clock::now() > deadline) {
        throw Error(fmt::format("{} do not all run with empty folders; see `tallycast status`, and run this again",
                                service::list(shard, settings.cluster)));
      }
      std::this_thread::sleep_for(kPause);
    }
    std::ranges::for_each(shard, [&](NodeName witness) { first_start.use_up(witness.id); });
  }
  fmt::print("The cluster is founded.\n");
  return 0;
}

}  // namespace tallycast::cli
