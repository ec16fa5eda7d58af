#include "detector/attacks/action_notes.hpp"

#include <algorithm>

#include "detector/actor/alert_json.hpp"

namespace tallycast::detector {
namespace {

/// Long enough for the last of the actors to act on a short alert.
constexpr Duration kBanMayCome = std::chrono::seconds(4);
/// Attacks that ended before that are looked at only this often.
constexpr Duration kBetweenRounds = std::chrono::milliseconds(500);

void add_actions(Json& actions, const Ban& ban) {
  const auto note = [&](const Json& action) {
    if (actions.size() < 2 * kMostNoted && std::ranges::count(actions, action) == 0) {
      actions.push_back(action);
    }
  };
  const std::string prefix = ban.prefix.to_string();
  note({{"action", "ban"}, {"prefix", prefix}});
  if (ban.blackholed) {
    note({{"action", "blackhole"}, {"prefix", prefix}});
  }
  if (ban.diverted) {
    note({{"action", "divert"}, {"prefix", prefix}, {"response", ban.response}});
  }
  for (const TrafficKind& filter : ban.filters) {
    note({{"action", "flowspec"}, {"prefix", prefix}, {"filter", kind_json(filter)}});
  }
}

class BanFinder {
 public:
  BanFinder(std::span<const Ban> bans, const Groups& groups) : bans_(bans), groups_(&groups) {
    for (const Ban& ban : bans) {
      lengths_.insert(ban.prefix.length());
    }
  }

  /// A prefix's own ban, and those around it that floods have caused or that divert it. For a sum, its diversions.
  [[nodiscard]] std::vector<const Ban*> of(const ActionNotes::Convicted& convicted) const {
    std::vector<const Ban*> found;
    for (const Prefix& prefix : convicted.prefixes) {
      for (auto length = lengths_.lower_bound(prefix.length()); length != lengths_.end(); ++length) {
        const Prefix around(prefix.address(), *length);
        const auto ban = std::ranges::lower_bound(bans_, around, {}, &Ban::prefix);
        if (ban != bans_.end() && ban->prefix == around && (around == prefix || !ban->by_hand || ban->diverted)) {
          found.push_back(&*ban);
        }
      }
    }
    if (const Group* const group = convicted.sum.empty() ? nullptr : groups_->named(convicted.sum)) {
      for (const Ban& ban : bans_) {
        const auto overlaps = [&](const Prefix& it) { return it.contains(ban.prefix) || ban.prefix.contains(it); };
        if (ban.diverted && ban.response == group->on_sum && std::ranges::any_of(group->prefixes, overlaps)) {
          found.push_back(&ban);
        }
      }
    }
    return found;
  }

 private:
  std::span<const Ban> bans_;
  const Groups* groups_;
  std::set<unsigned, std::greater<>> lengths_;
};

}  // namespace

void ActionNotes::follow(std::uint64_t serial, const std::string& subject, Convicted convicted, Time now) {
  if (Followed& followed = followed_[subject]; serial >= followed.serial) {
    followed = {serial, std::move(convicted), now,
                serial == followed.serial ? std::move(followed.actions) : Json::array()};
  }
}

void ActionNotes::note(std::span<const Ban> bans, const Groups& groups, AttackHistory& history, Time now) {
  const bool is_round = now >= next_round_;
  next_round_ = is_round ? now + kBetweenRounds : next_round_;
  const BanFinder finder(bans, groups);
  for (auto next = followed_.begin(); next != followed_.end();) {
    const auto place = next++;
    auto& [serial, convicted, renewed, actions] = place->second;
    const bool is_old = now - renewed > kBanMayCome;
    if (is_old && !is_round) {
      continue;
    }
    const std::vector<const Ban*> found = finder.of(convicted);
    if (is_old && (std::ranges::all_of(found, &Ban::by_hand) || !history.would_keep(serial))) {
      followed_.erase(place);
      continue;
    }
    const std::size_t before = actions.size();
    for (const Ban* ban : found) {
      add_actions(actions, *ban);
    }
    if (actions.size() != before) {
      history.add_actions(serial, actions);
    }
  }
}

}  // namespace tallycast::detector
