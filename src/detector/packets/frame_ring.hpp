// The kernel's rings of the frames that an interface receives. journal/own-ring.md says why this is not libpcap.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "detector/packets/tap.hpp"

namespace tallycast::detector {

/// An interface with several queues has several rings, so that its CPUs do not wait for each other. A ring that is
/// full spills into the others. A frame whose IP headers may be longer than a slot is also copied beside its ring.
class FrameRings final : public Tap {
 public:
  /// With a tunnel, slots are longer. Throws Error with the cause.
  FrameRings(const TappedPort& port, Tunnel tunnel);

  void begin_pass() override;
  bool next(Arrival& arrival) override;
  [[nodiscard]] std::uint64_t new_drops() override;
  [[nodiscard]] std::vector<int> descriptors() const override;

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(std::uint8_t* memory) const;
  };
  struct Ring {
    Descriptor socket;
    std::unique_ptr<std::uint8_t, Unmap> memory;
    std::size_t place = 0;
  };

  [[nodiscard]] Bytes held() const override { return held_.value_or(Bytes()); }
  void watch(HeaderPlace place) override;
  [[nodiscard]] Ring open_ring(const TappedPort& port, std::uint32_t bytes) const;
  [[nodiscard]] std::uint8_t* slot_of(const Ring& ring) const;
  [[nodiscard]] bool set_filter(const Descriptor& socket) const;
  /// Nothing if the kernel has lost it.
  std::optional<Bytes> take_copy(const Ring& ring);
  void end_pass() const;
  void read_slot(const Ring& ring, Arrival& arrival);

  bool is_ethernet_;
  std::uint32_t slot_bytes_;
  std::uint32_t snap_bytes_;
  /// In each ring.
  std::size_t slots_ = 0;
  std::vector<Ring> rings_;
  /// The ring that this pass has reached, and how many of its frames it has given.
  std::size_t reading_ = 0;
  std::size_t given_ = 0;
  /// What that ring's slot has of its frame, while the caller may use it.
  std::optional<Bytes> held_;
  /// Those behind tags, labels or a tunnel that have been seen to be long.
  std::set<HeaderPlace> wrapped_;
  std::vector<std::uint8_t> copy_;
};

}  // namespace tallycast::detector
