#include "detector/inputs/ipfix/ipfix_definitions.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tallycast::detector {
namespace {

/// About what a definition takes in its map, apart from its versions.
constexpr std::size_t kDefinitionBytes = 128;
constexpr std::size_t kMostVersions = 4;
constexpr std::int64_t kPausesUntilLapse = 5;
/// Statements within a shorter time may be one round, from several cards or after a change.
constexpr std::int64_t kLongestRoundMs = 60'000;

}  // namespace

// Some exporters repeat themselves by time and some by datagrams, so it must be overdue by both.
bool FlowDefinitions::Version::has_lapsed(const FlowMoment& moment) const {
  return last.unix_ms - first.unix_ms >= std::max(kLongestRoundMs, 2 * pause_ms) &&
         moment.unix_ms - last.unix_ms > kPausesUntilLapse * pause_ms &&
         moment.nth - last.nth > kPausesUntilLapse * pause_datagrams;
}

std::size_t FlowDefinitions::Definition::bytes() const {
  std::size_t sum = kDefinitionBytes;
  for (const Version& version : versions) {
    sum += sizeof version + version.value.layout.written.size() +
           (version.value.layout.fields.size() * sizeof(FlowTemplate::Field));
  }
  return sum;
}

void FlowDefinitions::define(const Name& name, const Value& value, const FlowOrigin& origin) {
  const FlowMoment& moment = origin.moment;
  const FlowSession& session = *origin.session;
  Definition definition;
  if (auto old = definitions_.extract(name)) {
    definition = std::move(old.mapped());
    quota_.give(definition.bytes());
  }
  definition.last_use = ++uses_;
  std::vector<Version>& versions = definition.versions;
  std::erase_if(versions, [&](const Version& one) { return one.last.stamp < session.born; });

  const auto later = std::ranges::find_if(versions, [&](const Version& one) { return moment.precedes(one.first); });
  Version* const previous = later == versions.begin() ? nullptr : &*std::prev(later);
  if (previous != nullptr && previous->value == value) {
    // It was stated again before the restart was certain.
    previous->first = previous->first.stamp < session.born ? previous->last : previous->first;
    revision_ += previous->first.stamp == previous->last.stamp || previous->last.stamp < origin.newest_birth ? 1 : 0;
    if (previous->last.precedes(moment)) {
      previous->pause_ms = std::max(previous->pause_ms, moment.unix_ms - previous->last.unix_ms);
      previous->pause_datagrams = std::max(previous->pause_datagrams, moment.nth - previous->last.nth);
      previous->last = moment;
    }
  } else if (previous == nullptr || !moment.precedes(previous->last)) {
    versions.insert(later, {value, moment, moment});
    versions.erase(versions.begin(), versions.end() - std::min<std::ptrdiff_t>(std::ssize(versions), kMostVersions));
    ++revision_;
  }

  while (!quota_.take(definition.bytes())) {
    if (definitions_.empty()) {
      return;
    }
    drop_older_half();
  }
  definitions_.emplace(name, std::move(definition));
}

void FlowDefinitions::drop_older_half() {
  std::vector<std::uint64_t> uses;
  std::ranges::transform(std::views::values(definitions_), std::back_inserter(uses), &Definition::last_use);
  const auto middle = uses.begin() + ((std::ssize(uses) - 1) / 2);
  std::ranges::nth_element(uses, middle);
  std::erase_if(definitions_, [&](const auto& one) {
    const bool is_older = one.second.last_use <= *middle;
    quota_.give(is_older ? one.second.bytes() : 0);
    return is_older;
  });
}

FlowDefinitions::History FlowDefinitions::find(const FlowSession& session, Key key) {
  key.session = session.id;
  const auto found = definitions_.find({key, {}});
  return found == definitions_.end() ? History() : use(found->second, session);
}

std::vector<const FlowDefinitions::Version*> FlowDefinitions::templates_of(const FlowSession& session) const {
  std::vector<const Version*> found;
  const auto first = definitions_.lower_bound({{session.id, Subject::kTemplate}, {}});
  for (const auto& [name, definition] :
       std::ranges::subrange(first, definitions_.lower_bound({{session.id, Subject::kBoot}, {}}))) {
    const bool is_of_port = session.version != kIpfix || name.first.input == session.port;
    if (is_of_port && !definition.versions.empty() && definition.versions.back().last.stamp >= session.born) {
      found.push_back(&definition.versions.back());
    }
  }
  return found;
}

FlowDefinitions::History FlowDefinitions::use(Definition& definition, const FlowSession& session) {
  const auto is_alive = [&](const Version& one) { return one.last.stamp >= session.born; };
  const History history(std::ranges::find_if(definition.versions, is_alive), definition.versions.end());
  definition.last_use = history.empty() ? definition.last_use : ++uses_;
  return history;
}

const FlowDefinitions::Version& FlowDefinitions::at(History history, const FlowMoment& moment) {
  return *std::prev(
      std::find_if(history.begin() + 1, history.end(), [&](const Version& one) { return moment.precedes(one.first); }));
}

}  // namespace tallycast::detector
