// Which leaf or stand-in a node takes its frames from, and staying subscribed there.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/sync/crowd.hpp"
#include "protocol/sync/greeter.hpp"

namespace tallycast {

/// The leaves that a node may take its frames from. None if it takes them from the switches.
std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node);

/// A node prefers its home leaf, then the stand-ins of its crowd in their order, and then any other leaf.
class LeafChoice {
 public:
  /// What the node knows from its own dealings with the switches.
  struct Outlook {
    Duration timeout{};
    /// The leaf lacks a switch that has answered this node since, so that another leaf may do better.
    bool falls_short = false;
    /// At a leaf: how late its newest frame is.
    std::optional<Duration> late;
  };

  /// Only for a node that has usable leaves. The greeter must outlive it.
  LeafChoice(Context& context, const Greeter& greeter);

  /// For each frame that a leaf brings.
  void hear(Time now) {
    heard_ = now;
    attempts_ = 0;
  }
  /// A switch has returned one of this node's frames.
  void on_echo(Time now) { echoed_ = echoed_ <= heard_ ? now : echoed_; }
  /// `lead` is how much later this node's newest frame is than the one that the answer names.
  void on_welcome(NodeId from, const PartialWelcome& welcome, Duration lead, const Outlook& outlook, Time now);
  void stand_in(bool serving) { serving_ = serving; }
  void resubscribe(Time now) { hello_due_ = now; }
  Time poll(const Outlook& outlook, Time now);

  /// Who copies frames to this node and its neighbours. Nobody if it has a leaf to itself.
  [[nodiscard]] std::optional<NodeId> copier() const;
  /// One bit for each switch that the leaf last said it cannot hear, and since when it has said so.
  [[nodiscard]] std::uint16_t lacks() const { return lacks_; }
  [[nodiscard]] Time lacks_since() const { return lacks_since_; }
  /// When a leaf last brought a frame or an answer.
  [[nodiscard]] Time last_word() const { return std::max(answered_, heard_); }

 private:
  void learn_lacks(std::uint16_t unheard, Time now);
  [[nodiscard]] bool is_at_stand_in() const { return role_of(source_) == Role::kReplica; }
  [[nodiscard]] bool is_abroad() const { return source_ != home_ && !is_at_stand_in(); }
  [[nodiscard]] bool falls_short(const Outlook& outlook, Time now) const;
  [[nodiscard]] std::span<const NodeId> preferred_stand_ins() const;
  /// Whether one that has answered, and is no worse, is preferred to the present source.
  [[nodiscard]] bool would_return(NodeId to, Time sent, Duration timeout, Time now) const;
  [[nodiscard]] Time silent_at() const;
  void renew(Time now);
  Time look_around(const Outlook& outlook, Time now);
  [[nodiscard]] NodeId next_source() const;
  [[nodiscard]] NodeId other_leaf(bool first_try) const;
  void move(NodeId to, Time now);

  Context* context_;
  const Greeter* greeter_;
  bool serving_ = false;
  std::vector<NodeId> leaves_;
  Crowd crowd_;
  NodeId home_;
  NodeId source_;
  Time heard_ = kLongAgo;
  /// When the first echo since then came from a switch.
  Time echoed_ = kLongAgo;
  /// When it was last asked because of its silence, and when it last answered any Hello.
  Time asked_ = kLongAgo;
  Time answered_ = kLongAgo;
  Time moved_at_ = kLongAgo;
  Time hello_due_ = kLongAgo;
  Time look_due_ = kLongAgo;
  /// Since when the source has fallen short, and when a stand-in last answered.
  Time short_since_ = kNever;
  Time stand_in_answered_ = kLongAgo;
  std::uint16_t lacks_ = 0;
  Time lacks_since_ = kLongAgo;
  /// Moves to another leaf since one last brought a frame.
  unsigned attempts_ = 0;
};

}  // namespace tallycast
