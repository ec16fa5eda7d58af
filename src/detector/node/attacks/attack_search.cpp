#include "detector/node/attacks/attack_search.hpp"

#include <absl/time/time.h>

#include <algorithm>

#include "detector/policy/prefix_search.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::service {
namespace {

using ingest::Prefix;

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
                  fmt::format("{} is not a time such as 2027-01-05 or {}", ingest::quote(text), kExample));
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
  return {.addresses = Prefix::try_parse(text("victim").value_or(text("prefix").value_or("")), cause),
          .sum = attack.at("sum") == true ? text("rule") : std::nullopt,
          .started = text("started").value_or(""),
          .ended = text("ended")};
}

AttackSearch::AttackSearch(const Request& request, const act::Groups& groups) {
  Request rest;
  for (const auto& [name, value] : request.query) {
    if (name != "count" && request.values(name).size() > 1) {
      throw HttpError(http_status::kMalformed, fmt::format("give {} only once", ingest::quote(name)));
    }
    if (name == "since" || name == "until") {
      (name == "since" ? since_ : until_) = parse_time(value);
    } else if (name == "prefix") {
      prefix_ = parse_prefix(value);
    } else if (name == "group") {
      group_ = value;
    } else {
      rest.query.emplace_back(name, value);
    }
  }
  count_ = rest.count(kDefaultAttackCount, kAttacksKept);
  if (since_ && until_ && *until_ <= *since_) {
    throw HttpError(http_status::kMalformed, "until must be later than since; a day alone stands for its start");
  }
  if (group_ && groups.named(*group_) == nullptr) {
    throw HttpError(http_status::kMalformed, fmt::format("the rules have no group {}", ingest::quote(*group_)));
  }
  for (const act::Group& group : groups) {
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
  if (attack.addresses) {
    return (!prefix_ || overlap(*prefix_, *attack.addresses)) &&
           (!group_ || act::longest_around(members_, *attack.addresses) != nullptr);
  }
  return (!prefix_ || sums_.contains(attack.sum.value_or(""))) && (!group_ || group_ == attack.sum);
}

}  // namespace tallycast::service
