// What a node asks a switch or a leaf to send it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/frame.hpp"
#include "protocol/wire/layout.hpp"

namespace tallycast {

/// Each of the protocol's own topics has a multicast group to itself, after those of the data.
constexpr std::uint16_t own_group(Topic topic) { return static_cast<std::uint16_t>(kTopicGroups + own_index(topic)); }

/// Where a publisher's tick falls in the interval, in 65,536ths. Any number of publishers is spread evenly.
constexpr std::uint16_t tick_phase(std::size_t publisher) { return static_cast<std::uint16_t>(publisher * 40'503U); }

/// A witness may split its digests over this many topics, so that a publisher need not hear everyone else's.
/// Publishers whose ticks fall together share a topic, because one sync saves the updates of them all.
inline constexpr std::size_t kDigestBlocks = 32;
constexpr Topic digest_topic(std::size_t block) { return own_topic(own_index(kProgressTopic) - kDigestBlocks + block); }
constexpr std::size_t digest_block_of(std::size_t publisher) { return tick_phase(publisher) * kDigestBlocks / 65'536; }
constexpr Topic digest_topic_of(std::size_t publisher) { return digest_topic(digest_block_of(publisher)); }
constexpr bool is_digest_topic(Topic topic) {
  return topic == kDigestTopic || (topic >= digest_topic(0) && topic < digest_topic(kDigestBlocks));
}

/// A set of multicast groups. It is empty at first.
class Subscription {
 public:
  void add_all_data() {
    all_data_ = true;
    data_.clear();
  }
  void add(std::uint16_t group) {
    if (group >= kTopicGroups) {
      set(own_, group - kTopicGroups);
    } else if (!all_data_) {
      set(data_, group);
    }
  }
  void add(Topic own) { add(own_group(own)); }
  void add(const OwnTopicSet& topics) {
    for (std::size_t nth = 0; nth < topics.size(); ++nth) {
      if (topics[nth]) {
        add(own_topic(nth));
      }
    }
  }
  void add(const Subscription& other) {
    unite(own_, other.own_);
    unite(data_, other.data_);
    if (all_data_ || other.all_data_) {
      add_all_data();
    }
  }

  /// Those of its groups from `first` up to, but without, `end`, which must both be the protocol's own topics. Removes
  /// them from this subscription.
  Subscription split_off(Topic first, Topic end) {
    Subscription part;
    const Buffer own = std::exchange(own_, {});
    for (std::size_t nth = 0; nth < own.size() * 8; ++nth) {
      if (has(own, nth)) {
        set(nth >= own_index(first) && nth < own_index(end) ? part.own_ : own_, nth);
      }
    }
    return part;
  }

  /// Its groups' frames that other regions' switches have stamped are wanted too. A node asks one switch for those.
  void add_imports() { imports_ = true; }
  /// Takes that wish out, and returns whether it had it.
  bool split_off_imports() { return std::exchange(imports_, false); }

  [[nodiscard]] bool takes(std::uint16_t group) const {
    return group >= kTopicGroups ? has(own_, group - kTopicGroups) : all_data_ || has(data_, group);
  }
  [[nodiscard]] bool takes(Topic own) const { return takes(own_group(own)); }
  [[nodiscard]] bool takes_data() const { return all_data_ || !data_.empty(); }
  [[nodiscard]] bool empty() const { return !takes_data() && own_.empty(); }
  /// False for one from the network that names groups which cannot exist.
  [[nodiscard]] bool valid() const { return data_.size() <= kTopicGroups / 8 && own_.size() <= kOwnTopicCount / 8; }

  friend auto operator<=>(const Subscription&, const Subscription&) = default;
  static void fields(auto& io, auto& m) { io(m.all_data_, m.imports_, m.data_, m.own_); }

 private:
  static bool has(const Buffer& bits, std::size_t nth) {
    return nth / 8 < bits.size() && ((bits[nth / 8] >> (nth % 8)) & 1U) != 0;
  }
  static void set(Buffer& bits, std::size_t nth) {
    bits.resize(std::max(bits.size(), (nth / 8) + 1));
    bits[nth / 8] |= 1U << (nth % 8);
  }
  static void unite(Buffer& bits, const Buffer& more) {
    bits.resize(std::max(bits.size(), more.size()));
    std::ranges::transform(more, bits, bits.begin(), std::bit_or{});
  }

  bool all_data_ = false;
  bool imports_ = false;
  /// One bit for each group, without trailing zero bytes.
  Buffer data_;
  Buffer own_;
};

}  // namespace tallycast
