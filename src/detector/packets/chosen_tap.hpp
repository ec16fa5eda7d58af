// Captures an interface in the best way that can be had, and knows why it has no better one.
#pragma once

#include <memory>
#include <string>

#include "detector/packets/capture_way.hpp"
#include "detector/packets/drop_table.hpp"
#include "detector/packets/kernel_hook.hpp"
#include "detector/packets/tap.hpp"

namespace tallycast::detector {

class RecordBuffers;

class ChosenTap {
 public:
  /// Throws Error if even rings cannot be had.
  ChosenTap(const TappedPort& port, Tunnel tunnel, CaptureWay way);

  [[nodiscard]] Tap& tap() const { return *tap_; }
  /// The rest is for any one thread, while another reads the tap. This returns how many rules have no effect.
  std::size_t drop(const DropTable& table);
  /// Its program has been removed, or the one that kept it from XDP.
  [[nodiscard]] bool is_outdated() const;
  [[nodiscard]] bool is_at_tc() const { return buffers_ != nullptr && !is_in_xdp_; }
  /// Another's XDP program gets each frame first.
  [[nodiscard]] bool is_behind_xdp() const { return !is_in_xdp_ && has_xdp_program(index_); }
  /// It was asked for.
  [[nodiscard]] bool lacks_xdp() const { return lacks_xdp_; }
  /// Empty unless it has tried, and failed.
  [[nodiscard]] const std::string& why_no_xdp() const { return why_no_xdp_; }
  /// Empty if it can drop.
  [[nodiscard]] const std::string& why_no_drops() const { return why_no_drops_; }

 private:
  /// Returns why it cannot, or nothing.
  std::string try_hook(const TappedPort& port, Tunnel tunnel, Hook hook);

  std::uint32_t index_;
  std::unique_ptr<Tap> tap_;
  /// The same, or null for rings.
  RecordBuffers* buffers_ = nullptr;
  bool is_in_xdp_ = false;
  bool lacks_xdp_ = false;
  bool awaits_xdp_ = false;
  std::string why_no_xdp_;
  std::string why_no_drops_;
};

}  // namespace tallycast::detector
