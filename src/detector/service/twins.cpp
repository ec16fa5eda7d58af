#include "detector/service/twins.hpp"

#include "detector/act/json_input.hpp"

namespace tallycast::service {
namespace {

constexpr unsigned kVersion = 1;
constexpr Duration kInterval = std::chrono::milliseconds(500);
constexpr Duration kTimeout = std::chrono::milliseconds(700);
/// A holder that misses two calls is taken for dead, and the next replica counts its exporters.
constexpr Duration kHoldLasts = std::chrono::milliseconds(1300);

}  // namespace

void Twins::poll(Inputs& inputs, std::uint16_t id, const Peers& peers, std::span<const std::uint16_t> actors) {
  const std::vector<ingest::Print> prints = Clock::now() < next_call_ ? std::vector<ingest::Print>() : inputs.prints();
  if (prints.empty()) {
    return;
  }
  next_call_ = Clock::now() + kInterval;
  std::vector<NodeName> names;
  std::ranges::transform(actors, std::back_inserter(names),
                         [](std::uint16_t actor) { return NodeName{Role::kReplica, actor}; });
  const Call call{.path = std::string(kPrintsPath),
                  .method = Method::kPost,
                  .body = to_text({{"version", kVersion}, {"id", id}, {"prints", prints}}),
                  .timeout = kTimeout};
  for (const NodeName actor : peers.heard(names)) {
    if (const Answer answer = peers.ask(actor, call); answer.ok()) {
      inputs.yield_to(answer.body.value("held", ingest::Holders()));
      return;
    }
  }
}

Json Twins::answer(std::string_view body, Time now) try {
  const Json call = act::parse_json<Json>(body);
  if (call.at("version") != kVersion) {
    throw HttpError(http_status::kMalformed, "the call is of another version");
  }
  const std::uint16_t id = call.at("id");
  const std::scoped_lock lock(mutex_);
  if (now >= next_sweep_) {
    next_sweep_ = now + kHoldLasts;
    absl::erase_if(holders_, [now](const auto& entry) { return entry.second.until < now; });
  }
  ingest::Holders held;
  for (const ingest::Print print : call.at("prints")) {
    if (Holder& holder = holders_[print]; holder.id < id && holder.until >= now) {
      held[print] = holder.id;
    } else {
      holder = {id, now + kHoldLasts};
    }
  }
  return {{"held", held}};
} catch (const Json::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

}  // namespace tallycast::service
