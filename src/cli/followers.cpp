#include "cli/followers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "cli/output.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/distance.hpp"

namespace tallycast::cli {
namespace {

using detector::Settings;

constexpr auto kChangeLimit = std::chrono::seconds(60);
constexpr auto kInTouch = std::chrono::seconds(1);
/// It reads and changes several cells, and calls on all nodes a few times.
constexpr int kTripsInChange = 100;
/// Prefixes are saved and fetched a piece at a time.
constexpr std::size_t kBytesInTrip = 8192;

}  // namespace

std::vector<detector::NodeName> running_followers(const Settings& settings) {
  const std::string variables = detector::ClusterDigests::of(settings.cluster).variables;
  const std::vector<detector::NodeName> nodes = detector::followers_of(settings.cluster);
  const auto answers = detector::Client(settings.cluster).ask_all(nodes, {.path = "/v1/status"});
  std::uint64_t latest = 0;
  for (const detector::HttpAnswer& answer : answers) {
    latest = std::max(latest, detector::generation_of(answer));
  }
  // One that is cut off stays ready, but can prove nothing recent.
  const auto in_touch_ms =
      (kInTouch + (2 * detector::longest_round_trip(settings.cluster))) / std::chrono::milliseconds(1);
  std::vector<std::size_t> order(nodes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](std::size_t i) {
    const detector::Json age = answers[i].body.value("age_ms", detector::Json());
    return age.is_number() && age < in_touch_ms;
  });
  std::vector<detector::NodeName> running;
  for (const bool ready : {true, false}) {
    for (const std::size_t i : order) {
      // One that is starting has no history yet. One that a restore has left behind is not ready either.
      const std::uint64_t generation = detector::generation_of(answers[i]);
      const bool is_refused = (ready || generation != 0) && nodes[i].role == Role::kReplica && generation < latest;
      if (!is_refused && answers[i].body.value("variables", "") == variables &&
          answers[i].body.value("ready", false) == ready) {
        running.push_back(nodes[i]);
      }
    }
  }
  return running;
}

detector::HttpAnswer send_change(const Settings& settings, std::span<const detector::NodeName> running,
                                 detector::Call call) {
  // Those that give way at once, as for want of a topic, are not counted.
  constexpr std::size_t kMostTries = 3;
  const Time counted_from = Clock::now() + std::chrono::seconds(2);
  call.method = detector::Method::kPost;
  call.timeout = kChangeLimit;
  call.trips = kTripsInChange + static_cast<int>(call.body.size() / kBytesInTrip);
  detector::HttpAnswer answer{
      .body = {{"error",
                "no replica of this cluster is running with these variables and shards and this "
                "counters_start; see `tallycast status`"}}};
  bool may_have_changed = false;
  bool has_revision = false;
  std::size_t tries = 0;
  for (const detector::NodeName node : running) {
    if (node.role == Role::kReplica && tries < kMostTries) {
      answer = detector::Client(settings.cluster).ask(node, call);
      tries += Clock::now() > counted_from ? 1 : 0;
      has_revision = has_revision || answer.body.value("has_revision", false);
      if (answer.status != 0 && answer.status < detector::http_status::kInternal) {
        break;
      }
      may_have_changed = may_have_changed || answer.is_lost ||
                         (answer.status != 0 && answer.status != detector::http_status::kUnavailable);
    }
  }
  answer.is_lost = may_have_changed;
  answer.body["has_revision"] = has_revision;
  return answer;
}

int report_failure(const detector::HttpAnswer& answer) {
  if (!answer.is_lost) {
    throw Error(fmt::format("nothing was changed, because {}", answer.error()));
  }
  warn("tallycast: some or all of the changes may have been made, so run this again: {}\n", answer.error());
  return kOutcomeUnknown;
}

}  // namespace tallycast::cli
