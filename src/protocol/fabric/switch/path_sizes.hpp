// Which sizes of datagram the path to each port carries.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// The routes at its two ends say nothing of a path's middle, which may drop large datagrams in silence. So a switch or
/// a leaf probes with the largest that it would send. While that is unanswered, smaller probes go with it. Only their
/// answers count against a size, since a port that answers nothing may just be busy, and small trunks would add to
/// that.
class PathSizes {
 public:
  /// `kind` is that of its lane's probes. The context must outlive it.
  PathSizes(Context& context, Kind kind) : context_(&context), kind_(kind) {}

  /// For each Hello, with what that says of the port's routes. Sends the probes that are due. Returns the size up to
  /// which frames may share a datagram. At a replica they do so only if it `takes_updates`.
  std::size_t on_hello(NodeId port, std::uint16_t route_bytes, Time now, bool takes_updates = false);
  /// For an admitted frame of its kind.
  void on_frame(const Frame& frame, Time now);
  /// Names the ports whose path does not even carry `datagram_bytes`.
  void add_problems(std::vector<std::string>& problems, Time now) const;

 private:
  struct Path {
    /// What the routes and the settings allow, and no less than `datagram_bytes`.
    std::size_t largest = 0;
    Time probed = kLongAgo;
    /// When the last probe of that size left that was answered.
    Time proved = kLongAgo;
    /// The same for one of any size.
    Time answered = kLongAgo;
    /// The rounds of probes of which only smaller ones have come back, since one of that size or of `datagram_bytes`.
    unsigned without_largest = 0;
    unsigned without_full = 0;
  };

  void probe(NodeId port, Path& path, Time now);

  Context* context_;
  Kind kind_;
  /// By node id.
  std::vector<Path> paths_{kNodeIds};
};

}  // namespace tallycast
