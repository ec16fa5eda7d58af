#include "protocol/state/layout.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

Layout::Layout(std::vector<VariableSpec> variables) : variables_(std::move(variables)) {
  Buffer description;
  for (const VariableSpec& variable : variables_) {
    first_topic_.push_back(first_topic_.back() + variable.topics);
    Writer{description}(Buffer(variable.name.begin(), variable.name.end()), variable.keys, variable.topics,
                        Buffer(variable.schema.begin(), variable.schema.end()));
  }
  digest_ = sha256(description);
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
  const VariableSpec& spec = variables_[variable];
  if (spec.topics == 1 || is_catch_all(topic)) {
    return {0, spec.keys};
  }
  const auto first_key = [&spec](std::uint64_t nth) {
    return static_cast<std::uint32_t>(((nth * spec.keys) + spec.topics - 1) / spec.topics);
  };
  const std::uint32_t nth = raw(topic) - first_topic_[variable];
  return {first_key(nth), first_key(nth + 1)};
}

}  // namespace tallycast
