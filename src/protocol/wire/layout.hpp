// How keys, topics, variables and multicast groups map on to each other.
#pragma once

#include <cstdint>
#include <vector>

#include <algorithm>
#include "protocol/wire/entries.hpp"
#include "protocol/wire/sha256.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// A subscription has one bit for each group. With more topics than this, neighbours share a group.
inline constexpr std::uint32_t kTopicGroups = 8192;

/// Throws Error, naming the cause, if they break a limit of the cluster.
void validate_variables(const std::vector<VariableSpec>& variables);

/// What one shard has of a variable, in the numbers of the whole variable.
struct VariablePart {
  KeyRange keys;
  std::uint32_t first_topic = 0;
  std::uint32_t topics = 0;
};
VariablePart part_of(const VariableSpec& variable, std::size_t shard, std::size_t shards);

/// That of one shard has only the shard's keys and topics, numbered from 0. So that every variable keeps its index, one
/// that lies in another shard has a single key here, which nothing uses.
///
/// It never changes, because it has a place from the start for all that may be added. Further keys lie in their
/// variable's last topic. A further variable lies in shard 0, and has only its catch-all topic.
class Layout {
 public:
  explicit Layout(std::vector<VariableSpec> variables, std::uint8_t shard = 0, std::uint8_t shards = 1,
                  const Tuning& tuning = {});

  /// These two describe the variables as the cluster was founded.
  [[nodiscard]] const VariablePart& part_of(std::uint32_t variable) const { return parts_[variable].part; }
  [[nodiscard]] const std::vector<VariableSpec>& variables() const { return variables_; }
  [[nodiscard]] bool is_added(std::uint32_t variable) const { return variable >= parts_.size(); }
  /// All the keys that the shard can come to have, in the numbers of the whole variable.
  [[nodiscard]] KeyRange range_of(std::uint32_t variable) const {
    return is_added(variable) ? range_of_added_ : parts_[variable].range;
  }
  /// Throws Error if there is none.
  [[nodiscard]] std::uint32_t variable_named(std::string_view name) const;
  [[nodiscard]] std::uint32_t topics() const { return first_topic_.back(); }
  /// A variable's catch-all topic may carry any of its keys. These are numbered after all the others.
  [[nodiscard]] Topic catch_all(std::uint32_t variable) const { return Topic{topics() + variable}; }
  [[nodiscard]] bool is_catch_all(Topic topic) const { return raw(topic) >= topics(); }
  [[nodiscard]] std::uint32_t all_topics() const { return topics() + kMaxVariables; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  /// It also covers the tuning that changes what a frame means. With the usual tuning it is the same.
  [[nodiscard]] const Digest& frame_digest() const { return frame_digest_; }
  /// The start of that. Every frame carries it, so that a mismatch is told apart from a forgery.
  [[nodiscard]] std::uint16_t tag() const { return static_cast<std::uint16_t>(load<2>(frame_digest_.data())); }

  [[nodiscard]] Topic topic_of(std::uint32_t variable, Key key) const {
    if (is_added(variable)) {
      return catch_all(variable);
    }
    const Division& division = parts_[variable];
    const std::uint64_t nth = std::uint64_t{std::min(raw(key) + division.part.keys.begin, division.whole_keys - 1)} *
                              division.whole_topics / division.whole_keys;
    return static_cast<Topic>(first_topic_[variable] +
                              (division.part.topics == 0 ? 0 : nth - division.part.first_topic));
  }
  /// These take a topic below all_topics().
  [[nodiscard]] std::uint32_t variable_of(Topic topic) const;
  /// The keys that it had at the founding, and all that it can come to have.
  [[nodiscard]] KeyRange keys_of(Topic topic) const;
  [[nodiscard]] KeyRange reach_of(Topic topic) const;
  [[nodiscard]] std::uint16_t group_of(Topic topic) const {
    return static_cast<std::uint16_t>(raw(topic) / ((all_topics() + kTopicGroups - 1) / kTopicGroups));
  }

 private:
  /// Topics keep the bounds that they have in the whole variable.
  struct Division {
    VariablePart part;
    std::uint32_t whole_keys = 0;
    std::uint32_t whole_topics = 0;
    KeyRange range;
  };

  std::vector<VariableSpec> variables_;
  std::vector<Division> parts_;
  KeyRange range_of_added_;
  /// One more than there are variables.
  std::vector<std::uint32_t> first_topic_{0};
  Digest digest_{};
  Digest frame_digest_{};
};

}  // namespace tallycast
