#include "detector/api/publish_answer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "detector/config/json.hpp"

namespace tallycast::detector {

PublishAnswer::PublishAnswer(std::vector<PublishPart> parts) {
  for (PublishPart& part : parts) {
    parts_.push_back({part.shard, std::move(part.entries), std::move(part.result)});
  }
}

PublishResult PublishAnswer::Part::within(Duration limit) const {
  return result.wait_for(limit) == std::future_status::ready ? result.get() : PublishResult{Outcome::kUnknown};
}

std::vector<Entry> PublishAnswer::taken_of(std::span<const Entry> entries) const {
  std::vector<Entry> taken;
  for (const Part& part : parts_) {
    if (part.within({}).outcome != Outcome::kRefused) {
      std::ranges::transform(part.entries, std::back_inserter(taken), [&](std::size_t nth) { return entries[nth]; });
    }
  }
  return taken;
}

HttpResponse PublishAnswer::await(Duration limit, bool lists_parts) const {
  constexpr std::array kNames{"saved", "refused", "unknown"};
  const Time end = Clock::now() + limit;
  std::set<Outcome> outcomes;
  bool in_rates = true;
  Json acks = Json::array();
  Json listed = Json::array();
  for (const Part& part : parts_) {
    const PublishResult result = part.within(end - Clock::now());
    outcomes.insert(result.outcome);
    in_rates = in_rates && result.in_rates;
    for (const Ack& ack : result.acks) {
      acks.push_back({{"topic", raw(ack.topic)},
                      {"epoch", fmt::format("{:016x}", raw(ack.epoch))},
                      {"sequence", raw(ack.sequence)}});
    }
    if (lists_parts) {
      listed.push_back({{"shard", part.shard}, {"items", part.entries}, {"outcome", kNames.at(raw(result.outcome))}});
    }
  }
  const auto answer = [&](Json body, unsigned status) {
    if (lists_parts) {
      body["parts"] = std::move(listed);
    }
    return HttpResponse::json(body, status);
  };
  if (outcomes == std::set{Outcome::kSaved}) {
    return answer({{"acks", std::move(acks)}, {"in_rates", in_rates}}, http_status::kOk);
  }
  if (outcomes == std::set{Outcome::kRefused}) {
    return answer(
        {{"error", "refused, and never applied: the replica is starting or stopping, or cannot save updates"}},
        http_status::kUnavailable);
  }
  std::string cause = "the replica stopped first; the outcome is unknown";
  if (outcomes.size() > 1) {
    cause = "the parts have different outcomes, so send only the refused ones again";
  } else if (Clock::now() >= end) {
    cause = fmt::format("not saved within {} s; it may still be, so a retry could count it twice",
                        limit / std::chrono::seconds(1));
  }
  return answer({{"error", cause}}, http_status::kTimedOut);
}

}  // namespace tallycast::detector
