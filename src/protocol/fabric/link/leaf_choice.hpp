// Which leaf a node takes its frames from.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "protocol/fabric/link/contact.hpp"

namespace tallycast {

/// One bit for each switch.
using SwitchSet = std::uint16_t;
static_assert(kMaxSwitches <= 16);

/// The leaf that a replica, or a leaf of the second tier, prefers. Only if there are leaves.
NodeId home_leaf(const Cluster& cluster, NodeId node);
/// The leaves that a node may take its frames from, which are all in its region. None if it takes them from the
/// switches.
std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node);

/// A node uses its home leaf unless that is lost, or lacks a switch that another leaf brings. It keeps in touch with
/// one more leaf, its standby, which is where it goes next.
class LeafChoice {
 public:
  /// What the node knows from its own dealings with the switches.
  struct Outlook {
    Duration timeout{};
    /// The switches that answer this node promptly. If it cannot hear one, no leaf is to blame for lacking it.
    SwitchSet prompt = 0;
    /// Those that have answered since the leaf was found to lack them, so that another leaf may do better.
    SwitchSet confirmed = 0;
    /// Some answers of those that are prompt have lately been lost.
    bool is_lossy = false;
  };

  /// Only for a node that has usable leaves.
  LeafChoice(Context& context, std::uint64_t run);

  void subscribe(const Subscription& subscription);
  /// For each frame that a leaf brings.
  void hear(NodeId from, Time now);
  /// A leaf has brought an update. If it is a new source, it has subscribed upstream, and the old one can be let go.
  void on_update(NodeId from, Time now) {
    overlap_until_ = from == source() && overlap_until_ != kNever ? now : overlap_until_;
  }
  /// At a leaf: these switches' frames have lately come too slowly by this way.
  void set_late(SwitchSet late, Time now) { learn(unheard_, late, now); }
  /// Something that should have come through the leaf is overdue.
  void suspect(Time now) { source_.expect_by(now); }
  void on_welcome(NodeId from, const Welcome& welcome, const Outlook& outlook, Time now);
  Time poll(const Outlook& outlook, Time now);

  [[nodiscard]] NodeId source() const { return source_.node(); }
  /// The source, unless it is another host's leaf.
  [[nodiscard]] std::optional<NodeId> shared() const { return is_near_ ? std::optional(source()) : std::nullopt; }
  [[nodiscard]] bool is_up(Duration timeout, Time now) const { return source_.is_up(timeout, now); }
  [[nodiscard]] bool is_suspected() const { return source_.state() == Contact::State::kSuspected; }
  /// Whether there is another leaf to go to.
  [[nodiscard]] bool has_choice() const { return leaves_.size() > 1; }
  /// The switches that the source last said it cannot hear.
  [[nodiscard]] SwitchSet unheard() const { return unheard_; }
  /// Those, and the ones whose frames it brings late.
  [[nodiscard]] SwitchSet lacks() const { return unheard_ | late_; }
  [[nodiscard]] Time lacks_since() const { return lacks_since_; }

 private:
  void learn(SwitchSet unheard, SwitchSet late, Time now);
  /// How long the source may be silent before it is suspected.
  [[nodiscard]] Duration patience() const;
  /// Keeps in touch with the home leaf while away, and with a standby other than `avoided` if there is one.
  void arrange(std::optional<NodeId> avoided);
  [[nodiscard]] std::optional<NodeId> choose_standby(std::optional<NodeId> avoided);
  [[nodiscard]] bool had_better_wait(NodeId other, const Outlook& outlook, Time now) const;
  /// How much longer trouble must last before it leaves its source.
  [[nodiscard]] Duration hesitation(Time now) const;
  /// Makes `to`, which is one of the two other contacts, the source. Returns the old source.
  Contact move(std::optional<Contact>& to, Time now);
  void fail_over(Time now);
  void replace_standby(Time now);

  Context* context_;
  std::uint64_t run_;
  std::vector<NodeId> leaves_;
  NodeId home_;
  /// What it takes from the source, and what from the others.
  Subscription whole_;
  Contact source_;
  bool is_near_ = true;
  /// Only while the source is another leaf.
  std::optional<Contact> at_home_;
  /// Never the home leaf.
  std::optional<Contact> standby_;
  /// The leaves that have been left since all was last well. Every other is tried before one of these.
  std::set<NodeId> tried_;
  /// Until then the standby, which was the source, still sends everything, while the new source subscribes upstream.
  Time overlap_until_ = kNever;
  Time moved_at_ = kLongAgo;
  /// The leaf that it has left for lateness may not yet know that it is late.
  Time stays_until_ = kLongAgo;
  Time wary_until_ = kLongAgo;
  SwitchSet unheard_ = 0;
  SwitchSet late_ = 0;
  Time lacks_since_ = kLongAgo;
  /// Moves since a leaf was last heard. Each makes the node wait longer for the next leaf.
  unsigned failovers_ = 0;
};

}  // namespace tallycast
