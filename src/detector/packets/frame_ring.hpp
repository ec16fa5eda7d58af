// The kernel's ring of the frames that an interface receives. journal/own-ring.md says why this is not libpcap.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "detector/packets/packet.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::ingest {

/// A slot holds only the start of a frame. One whose IP headers may be longer is also copied whole, beside the ring.
class FrameRing {
 public:
  struct Arrival {
    /// Since 1970.
    Duration timestamp{};
    Packet packet;
    /// Set if it stands for several packets.
    std::optional<Merger> merger;
  };

  /// `name` is for errors, and an index of zero is one. With a tunnel, slots are longer. Throws Error with the cause.
  FrameRing(const std::string& name, std::uint32_t index, Tunnel tunnel);

  /// Never waits, and the frame lasts until the next call.
  std::optional<Arrival> next();
  /// For the last frame's packet, or one inside it. If its slot has cut long IP headers, later ones there come whole.
  void allow_for(const Packet& packet);
  /// The interface has been deleted.
  [[nodiscard]] bool is_gone() const { return is_gone_; }
  /// Frames that found the ring full since the last call.
  [[nodiscard]] std::uint32_t new_drops() const;
  [[nodiscard]] int socket() const { return socket_.fd(); }

 private:
  struct Unmap {
    void operator()(std::uint8_t* ring) const;
  };

  [[nodiscard]] std::uint8_t* slot(std::size_t number) const;
  [[nodiscard]] bool set_filter() const;
  /// Nothing if the kernel has lost it.
  std::optional<Bytes> take_copy();
  void look_for_end();

  Descriptor socket_;
  std::unique_ptr<std::uint8_t, Unmap> ring_;
  std::uint32_t slot_bytes_;
  std::uint32_t snap_bytes_ = 0;
  bool is_ethernet_ = false;
  std::size_t place_ = 0;
  /// What the slot at that place has of its frame, while the caller may use it.
  std::optional<Bytes> held_;
  /// The offset and the version of each IP header, behind tags, labels or a tunnel, that has been seen to be long.
  std::set<std::pair<std::uint32_t, std::uint32_t>> wrapped_;
  std::vector<std::uint8_t> copy_;
  bool was_down_ = false;
  std::atomic<bool> is_gone_ = false;
};

}  // namespace tallycast::ingest
