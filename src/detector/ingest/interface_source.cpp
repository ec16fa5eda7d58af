// Frames from a live interface.
#include <fmt/format.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "detector/ingest/capture.hpp"
#include "detector/ingest/source.hpp"

namespace tallycast::ingest {
namespace {

/// More than the kernel's ring holds, so no backlog outlasts a pull. It stops a flood from holding the thread.
constexpr unsigned kMaxFramesPerPull = 200'000;
/// Network cards take frames that are a little over the MTU.
constexpr int kMtuSlackBytes = 512;

class InterfaceSource final : public Source {
 public:
  InterfaceSource(const std::string& interface, Tunnel tunnel)
      : Source("the interface " + interface),
        interface_(interface),
        capture_(Capture::of_interface(interface, tunnel)) {}

  [[nodiscard]] bool lost() const override { return !capture_.error().empty(); }

 private:
  /// Empty for a name such as "any".
  [[nodiscard]] std::optional<ifreq> ask_kernel(unsigned long question) const {
    ifreq request{};
    interface_.copy(request.ifr_name, sizeof request.ifr_name - 1);
    return ::ioctl(capture_.socket(), question, &request) == 0 ? std::optional(request) : std::nullopt;
  }

  void read(Time now, Tally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    std::uint32_t largest = 0;
    for (unsigned taken = 0; taken < kMaxFramesPerPull; ++taken) {
      const std::optional<Frame> frame = capture_.next();
      if (!frame) {
        break;
      }
      if (is_backlog) {
        ++tally.counters().skipped;
      } else {
        tally.count(frame->packet);
        largest = std::max(largest, frame->packet.ip_bytes);
      }
    }
    (is_backlog ? tally.counters().skipped : tally.counters().dropped) += capture_.new_drops();
    const std::optional<ifreq> mtu = largest > ETHERMTU ? ask_kernel(SIOCGIFMTU) : std::nullopt;
    if (mtu && std::cmp_greater(largest, mtu->ifr_mtu + kMtuSlackBytes)) {
      merged_.note(now);
    }
  }

  void add_troubles(Time now, std::vector<Trouble>& troubles) const override {
    if (merged_.at(now)) {
      troubles.push_back(
          {"input_offload",
           fmt::format(
               "The interface {0} merges packets, so packet rates read too low. Run `ethtool -K {0} gro off lro off`.",
               interface_)});
    }
    const std::optional<ifreq> state = ask_kernel(SIOCGIFFLAGS);
    const int flags = state ? state->ifr_flags : IFF_UP | IFF_RUNNING;
    if (lost()) {
      troubles.push_back(
          {"input_down", fmt::format("Capture on {} has stopped: {}. It resumes when the interface is back.",
                                     interface_, capture_.error())});
    } else if ((flags & IFF_UP) == 0) {
      troubles.push_back(
          {"input_down", fmt::format("The interface {0} is down. Run `ip link set {0} up`.", interface_)});
    } else if ((flags & IFF_RUNNING) == 0) {
      troubles.push_back(
          {"input_no_carrier",
           fmt::format("The interface {} has no carrier. Check its cable and the port at the other end.", interface_)});
    } else if (silent()) {
      troubles.push_back(
          {"input_silent",
           fmt::format("The interface {} is up but receives nothing. Check the mirror that feeds it.", interface_)});
    }
  }

  std::string interface_;
  Capture capture_;
  bool started_ = false;
  Lately merged_;
};

}  // namespace

std::unique_ptr<Source> open_interface(const std::string& name, Tunnel inside) {
  return std::make_unique<InterfaceSource>(name, inside);
}

}  // namespace tallycast::ingest
