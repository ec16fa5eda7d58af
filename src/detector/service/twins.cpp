#include "detector/service/twins.hpp"

#include "detector/act/json_input.hpp"

namespace tallycast::service {
namespace {

using ingest::kHoldLasts;

constexpr unsigned kVersion = 1;
constexpr Duration kInterval = std::chrono::milliseconds(500);
constexpr Duration kTimeout = std::chrono::milliseconds(700);

}  // namespace

void Twins::poll(Inputs& inputs, std::uint16_t id, const Peers& peers, std::span<const std::uint16_t> actors) {
  const Time asked = Clock::now();
  const auto [prints, left] = asked < next_call_ ? ingest::Shown{} : inputs.prints();
  if (prints.empty()) {
    return;
  }
  next_call_ = asked + kInterval;
  std::vector<NodeName> names;
  std::ranges::transform(actors, std::back_inserter(names),
                         [](std::uint16_t actor) { return NodeName{Role::kReplica, actor}; });
  const Call call{.path = std::string(kPrintsPath),
                  .method = Method::kPost,
                  .body = to_text({{"version", kVersion}, {"id", id}, {"prints", prints}, {"left", left}}),
                  .timeout = kTimeout};
  for (const NodeName actor : peers.heard(names)) {
    if (const Answer answer = peers.ask(actor, call); answer.ok()) {
      inputs.yield_to(
          {answer.body.value("held", ingest::Holders()), answer.body.value("followed", std::set<ingest::Print>())},
          asked);
      return;
    }
  }
  // With no switch all are silent, this replica too, and that says nothing.
  std::vector<std::uint16_t> silent = peers.silent_publishers();
  silent.resize(std::ranges::count(silent, id) == 0 ? silent.size() : 0);
  inputs.yield_to({.silent = std::move(silent)}, asked);
}

Json Twins::answer(std::string_view body, Time now) try {
  const Json call = act::parse_json<Json>(body);
  if (call.at("version") != kVersion) {
    throw HttpError(http_status::kMalformed, "the call is of another version");
  }
  const std::uint16_t id = call.at("id");
  // Earlier releases do not say what they leave.
  const auto left = call.at(call.contains("left") ? "left" : "prints").get<std::set<ingest::Print>>();
  const std::scoped_lock lock(mutex_);
  if (now >= next_sweep_) {
    next_sweep_ = now + kHoldLasts;
    absl::erase_if(holders_, [now](const auto& entry) { return entry.second.until < now; });
  }
  ingest::Standing standing;
  for (const ingest::Print print : call.at("prints")) {
    if (Holder& holder = holders_[print]; holder.id < id && holder.until >= now) {
      standing.held[print] = holder.id;
      holder.followed_until = left.contains(print) ? now + kHoldLasts : Time{};
    } else {
      // While its hold had lapsed, another may have taken over.
      holder = {id, now + kHoldLasts, holder.id == id && holder.until >= now ? holder.followed_until : Time{}};
      if (now < holder.followed_until) {
        standing.followed.insert(print);
      }
    }
  }
  return {{"held", standing.held}, {"followed", standing.followed}};
} catch (const Json::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

}  // namespace tallycast::service
