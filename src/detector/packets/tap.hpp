// What the two ways of capturing an interface have in common.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "detector/packets/packet.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// Keeps an interface promiscuous, and receives nothing itself.
class TappedPort {
 public:
  /// `name` is for errors, and an index of zero is one. Throws Error with the cause.
  TappedPort(std::string name, std::uint32_t index);

  /// Throws Error unless it holds. With no cause given, errno has it.
  void require(bool holds, std::string_view cause = {}) const {
    if (!holds) {
      refuse(cause);
    }
  }
  /// Asks the kernel whether the interface has been deleted.
  [[nodiscard]] bool is_gone() const;
  /// Those in which it receives. One if its driver does not say.
  [[nodiscard]] std::uint32_t queues() const;
  /// Whether it is a guest's tap, whose driver gives XDP merged packets with no sign of that.
  [[nodiscard]] bool merges_before_xdp() const;
  [[nodiscard]] std::uint32_t index() const { return index_; }
  [[nodiscard]] bool is_ethernet() const { return is_ethernet_; }
  [[nodiscard]] int socket() const { return socket_.fd(); }

 private:
  [[noreturn]] void refuse(std::string_view cause) const;
  /// Fills in one of ethtool's structures, or leaves it as it is.
  void ask_driver(void* question) const;

  std::string name_;
  std::uint32_t index_;
  Descriptor socket_;
  bool is_ethernet_ = false;
};

/// Hands over the frames that an interface receives. It keeps only the start of each, unless its IP headers may be
/// longer.
class Tap {
 public:
  struct Arrival {
    /// Since 1970.
    Duration timestamp{};
    /// What was kept of it, and its whole length.
    Bytes frame;
    std::uint32_t wire_bytes = 0;
    /// Empty if it is known to hold no IP.
    std::optional<Link> link;
    /// Set if it stands for several packets.
    std::optional<Merger> merger;
    /// More than one if it was picked at random from so many frames. All of them count as lost.
    std::uint32_t picked_from = 1;
    /// The id of the DropRule that has dropped it.
    std::optional<std::uint32_t> rule;
  };

  /// An IP header at this offset in the frame, and of this version.
  struct HeaderPlace {
    std::uint32_t offset = 0;
    std::uint32_t version = 0;
    friend auto operator<=>(const HeaderPlace&, const HeaderPlace&) = default;
  };

  /// They leave two VLAN tags, sixteen MPLS labels and an IPv6 header, and a tunnel.
  static constexpr std::uint32_t snap_bytes_for(Tunnel tunnel) { return tunnel == Tunnel::kNone ? 128 : 208; }

  Tap() = default;
  Tap(const Tap&) = delete;
  Tap& operator=(const Tap&) = delete;
  Tap(Tap&&) = delete;
  Tap& operator=(Tap&&) = delete;
  virtual ~Tap() = default;

  /// Begins a pass, which gives all frames that have arrived by now, and ends however fast they come.
  virtual void begin_pass() = 0;
  /// False at the end of the pass. It never waits, and the frame lasts until the next call.
  virtual bool next(Arrival& arrival) = 0;
  /// For the last frame's packet, or one inside it. If long IP headers were cut, later ones there come whole.
  void allow_for(const Packet& packet) {
    if (packet.captured.size() < packet.ip_bytes) {
      look_for_cut(packet);
    }
  }
  /// Frames that found no room since the last call.
  [[nodiscard]] virtual std::uint64_t new_drops() = 0;
  /// A pass is worth making when one of these can be read, or while it is not at rest.
  [[nodiscard]] virtual std::vector<int> descriptors() const = 0;
  [[nodiscard]] virtual bool is_at_rest() const { return true; }

 protected:
  /// Each costs every large frame a look.
  static constexpr std::size_t kMostPlaces = 16;

  /// The last frame's first bytes, from its link's header on.
  [[nodiscard]] virtual Bytes held() const = 0;
  virtual void watch(HeaderPlace place) = 0;

 private:
  void look_for_cut(const Packet& packet);
};

}  // namespace tallycast::detector
