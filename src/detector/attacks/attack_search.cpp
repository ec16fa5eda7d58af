#include "detector/attacks/attack_search.hpp"

#include <absl/time/time.h>

#include <algorithm>

#include "detector/attacks/attack_entry.hpp"
#include "detector/policy/prefix_search.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

bool overlap(const Prefix& one, const Prefix& other) { return one.contains(other) || other.contains(one); }

/// In the form that records have.
std::string parse_time(const std::string& text) {
  constexpr std::string_view kExample = "2027-01-05T14:30:00.000Z";
  for (const char* form : {"%E4Y-%m-%d", "%E4Y-%m-%d%ET%H:%M", "%E4Y-%m-%d%ET%H:%M%Ez", "%E4Y-%m-%d%ET%H:%M:%E*S",
                           "%E4Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(form, text, &time, nullptr)) {
      if (std::string utc = absl::FormatTime("%E4Y-%m-%d%ET%H:%M:%E3SZ", time, absl::UTCTimeZone());
          utc.size() == kExample.size()) {
        return utc;
      }
    }
  }
  throw HttpError(http_status::kMalformed,
                  fmt::format("{} is not a time such as 2027-01-05 or {}", quote(text), kExample));
}

}  // namespace

Prefix parse_prefix(std::string_view text) {
  std::string cause;
  if (const std::optional<Prefix> prefix = Prefix::try_parse(text, cause)) {
    return *prefix;
  }
  throw HttpError(http_status::kMalformed, cause);
}

AttackPlace AttackPlace::of(const Json& attack) {
  const auto text = [&](const char* field) {
    const auto found = attack.find(field);
    return found != attack.end() && found->is_string() ? std::optional(found->get<std::string>()) : std::nullopt;
  };
  std::string cause;
  AttackPlace place{.addresses = Prefix::try_parse(text("victim").value_or(text("prefix").value_or("")), cause),
                    .sum = attack.at("sum") == true ? text("rule") : std::nullopt,
                    .started = text("started").value_or(""),
                    .ended = text("ended"),
                    .subject = subject_of_entry(attack),
                    .is_rest = attack.contains(kOfRest)};
  const auto add = [&](std::vector<Prefix>& list, const std::string& name) {
    if (const std::optional<Prefix> prefix = Prefix::try_parse(name, cause)) {
      list.push_back(*prefix);
    }
  };
  for (const Json& victim : attack.at("victims")) {
    add(place.victims, victim.at("address"));
  }
  for (const Json& member : attack.value(kMembers, Json::array())) {
    add(place.members, member);
  }
  return place;
}

bool AttackSearch::take(const std::string& name, const std::string& value) {
  if (name == "since" || name == "until") {
    (name == "since" ? since_ : until_) = parse_time(value);
  } else if (name == "prefix" || name == "of") {
    (name == "prefix" ? prefix_ : of_) = parse_prefix(value);
  } else if (name == "group") {
    group_ = value;
  } else if (name == "subject" || name == "sample") {
    (name == "subject" ? subject_ : sample_) = value;
  } else {
    return false;
  }
  return true;
}

AttackSearch::AttackSearch(const Request& request, const Groups& groups) {
  Request rest;
  for (const auto& [name, value] : request.query) {
    if (name != "count" && request.values(name).size() > 1) {
      throw HttpError(http_status::kMalformed, fmt::format("give {} only once", quote(name)));
    }
    if (!take(name, value)) {
      rest.query.emplace_back(name, value);
    }
  }
  count_ = rest.count(kDefaultAttackCount, kAttacksKept);
  if (since_ && until_ && *until_ <= *since_) {
    throw HttpError(http_status::kMalformed, "until must be later than since; a day alone stands for its start");
  }
  if (group_ && groups.named(*group_) == nullptr) {
    throw HttpError(http_status::kMalformed, fmt::format("the rules have no group {}", quote(*group_)));
  }
  for (const Group& group : groups) {
    if (group.name == group_) {
      members_.insert(group.prefixes.begin(), group.prefixes.end());
    }
    if (prefix_ && std::ranges::any_of(group.prefixes, std::bind_front(overlap, *prefix_))) {
      sums_.insert(group.name);
    }
  }
}

bool AttackSearch::finds(const AttackPlace& attack) const {
  if ((since_ && attack.ended && *attack.ended < *since_) || (until_ && attack.started >= *until_)) {
    return false;
  }
  if ((subject_ && attack.subject != subject_) || (of_ && (attack.addresses != of_ || attack.is_rest))) {
    return false;
  }
  const auto is_in_group = [this](const Prefix& prefix) { return longest_around(members_, prefix) != nullptr; };
  const auto are_in_group = [&](const auto& list) { return !list.empty() && std::ranges::all_of(list, is_in_group); };
  if (attack.addresses) {
    return (!prefix_ || overlap(*prefix_, *attack.addresses)) &&
           (!group_ || is_in_group(*attack.addresses) || are_in_group(attack.victims));
  }
  const auto any_overlaps = [this](const auto& list) {
    return std::ranges::any_of(list, std::bind_front(overlap, *prefix_));
  };
  return (!prefix_ || sums_.contains(attack.sum.value_or("")) || any_overlaps(attack.members) ||
          any_overlaps(attack.victims)) &&
         (!group_ || group_ == attack.sum || are_in_group(attack.members));
}

}  // namespace tallycast::detector
