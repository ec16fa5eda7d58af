// Keeps two replicas on one host from reading the same packets, while they go by different files.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "runtime/os/descriptor.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// The kernel stamps frames by it.
inline Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

/// Where a handover has more than two sides, its moment lies this far ahead, so that all can learn of it.
inline constexpr Duration kHandoverLead = std::chrono::seconds(1);

/// Whether a replica of this cluster has the claim on that interface.
bool is_claimed(std::string_view cluster, const std::string& interface);

/// Passes an interface's frames to their next readers. All then have a capture open, and the kernel gives a frame the
/// same timestamp in each, so one moment of the wall clock divides the frames between them.
class InterfaceOffer {
 public:
  /// Tells the next reader that moment, and returns it. Empty if that has stopped waiting.
  using Tell = std::function<std::optional<Duration>()>;
  /// Is called on the offer's own thread. It calls its argument while the capture is not being read.
  using LetGo = std::function<void(const Tell&)>;

  /// The claim must outlive it.
  InterfaceOffer(std::string_view cluster, const std::string& interface, const Descriptor& claim,
                 bool has_several_heirs, LetGo let_go);

  /// When the next readers begin. It is the end of time until one has come.
  [[nodiscard]] Time ends() const { return ends_; }
  /// From then on, ends() does not change.
  void withdraw() { thread_ = {}; }

 private:
  void answer(const Descriptor& taker, int claim, Duration lead, const LetGo& let_go);

  /// While it is open the kernel stamps each frame. Otherwise each capture reads the clock for itself.
  Descriptor stamper_;
  Descriptor listener_;
  std::optional<Duration> stamp_;
  std::atomic<Time> ends_ = Time::max();
  std::jthread thread_;
};

/// How a new reader's frames join those of the earlier ones.
struct Takeover {
  /// They count the frames before this. Empty if there were none.
  std::optional<Duration> stamp;
  Time begins;
  /// None of them has stopped sooner.
  bool is_seamless = false;
};

/// Gets `claim`, unless that is open already: the sole right among a cluster's replicas to read an interface, until it
/// is closed or its process ends. It calls `open` to begin a capture. Throws Error while another replica reads the same
/// packets, and does not offer them.
Takeover take_interface(std::string_view cluster, const std::string& interface, Descriptor& claim,
                        const std::function<void(bool is_offered)>& open);

}  // namespace tallycast::detector
