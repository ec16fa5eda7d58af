// Frames from a live interface.
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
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
      : Source("the interface " + interface, tunnel),
        interface_(interface),
        capture_(Capture::of_interface(interface, tunnel)) {
    stop_merging();
  }

  [[nodiscard]] bool lost() const override { return !capture_.error().empty(); }

 private:
  /// Empty for a name such as "any".
  [[nodiscard]] std::optional<ifreq> ask_kernel(unsigned long question, ethtool_value* data = nullptr) const {
    ifreq request{};
    request.ifr_data = reinterpret_cast<char*>(data);
    interface_.copy(request.ifr_name, sizeof request.ifr_name - 1);
    return ::ioctl(capture_.socket(), question, &request) == 0 ? std::optional(request) : std::nullopt;
  }

  /// Zero if the interface has no such setting, or may not be changed.
  std::uint32_t ethtool(std::uint32_t command, std::uint32_t data = 0) const {
    ethtool_value value{command, data};
    return ask_kernel(SIOCETHTOOL, &value) ? value.data : 0;
  }

  /// Receive offload joins the segments of a flow, and leaves no sign of it where they are small.
  [[nodiscard]] bool merges() const {
    const bool is_loopback = (ask_kernel(SIOCGIFFLAGS).value_or(ifreq{}).ifr_flags & IFF_LOOPBACK) != 0;
    return !is_loopback && (ethtool(ETHTOOL_GGRO) != 0 || (ethtool(ETHTOOL_GFLAGS) & ETH_FLAG_LRO) != 0);
  }

  void stop_merging() const {
    if (merges()) {
      ethtool(ETHTOOL_SGRO, 0);
      ethtool(ETHTOOL_SFLAGS, ethtool(ETHTOOL_GFLAGS) & ~std::uint32_t{ETH_FLAG_LRO});
    }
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
        tally.count(unwrap(frame->packet, tally));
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
    add_if_unreadable(troubles);
    if (merged_.at(now) || merges()) {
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
