// Frames from a live interface.
#include <absl/hash/hash.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

#include "detector/inputs/interface_claim.hpp"
#include "detector/inputs/interface_stack.hpp"
#include "detector/inputs/links.hpp"
#include "detector/inputs/port_drops.hpp"
#include "detector/inputs/source.hpp"
#include "detector/packets/chosen_tap.hpp"

namespace tallycast::detector {
namespace {

/// Limits on kinds make each frame dear, and a reader that falls behind has no present rates to police by. So when a
/// pass has had this many frames that one rule drops, those limits count only one in so many of the rest.
constexpr std::uint64_t kPolicedInFull = 4096;
constexpr std::uint8_t kPolicedThinning = 16;

constexpr Duration kDropsInterval = std::chrono::milliseconds(100);
/// Long enough for the node's monitor to record it.
constexpr Duration kLapseShown = std::chrono::seconds(3);
/// From a frame's timestamp to the ring. After that, an early stamp shows only that the wall clock has been set back.
constexpr Duration kLongestInKernel = std::chrono::milliseconds(100);
/// Network cards take frames that are a little over the MTU.
constexpr int kMtuSlackBytes = 512;

class InterfaceSource final : public Source {
 public:
  InterfaceSource(const std::string& interface, const Mirror& inside, bool was_lost,
                  std::function<bool(const std::string&)> is_read, CaptureWay way)
      : Source("the interface " + interface, inside),
        interface_(interface),
        index_(interface_index(interface)),
        device_(first_name_of(interface)),
        is_read_(std::move(is_read)),
        stack_watch_(index_),
        port_(interface, index_),
        capture_(port_, inside.tunnel, way),
        watch_(index_),
        lapse_shown_until_(was_lost ? Clock::now() + kLapseShown : Time{}) {
    set_silent_after(Pulse::kLeastPatience);
    for (const std::string& device : interface_names(stack_of(index_))) {
      if (auto order = merging(device)) {
        std::ignore = ask_kernel(device, SIOCETHTOOL, &*order);
      }
    }
    tend();
  }

  [[nodiscard]] bool lost() const override { return renamed_ || overlaps_ || is_gone_ || is_removed_; }
  [[nodiscard]] std::vector<int> descriptors() const override {
    return lost() ? std::vector<int>() : capture_.tap().descriptors();
  }
  [[nodiscard]] Time due() const override { return lost() || capture_.tap().is_at_rest() ? Time::max() : Time{}; }
  [[nodiscard]] bool can_drop() const override { return capture_.why_no_drops().empty(); }
  void drop(const DropTable& table) override {
    // While an interface is handed over, the reader that drops a frame must be the one that counts it.
    const Duration now = wall_clock();
    const bool has_frames = now < end_.load() && now > begin_.load() && !lost();
    rules_left_out_ = has_frames ? capture_.drop(table) : capture_.drop({});
  }
  void take_drops(DropCounts& counts) override {
    for (const auto& [id, dropped] : std::exchange(drops_, {})) {
      counts[id] += dropped;
    }
  }
  void end_at(Duration stamp) override { end_ = stamp; }
  void begin_at(Duration stamp, bool is_seamless) override {
    lapse_shown_until_ = is_seamless ? lapse_shown_until_ : Clock::now() + kLapseShown;
    begin_ = stamp;
    begin_holds_until_ = Clock::now() + kLongestInKernel + std::max<Duration>(stamp - wall_clock(), {});
    started_ = true;
  }
  void tend() override {
    renamed_ = renamed_ || interface_index(interface_) != index_ || interface_index(device_) != index_;
    is_removed_ = is_removed_ || (!renamed_ && capture_.is_outdated());
    is_behind_xdp_ = capture_.is_behind_xdp();
    const Underlay way = way_to(index_);
    const PortDrops::Losses losses = port_drops_.look(index_, way.possible, capture_.is_at_tc());
    const std::vector<std::string> dropping =
        losses.frames > 0 ? interface_names({losses.worst}) : std::vector<std::string>();
    std::optional<InputTrouble> dead_port = find_dead_port(interface_names(way.known));
    std::vector<std::string> merge = interface_names(stack_of(index_));
    std::erase_if(merge, [this](const std::string& device) { return !merging(device); });
    const bool has_lapsed = watch_.has_lapsed(way.known);
    const std::scoped_lock lock(mutex_);
    dropping_ = dropping.empty() ? dropping_ : dropping.front();
    port_losses_ += losses.frames;
    merging_.swap(merge);
    dead_port_.swap(dead_port);
    lapse_shown_until_ = has_lapsed ? Clock::now() + kLapseShown : lapse_shown_until_;
  }

 private:
  /// The kernel's structures for features, with room for more than it has.
  static constexpr std::uint32_t kBlocks = 8;
  template <typename Block>
  struct Features {
    std::uint32_t command;
    std::uint32_t size;
    std::array<Block, kBlocks> blocks;
  };
  struct FeatureNames {
    std::uint32_t command = ETHTOOL_GSTRINGS;
    std::uint32_t set = ETH_SS_FEATURES;
    std::uint32_t size = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, std::size_t{32} * kBlocks> names{};
  };

  /// Unless it finds an overlap, no frame from before the time that it gives has passed another input too.
  Duration check_stack() {
    const Duration now = wall_clock();
    if (is_read_ && !overlaps_ && std::ranges::any_of(stack_watch_.joined(), std::cref(is_read_))) {
      overlaps_ = true;
    }
    return now;
  }

  [[nodiscard]] std::optional<InputTrouble> outage_of(const std::string& device) const {
    const std::optional<ifreq> state = ask_kernel(device, SIOCGIFFLAGS);
    const int flags = state ? state->ifr_flags : IFF_UP | IFF_RUNNING;
    if ((flags & IFF_UP) == 0) {
      return InputTrouble{"input_down", fmt::format("The interface {0} is down. Run `ip link set {0} up`.", device)};
    }
    if ((flags & IFF_RUNNING) == 0) {
      return InputTrouble{
          "input_no_carrier",
          fmt::format("The interface {} has no carrier. Check its cable and the port at the other end.", device)};
    }
    return std::nullopt;
  }

  /// A port that has been switched off all along is a spare.
  std::optional<InputTrouble> find_dead_port(std::vector<std::string> ports) {
    std::optional<InputTrouble> dead;
    std::erase(ports, device_);
    std::erase_if(ports, [&](const std::string& port) {
      const std::optional<InputTrouble> outage = outage_of(port);
      const bool is_spare = outage && outage->cause == "input_down" && std::ranges::count(used_ports_, port) == 0;
      if (outage && !is_spare) {
        dead = {outage->cause,
                fmt::format("{} If it is no longer used, take it out of {}.", outage->sentence, interface_)};
      }
      return is_spare;
    });
    used_ports_ = std::move(ports);
    return dead;
  }

  [[nodiscard]] std::optional<ifreq> ask_kernel(const std::string& device, unsigned long question,
                                                void* data = nullptr) const {
    ifreq request{};
    request.ifr_data = static_cast<char*>(data);
    device.copy(request.ifr_name, sizeof request.ifr_name - 1);
    return ::ioctl(port_.socket(), question, &request) >= 0 ? std::optional(request) : std::nullopt;
  }

  /// A card's own offload may join segments of unequal size, and need not say so. Returns the order that turns all
  /// receive offload off, if any is on. The kernel fixes the names of its features, and not their numbers.
  [[nodiscard]] std::optional<Features<ethtool_set_features_block>> merging(const std::string& device) const {
    Features<ethtool_get_features_block> features{ETHTOOL_GFEATURES, kBlocks};
    FeatureNames names;
    if ((ask_kernel(device, SIOCGIFFLAGS).value_or(ifreq{}).ifr_flags & IFF_LOOPBACK) != 0 ||
        !ask_kernel(device, SIOCETHTOOL, &features) || features.size > kBlocks ||
        !ask_kernel(device, SIOCETHTOOL, &names)) {
      return std::nullopt;
    }
    std::optional<Features<ethtool_set_features_block>> order;
    for (std::uint32_t i = 0; i < names.size; ++i) {
      const std::string_view name = names.names.at(i).data();
      const std::uint32_t bit = features.blocks.at(i / 32).active & 1U << (i % 32);
      if (bit != 0 && (name == "rx-gro" || name == "rx-lro" || name == "rx-gro-hw")) {
        order = order.value_or(Features<ethtool_set_features_block>{ETHTOOL_SFEATURES, features.size});
        order->blocks.at(i / 32).valid |= bit;
      }
    }
    return order;
  }

  /// Returns the size of its packet, or zero if the kernel has said that it is merged.
  std::uint32_t count(const Tap::Arrival& frame, const Dating& dating, Time now, TrafficTally& tally) {
    Packet packet =
        frame.link ? parse_packet(*frame.link, frame.frame, frame.wire_bytes) : Packet{.kind = Packet::Kind::kNotIp};
    const std::uint32_t outer_bytes = packet.ip_bytes;
    const std::uint8_t* const outer = packet.captured.data();
    if (unwrapper().mirror().tunnel != Tunnel::kNone) {
      packet = unwrapper().unwrap(packet, tally);
    }
    capture_.tap().allow_for(packet);
    if (frame.merger && packet.kind == Packet::Kind::kIp &&
        !unmerge(packet, *frame.merger, packet.captured.data() != outer)) {
      merged_.note(now);
    }
    if (frame.rule) {
      drops_[*frame.rule] += packet.counts(frame.picked_from);
      if (const std::uint64_t nth = ++policed_in_pass_[*frame.rule]; nth > kPolicedInFull && frame.picked_from == 1) {
        packet.weight_in_targets = absl::HashOf(nth) % kPolicedThinning == 0 ? kPolicedThinning : 0;
      }
    }
    if (frame.picked_from == 1) {
      tally.date(dating);
      tally.count(packet);
    } else {
      tally.estimate(dating, packet, frame.picked_from);
      tally.sampler().note_loss(dating.from == Time{} ? now : dating.from, now);
      ++tally.counters().dropped;
    }
    return frame.merger ? 0 : outer_bytes;
  }

  void read(Time now, TrafficTally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    // Asking is too dear for every pull.
    const bool counts_drops = is_backlog || now >= next_drops_;
    std::uint32_t largest = 0;
    Stamps stamps;
    Tap& tap = capture_.tap();
    tap.begin_pass();
    policed_in_pass_.clear();
    Duration checked_until = check_stack();
    const Duration begin = begin_;
    const Duration end = end_;
    for (Tap::Arrival frame; !renamed_ && tap.next(frame);) {
      checked_until = frame.timestamp < checked_until ? checked_until : check_stack();
      if (overlaps_) {
        break;
      }
      if (is_backlog) {
        ++tally.counters().skipped;
      } else if (frame.timestamp >= begin && frame.timestamp < end) {
        const Dating dating = Dating::at(stamps.time_of(frame.timestamp).value_or(Time{}));
        largest = std::max(largest, count(frame, dating, now, tally));
      }
    }
    is_gone_ = port_.is_gone();
    begin_ = now > begin_holds_until_ ? Duration::min() : begin;
    if (counts_drops) {
      next_drops_ = now + kDropsInterval;
      const std::uint64_t drops = tap.new_drops();
      (is_backlog ? tally.counters().skipped : tally.counters().dropped) += drops;
      if (drops != 0 && !is_backlog) {
        tally.sampler().note_loss(now - kDropsInterval, now);
      }
    }
    if (const std::uint64_t lost = port_losses_.exchange(0); lost != 0 && !is_backlog) {
      tally.counters().dropped += lost;
      port_dropped_.note(now);
    }
    const std::optional<ifreq> mtu = largest > ETHERMTU ? ask_kernel(device_, SIOCGIFMTU) : std::nullopt;
    if (mtu && std::cmp_greater(largest, mtu->ifr_mtu + kMtuSlackBytes)) {
      merged_.note(now);
    }
  }

  void add_notes(std::vector<InputTrouble>& troubles) const {
    const std::string& cause = capture_.why_no_xdp();
    if (is_behind_xdp_) {
      troubles.push_back({"", fmt::format("What the XDP program of {} drops or redirects is not counted, because {}.",
                                          interface_, cause.empty() ? "the replica's own is not in XDP" : cause)});
    } else if (capture_.lacks_xdp()) {
      troubles.push_back({"", fmt::format("The interface {} is captured without XDP, because {}.", interface_, cause)});
    }
    if (const std::size_t rules = rules_left_out_; rules != 0 && can_drop()) {
      troubles.push_back({"", fmt::format("The interface {} has no room for {} of its rules for dropping, so their "
                                          "traffic passes.",
                                          interface_, rules)});
    } else if (rules != 0) {
      troubles.push_back(
          {"", fmt::format("The interface {} drops nothing, because {}.", interface_, capture_.why_no_drops())});
    }
  }

  [[nodiscard]] const char* why_lost() const {
    if (is_gone_) {
      return "it has disappeared";
    }
    return renamed_ ? "it was renamed or deleted" : "a program was removed from it";
  }

  void add_troubles(Time now, std::vector<InputTrouble>& troubles) const override {
    add_if_unreadable(troubles);
    add_notes(troubles);
    const std::scoped_lock lock(mutex_);
    if (port_dropped_.at(now)) {
      troubles.push_back(
          {"input_drops",
           fmt::format("The interface {0} drops frames before they can be captured. Raise its MTU to the largest frame "
                       "that is mirrored, and see `ip -s -s link show {0}` for other causes.",
                       dropping_)});
    }
    if (!merging_.empty()) {
      troubles.push_back({"input_offload",
                          fmt::format("The interface {0} merges packets, so packet rates may read too "
                                      "low. Run `ethtool -K {0} gro off lro off rx-gro-hw off`.",
                                      merging_.front()),
                          false});
    } else if (merged_.at(now)) {
      troubles.push_back({"input_offload",
                          fmt::format("Packets come merged to {}, so packet rates read too low. Run "
                                      "`ethtool -K PORT gro off lro off rx-gro-hw off` for the port "
                                      "at which they enter the host.",
                                      interface_),
                          false});
    }
    const std::optional<InputTrouble> outage = outage_of(device_);
    if (overlaps_) {
      troubles.push_back({"input_twice", fmt::format("The interface {} is not read, because it has gained a port that "
                                                     "is an input too.",
                                                     interface_)});
    } else if (lost()) {
      troubles.push_back(
          {"input_down", fmt::format("Capture on {} has stopped: {}. It resumes when the interface is back.",
                                     interface_, why_lost())});
    } else if (outage) {
      troubles.push_back(*outage);
    } else if (dead_port_) {
      troubles.push_back(*dead_port_);
    } else if (now < lapse_shown_until_) {
      troubles.push_back({"input_down",
                          fmt::format("The interface {}, or a port below it, has just been down or without "
                                      "a carrier, so a flood may have been missed.",
                                      interface_),
                          false});
    } else if (silent()) {
      troubles.push_back(
          {"input_silent",
           fmt::format("The interface {} is up but receives nothing. Check the mirror that feeds it. If it is only "
                       "quiet, raise the silent_after_ms of its [[input]].",
                       interface_)});
    }
  }

  std::string interface_;
  unsigned index_;
  /// The same, unless that is an alternative name.
  std::string device_;
  std::function<bool(const std::string&)> is_read_;
  StackWatch stack_watch_;
  TappedPort port_;
  ChosenTap capture_;
  absl::flat_hash_map<std::uint32_t, Counts> drops_;
  /// Frames, by their rule.
  absl::flat_hash_map<std::uint32_t, std::uint64_t> policed_in_pass_;
  std::atomic<std::size_t> rules_left_out_ = 0;
  LinkWatch watch_;
  PortDrops port_drops_;
  /// The ports below it that have been up.
  std::vector<std::string> used_ports_;
  std::atomic<std::uint64_t> port_losses_ = 0;
  Lately port_dropped_;
  bool started_ = false;
  /// Frames with other timestamps are another source's.
  std::atomic<Duration> begin_ = Duration::min();
  std::atomic<Duration> end_ = Duration::max();
  Time begin_holds_until_;
  Time next_drops_;
  std::atomic<bool> renamed_ = false;
  std::atomic<bool> is_gone_ = false;
  std::atomic<bool> is_removed_ = false;
  std::atomic<bool> is_behind_xdp_ = false;
  std::atomic<bool> overlaps_ = false;
  /// For what tend() has found.
  mutable std::mutex mutex_;
  std::vector<std::string> merging_;
  std::string dropping_ = interface_;
  std::optional<InputTrouble> dead_port_;
  Time lapse_shown_until_;
  Lately merged_;
};

}  // namespace

std::unique_ptr<Source> open_interface(const std::string& name, const Mirror& inside, bool was_lost,
                                       std::function<bool(const std::string&)> is_read, CaptureWay way) {
  return std::make_unique<InterfaceSource>(name, inside, was_lost, std::move(is_read), way);
}

}  // namespace tallycast::detector
