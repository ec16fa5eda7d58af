// Keeps two replicas on one host from reading the same packets, while they go by different files.
#pragma once

#include <string>
#include <string_view>

#include <atomic>
#include <functional>
#include <optional>
#include <thread>
#include "runtime/os/descriptor.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// The sole right among a cluster's replicas to read an interface, until the result is closed or its process ends.
/// Throws Error while another has that, or the right to one that sees the same packets.
Descriptor claim_interface(std::string_view cluster, const std::string& interface);

/// Passes a claim to the interface's next reader. Both then have a capture open, and the kernel gives a frame the same
/// timestamp in each, so one moment of the wall clock divides the frames between them.
class InterfaceOffer {
 public:
  /// Tells the next reader that moment. False if it has stopped waiting.
  using Tell = std::function<bool(Duration stamp)>;
  /// Is called on the offer's own thread, and returns whether it has told.
  using LetGo = std::function<bool(const Tell&)>;

  /// The claim must outlive it. `capture` is the present reader's socket.
  InterfaceOffer(std::string_view cluster, const std::string& interface, const Descriptor& claim, int capture,
                 LetGo let_go);

  [[nodiscard]] bool is_taken() const { return is_taken_; }
  /// From then on, is_taken() does not change.
  void withdraw() { thread_ = {}; }

 private:
  Descriptor listener_;
  std::atomic<bool> is_taken_ = false;
  std::jthread thread_;
};

struct TakenOffer {
  Descriptor claim;
  /// The last reader counts the frames before this.
  Duration stamp;
};
/// If the interface is on offer, calls `open` to begin a capture, and then takes it. Nothing if no answer comes.
std::optional<TakenOffer> take_offer(std::string_view cluster, const std::string& interface,
                                     const std::function<void()>& open);

}  // namespace tallycast::ingest
