#include "protocol/wire/layout.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

/// The least number that floor(n * parts / size) puts in part `nth` or later.
std::uint32_t first_of(std::uint64_t nth, std::uint64_t size, std::uint64_t parts) {
  return static_cast<std::uint32_t>(((nth * size) + parts - 1) / parts);
}

}  // namespace

VariablePart part_of(const VariableSpec& variable, std::size_t shard, std::size_t shards) {
  const auto first_topic = [&](std::size_t of) {
    return variable.topics < shards && of > 0 ? variable.topics : first_of(of, variable.topics, shards);
  };
  const std::uint32_t first = first_topic(shard);
  const std::uint32_t end = first_topic(shard + 1);
  return {{first_of(first, variable.keys, variable.topics), first_of(end, variable.keys, variable.topics)},
          first,
          end - first};
}

Layout::Layout(std::vector<VariableSpec> variables, std::uint8_t shard, std::uint8_t shards, const Tuning& tuning)
    : variables_(std::move(variables)), range_of_added_{shard == 0 ? 0 : tuning.most_keys, tuning.most_keys} {
  Buffer description;
  for (VariableSpec& variable : variables_) {
    Writer{description}(Buffer(variable.name.begin(), variable.name.end()), variable.keys, variable.topics,
                        Buffer(variable.schema.begin(), variable.schema.end()));
    const VariablePart part = tallycast::part_of(variable, shard, shards);
    const auto opened = [&](std::uint32_t bound) {
      return bound == variable.keys ? std::max(bound, tuning.most_keys) : bound;
    };
    parts_.push_back({part, variable.keys, variable.topics, {opened(part.keys.begin), opened(part.keys.end)}});
    variable.keys = std::max(part.keys.end - part.keys.begin, 1U);
    variable.topics = std::max(part.topics, 1U);
    first_topic_.push_back(first_topic_.back() + variable.topics);
  }
  // A cluster of one shard keeps the digest that its folders had before there were shards.
  if (shards > 1) {
    Writer{description}(shard, shards);
  }
  digest_ = sha256(description);
  if (tuning.counters_start != 0 || tuning.most_keys != kMaxKeys) {
    Writer{description}(tuning.counters_start, tuning.most_keys);
  }
  frame_digest_ = sha256(description);
}

std::uint32_t Layout::variable_named(std::string_view name) const {
  const auto found = std::ranges::find(variables_, name, &VariableSpec::name);
  if (found == variables_.end()) {
    throw Error("the cluster has no variable named \"" + std::string(name) + "\"");
  }
  return static_cast<std::uint32_t>(found - variables_.begin());
}

std::uint32_t Layout::variable_of(Topic topic) const {
  if (is_catch_all(topic)) {
    return raw(topic) - topics();
  }
  std::uint32_t variable = 0;
  while (first_topic_[variable + 1] <= raw(topic)) {
    ++variable;
  }
  return variable;
}

KeyRange Layout::keys_of(Topic topic) const {
  const std::uint32_t variable = variable_of(topic);
  if (is_added(variable)) {
    return {};
  }
  const VariableSpec& spec = variables_[variable];
  if (spec.topics == 1 || is_catch_all(topic)) {
    return {0, spec.keys};
  }
  const auto& [part, whole_keys, whole_topics, range] = parts_[variable];
  const std::uint32_t nth = raw(topic) - first_topic_[variable] + part.first_topic;
  return {first_of(nth, whole_keys, whole_topics) - part.keys.begin,
          first_of(nth + 1, whole_keys, whole_topics) - part.keys.begin};
}

KeyRange Layout::reach_of(Topic topic) const {
  const std::uint32_t variable = variable_of(topic);
  const KeyRange keys = keys_of(topic);
  const KeyRange range = range_of(variable);
  const bool is_last = is_catch_all(topic) || raw(topic) + 1 == first_topic_[variable + 1];
  return {keys.begin, is_last ? std::max(keys.end, range.end - range.begin) : keys.end};
}

}  // namespace tallycast
