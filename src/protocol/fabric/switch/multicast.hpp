// The multicast table, and the copying of a batch of frames to its ports.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "protocol/fabric/switch/batches.hpp"
#include "protocol/fabric/switch/trains.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// A frame on its way out.
struct Departure {
  Bytes frame;
  std::uint16_t group = 0;
  /// Only for the ports that have asked for imports, and so never for another switch.
  bool is_imported = false;
};

class Multicast {
 public:
  explicit Multicast(Context& context);

  /// For the control plane. Subscriptions lapse unless they are renewed.
  void subscribe(NodeId port, const Hello& hello, std::size_t trunk_bytes, Time now);
  void expire(Time now);

  /// All that any port wants.
  [[nodiscard]] const Subscription& wanted() {
    regroup();
    return wanted_;
  }
  /// The part of that which replicas and leaves want. Witnesses and switches go to each frame's source themselves.
  [[nodiscard]] const Subscription& wanted_below() {
    regroup();
    return wanted_below_;
  }
  /// Returns when it must be called again, even with no frames, to send what it has let gather.
  Time send(std::span<const Departure> batch, Time now);
  /// Tells every subscriber which switches this leaf cannot hear.
  void announce(std::uint16_t unheard);

 private:
  struct Port {
    Subscription subscription;
    Time renewed = kLongAgo;
    std::uint64_t run = 0;
    std::int64_t sent_ns = 0;
    std::size_t trunk_bytes = 0;
  };

  /// Ports that get the same trains. A port is in one audience for its rollups and one for the rest, so that each kind
  /// has trains of its own and those are made once for all.
  struct Audience {
    TrafficClass traffic_class{};
    /// Its replicas read digests only at their ticks, so those may wait to share a send with a rollup's pages.
    /// At a leaf the pages wait too. A queue before it takes their trains apart, and to copy each part to every replica
    /// would cost a host the more, the further behind it is.
    bool gathers = false;
    std::size_t trunk_bytes = 0;
    bool is_far = false;
    bool takes_imports = false;
    Subscription subscription;
    friend auto operator<=>(const Audience&, const Audience&) = default;
  };

  struct Members {
    std::shared_ptr<const std::vector<NodeId>> ports;
    /// Frames that are gathering, end to end, and when they leave.
    Buffer gathered;
    Time due = kNever;
  };

  void regroup();
  /// Sends `chosen_`, and then empties it.
  void send_chosen(const Audience& audience, const Members& members);
  void send_gathered(const Audience& audience, Members& members);

  Context* context_;
  Duration patience_;
  Time pages_left_at_ = kLongAgo;
  /// By node id.
  std::vector<Port> ports_;
  /// In the order of sending.
  std::map<Audience, Members> audiences_;
  Subscription wanted_;
  Subscription wanted_below_;
  bool changed_ = false;
  Time expiry_due_ = kLongAgo;
  std::vector<Bytes> chosen_;
};

}  // namespace tallycast
