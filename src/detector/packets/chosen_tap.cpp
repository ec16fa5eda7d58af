#include "detector/packets/chosen_tap.hpp"

#include "detector/packets/frame_ring.hpp"
#include "detector/packets/record_buffers.hpp"

namespace tallycast::detector {

ChosenTap::ChosenTap(const TappedPort& port, Tunnel tunnel, CaptureWay way) : index_(port.index()) {
  remove_dead_xdp_programs(index_);
  const bool has_other = has_xdp_program(index_);
  if (way == CaptureWay::kXdp || (way == CaptureWay::kAuto && has_other)) {
    why_no_xdp_ = try_hook(port, tunnel, Hook::kXdp);
    is_in_xdp_ = why_no_xdp_.empty();
    lacks_xdp_ = !is_in_xdp_ && way == CaptureWay::kXdp;
    awaits_xdp_ = lacks_xdp_ && has_other;
  }
  if (way == CaptureWay::kRing) {
    why_no_drops_ = R"(its [[input]] has capture = "ring")";
  } else if (!tap_) {
    why_no_drops_ = try_hook(port, tunnel, Hook::kTc);
  }
  if (!tap_) {
    tap_ = std::make_unique<FrameRings>(port, tunnel);
  } else if (tunnel != Tunnel::kNone) {
    why_no_drops_ = "it receives a mirror's copies";
  }
}

std::string ChosenTap::try_hook(const TappedPort& port, Tunnel tunnel, Hook hook) try {
  if (!port.is_ethernet()) {
    return "its frames have no Ethernet header";
  }
  if (hook == Hook::kXdp && port.merges_before_xdp()) {
    return "XDP cannot count a guest's merged packets";
  }
  auto buffers = std::make_unique<RecordBuffers>(index_, tunnel, hook);
  buffers_ = buffers.get();
  tap_ = std::move(buffers);
  return {};
} catch (const Error& error) {
  return error.what();
}

std::size_t ChosenTap::drop(const DropTable& table) {
  return why_no_drops_.empty() ? buffers_->drop(table) : table.rules.size();
}

bool ChosenTap::is_outdated() const {
  return (buffers_ != nullptr && !buffers_->is_attached()) || (awaits_xdp_ && !has_xdp_program(index_));
}

}  // namespace tallycast::detector
