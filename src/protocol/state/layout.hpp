// How keys, topics, variables and multicast groups map on to each other.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/wire/entries.hpp"
#include "protocol/wire/signer.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// A subscription has one bit for each group. With more topics than this, neighbours share a group.
inline constexpr std::uint32_t kTopicGroups = 8192;

class Layout {
 public:
  explicit Layout(std::vector<VariableSpec> variables);

  [[nodiscard]] const std::vector<VariableSpec>& variables() const { return variables_; }
  /// Throws Error if there is none.
  [[nodiscard]] std::uint32_t variable_named(std::string_view name) const;
  [[nodiscard]] std::uint32_t topics() const { return first_topic_.back(); }
  /// A variable's catch-all topic may carry any of its keys. These are numbered after all the others.
  [[nodiscard]] Topic catch_all(std::uint32_t variable) const { return Topic{topics() + variable}; }
  [[nodiscard]] bool is_catch_all(Topic topic) const { return raw(topic) >= topics(); }
  [[nodiscard]] std::uint32_t all_topics() const { return topics() + static_cast<std::uint32_t>(variables_.size()); }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  /// The start of the digest. Every frame carries it, so that a mismatch is told apart from a forgery.
  [[nodiscard]] std::uint16_t tag() const { return static_cast<std::uint16_t>(load<2>(digest_.data())); }

  [[nodiscard]] Topic topic_of(std::uint32_t variable, Key key) const {
    const VariableSpec& spec = variables_[variable];
    return static_cast<Topic>(first_topic_[variable] + (std::uint64_t{raw(key)} * spec.topics / spec.keys));
  }
  /// These take a topic below all_topics().
  [[nodiscard]] std::uint32_t variable_of(Topic topic) const;
  [[nodiscard]] KeyRange keys_of(Topic topic) const;
  [[nodiscard]] std::uint16_t group_of(Topic topic) const {
    return static_cast<std::uint16_t>(raw(topic) / ((all_topics() + kTopicGroups - 1) / kTopicGroups));
  }

 private:
  std::vector<VariableSpec> variables_;
  /// One more than there are variables.
  std::vector<std::uint32_t> first_topic_{0};
  Digest digest_{};
};

}  // namespace tallycast
