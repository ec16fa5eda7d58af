#include "sim/world/audit.hpp"

#include "protocol/base/prefetch.hpp"

namespace tallycast::sim {
namespace {

/// A publisher that has said nothing for this long must be named, however short a time the reader has run.
constexpr Duration kSurelyNamed = 400ms;
constexpr std::size_t kManyUpdates = 256;
constexpr std::size_t kUpdatesAhead = 8;

/// Returns the variables and keys that it has added to. In a large cluster the same keys come from hundreds of
/// publishers, and each is then given only once.
std::vector<std::pair<std::uint32_t, Key>> add_updates(std::span<const History::Published* const> updates,
                                                       std::vector<std::vector<Counts>>& by_variable) {
  std::vector<std::pair<std::uint32_t, Key>> keys;
  std::vector<bool> seen(updates.size() > kManyUpdates && !by_variable.empty() ? by_variable[0].size() : 0);
  for (std::size_t nth = 0; nth < updates.size(); ++nth) {
    prefetch_all(std::span(updates[std::min(nth + kUpdatesAhead, updates.size() - 1)]->entries));
    const std::uint32_t variable = updates[nth]->variable;
    for (const auto& [key, counts] : updates[nth]->entries) {
      if (variable >= by_variable.size() || raw(key) >= by_variable[variable].size()) {
        by_variable.resize(std::max<std::size_t>(by_variable.size(), variable + 1));
        by_variable[variable].resize(raw(key) + 1);
      }
      by_variable[variable][raw(key)] += counts;
      if (variable > 0 || raw(key) >= seen.size()) {
        keys.emplace_back(variable, key);
      } else if (!seen[raw(key)]) {
        seen[raw(key)] = true;
        keys.emplace_back(variable, key);
      }
    }
  }
  return keys;
}

}  // namespace

Audit::Audit(History& history, const Context& context, std::unique_ptr<Holdings> holdings)
    : history_(&history), context_(&context), holdings_(std::move(holdings)) {}

std::size_t Audit::applied(const UpdateId& life) const {
  const std::uint64_t number = holdings_->number_of(life);
  return number == 0 ? 0 : history_->count_of(number);
}

void Audit::compare(std::uint32_t variable, Key key) const {
  if (!subscribed(variable, key)) {
    return;
  }
  const Counts has = holdings_->total(variable, key);
  if (const Counts right = expected_[variable][raw(key)]; has != right) {
    throw Violation("P1", "{} has ({}, {}) for key {}, and its updates add up to ({}, {})", name(), has.bytes,
                    has.packets, raw(key), right.bytes, right.packets);
  }
}

void Audit::check_recent() {
  // Most clients in a large cluster never read a total, and so never need these.
  while (expected_.size() < context_->layout.variables().size()) {
    const KeyRange keys = context_->layout.part_of(expected_.size()).keys;
    expected_.emplace_back(keys.end - keys.begin);
  }
  std::vector<const History::Published*> added;
  for (const UpdateId& id : holdings_->positions()) {
    const std::size_t count = history_->count_of(id.number);
    const std::size_t before = std::exchange(counted_[{id.publisher, id.life}], count);
    if (count == before) {
      continue;
    }
    const std::vector<History::Published>& updates = history_->stream(id).updates;
    if (count < before || count > updates.size()) {
      throw Violation("P1", "{} has gone back, or past what was published, to {}", name(), name_of(id));
    }
    if (before == 0) {
      check_order(id);
    }
    history_->require_whole_calls(id, [this](Topic topic) { return !holdings_->skips(topic); });
    for (const History::Published& update : std::span(updates).subspan(before, count - before)) {
      if (!holdings_->skips(update.topic)) {
        added.push_back(&update);
      }
    }
  }
  for (const auto& [variable, key] : add_updates(added, expected_)) {
    compare(variable, key);
  }
}

bool Audit::every_key(const std::function<bool(std::uint32_t variable, Key key)>& holds) const {
  const Layout& layout = context_->layout;
  for (std::uint32_t variable = 0; variable < std::max(layout.variables().size(), expected_.size()); ++variable) {
    const KeyRange first = layout.is_added(variable) ? KeyRange{} : layout.part_of(variable).keys;
    const std::size_t keys = variable < expected_.size() ? expected_[variable].size() : first.end - first.begin;
    for (std::uint32_t key = 0; key < keys; ++key) {
      if (subscribed(variable, Key{key}) && !holds(variable, Key{key})) {
        return false;
      }
    }
  }
  return true;
}

void Audit::check_all() {
  check_recent();
  std::ignore = every_key([this](std::uint32_t variable, Key key) {
    compare(variable, key);
    return true;
  });
}

bool Audit::agrees_with(const Audit& full) const {
  return every_key([&](std::uint32_t variable, Key key) {
    return holdings_->total(variable, key) == full.holdings_->total(variable, key);
  });
}

void Audit::check_order(const UpdateId& id) {
  for (const auto& [life, stream] : history_->lives_of(id.publisher)) {
    if (const UpdateId earlier{id.publisher, life, 0}; life < id.life) {
      history_->on_overtaken(earlier, applied(earlier));
    }
  }
}

void Audit::on_applied(const AppliedUpdate& update) {
  const std::uint64_t before = std::exchange(reported_[{update.id.publisher, update.id.life}], update.id.number);
  if (update.id.number <= before) {
    throw Violation("P2", "{} applies {} after number {}", name(), name_of(update.id), before);
  }
  if (before == 0) {
    check_order(update.id);
  }
}

bool Audit::has(const History::Event& event) const { return holdings_->skips(event.topic) || has(event.id); }

void Audit::require(const std::vector<History::Event>& events, std::size_t& next, Time before,
                    std::string_view promise) {
  for (; next < events.size() && events[next].at < before; ++next) {
    if (!has(events[next])) {
      throw Violation(promise, "{} lacks update {} of {:.3f} ms, and should have all before {:.3f} ms", name(),
                      name_of(events[next].id), to_ms(events[next].at.time_since_epoch()),
                      to_ms(before.time_since_epoch()));
    }
  }
}

void Audit::require_age(const World& world, const LocalClock& clock, const Freshness& freshness,
                        Duration stamped_bound) {
  if (freshness.age) {
    require_saved(clock.real(clock.local(world.now()) - *freshness.age), "P4");
  }
  if (freshness.fresh) {
    require_saved(world.now() - context_->cluster.tuning.freshness_bound, "P4");
    require_stamped(world.flawless ? world.now() - stamped_bound : kLongAgo, "P4");
    require_publishers(freshness, world.now());
  }
}

void Audit::require_publishers(const Freshness& freshness, Time now) const {
  const Cluster& cluster = context_->cluster;
  double publishers = 0;
  double missing = 0;
  const auto listed = static_cast<std::uint16_t>(cluster.replicas.size());
  for (std::uint16_t publisher = 0; publisher < listed; ++publisher) {
    if (cluster.replicas[publisher].retired) {
      continue;
    }
    const bool silent = std::ranges::binary_search(freshness.silent_publishers, publisher);
    if (!silent && history_->last_sign_of(publisher) < now - kSurelyNamed) {
      throw Violation("P4", "{} gives a fresh answer that does not name replica {} as silent", name(), publisher);
    }
    ++publishers;
    missing += silent || std::ranges::binary_search(freshness.holding_publishers, publisher) ? 1 : 0;
  }
  if (missing > cluster.tuning.max_silent_share * publishers) {
    throw Violation("P4", "{} gives a fresh answer that lacks the counts of {} of {} publishers", name(), missing,
                    publishers);
  }
}

std::string Audit::describe() const {
  std::string text;
  for (const UpdateId& position : holdings_->positions()) {
    text += fmt::format(" {}{}", name_of(position), holdings_->lacks(position));
  }
  return text;
}

bool Audit::has_all_saved(Time before) {
  for (; awaited_ < history_->saved.size() && history_->saved[awaited_].at < before; ++awaited_) {
    const History::Event& event = history_->saved[awaited_];
    if (!has(event) && !history_->stream(event.id).updates[history_->count_of(event.id.number) - 1].entries.empty()) {
      return false;
    }
  }
  return true;
}

}  // namespace tallycast::sim
