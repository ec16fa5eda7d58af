// Which leaf a node takes its frames from, and staying subscribed there.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "state/context.hpp"
#include "sync/greeter.hpp"
#include "sync/leaf_patience.hpp"

namespace tallycast {

/// The leaves that a node may take its frames from. None if it takes them from the switches.
std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node);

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

  /// Only for a node that has usable leaves.
  LeafChoice(Context& context, Greeter greeter);

  /// For each frame that a leaf brings.
  void hear(Time now) {
    heard_ = now;
    attempts_ = 0;
  }
  /// A switch has returned one of this node's frames.
  void on_echo(Time now) { echoed_ = echoed_ <= heard_ ? now : echoed_; }
  /// `lead` is how much later this node's newest frame is than the one that the answer names.
  void on_welcome(NodeId from, const PartialWelcome& welcome, Duration lead, const Outlook& outlook, Time now);
  void ask_at_once(Time now) { hello_due_ = std::min(hello_due_, now); }
  Time poll(const Outlook& outlook, Time now);

  /// The leaf, if it is the one that this node tries first.
  [[nodiscard]] std::optional<NodeId> at_home() const { return source_ == home_ ? std::optional(home_) : std::nullopt; }
  /// One bit for each switch that the leaf last said it cannot hear, and since when it has said so.
  [[nodiscard]] std::uint16_t lacks() const { return lacks_; }
  [[nodiscard]] Time lacks_since() const { return lacks_since_; }
  /// When a leaf last brought a frame or an answer.
  [[nodiscard]] Time last_word() const { return std::max(answered_, heard_); }

 private:
  void learn_lacks(std::uint16_t unheard, Time now);
  [[nodiscard]] bool falls_short(const Outlook& outlook, Time now) const;
  [[nodiscard]] Time silent_at() const;
  Time compare(std::optional<Duration> late, Time now);
  [[nodiscard]] NodeId other_leaf(bool prefer_this_host) const;
  void move(NodeId to, Time now);

  Context* context_;
  Greeter greeter_;
  std::vector<NodeId> leaves_;
  LeafPatience patience_;
  NodeId home_;
  NodeId source_;
  Time heard_ = kLongAgo;
  /// When the first echo since then came from a switch.
  Time echoed_ = kLongAgo;
  /// When it was last asked because of its silence, and when it last answered any Hello.
  Time asked_ = kLongAgo;
  Time answered_ = kLongAgo;
  /// When this node had last read all that had come. An answer may have lain unread since.
  Time looked_at_ = kLongAgo;
  Time moved_at_ = kLongAgo;
  Time hello_due_ = kLongAgo;
  Time comparison_due_ = kLongAgo;
  std::uint16_t lacks_ = 0;
  Time lacks_since_ = kLongAgo;
  /// Moves since a leaf last brought a frame.
  unsigned attempts_ = 0;
};

}  // namespace tallycast
