#include "runtime/impairer.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast {

Impairer::Impairer(const Impairment& impairment, NodeId self, Metrics& metrics)
    : impairment_(impairment), metrics_(&metrics), random_((impairment.seed * kNodeIds) + raw(self)), links_(kNodeIds) {
  for (const double share : {impairment.loss, impairment.duplicate, impairment.reorder}) {
    if (std::isnan(share) || share < 0 || share > 1) {
      throw Error("a share of datagrams must be from 0 to 1");
    }
  }
  if (!std::isfinite(impairment.loss_burst) || std::min(impairment.delay, impairment.jitter) < Duration{} ||
      std::max(impairment.delay, impairment.jitter) > std::chrono::minutes(1)) {
    throw Error("a run of losses must have a finite length, and delay and jitter must be from 0 to 60 s");
  }
  // Runs of loss have the mean length asked for, but are never shorter than chance alone would make them.
  const double run_ends = std::min(1 / std::max(impairment.loss_burst, 1.0), 1 - impairment.loss);
  change_ = {impairment.loss < 1 ? impairment.loss * run_ends / (1 - impairment.loss) : 1, run_ends};
}

bool Impairer::active() const {
  return impairment_.loss + impairment_.duplicate + impairment_.reorder > 0 ||
         impairment_.delay + impairment_.jitter > Duration{};
}

void Impairer::lose(Bytes datagram) {
  const std::optional<Frame> frame = Frame::open(datagram);
  const std::size_t bytes = datagram.size() + kNetworkOverhead;
  ++metrics_->impaired_datagrams;
  metrics_->impaired_bytes += bytes;
  metrics_->impaired_update_bytes += frame && frame->kind() == Kind::kUpdate ? bytes : 0;
}

std::uint64_t Impairer::trials(double chance) {
  constexpr double kForever = 0x1p62;
  return 1 +
         static_cast<std::uint64_t>(
             chance > 0 ? std::min(std::log1p(-uniform()) / std::log1p(-std::min(chance, 1.0)), kForever) : kForever);
}

bool Impairer::happens(std::uint64_t& left, double chance) {
  left = left == 0 ? trials(chance) : left;
  return --left == 0;
}

bool Impairer::loses(Link& link) {
  link.losing = link.losing != happens(link.left, change_[link.losing ? 1 : 0]);
  return link.losing;
}

Buffer& Impairer::post(Time due, NodeId from, std::size_t segment) {
  if (spare_.empty()) {
    return parcels_.emplace(due, Parcel{from, {.segment = segment}})->second.train.bytes;
  }
  spare_.back().key() = due;
  Parcel& parcel = parcels_.insert(std::move(spare_.back()))->second;
  spare_.pop_back();
  parcel.from = from;
  parcel.train.segment = segment;
  parcel.train.bytes.clear();
  return parcel.train.bytes;
}

void Impairer::take(NodeId from, const Delivery& delivery, Time now) {
  // A link's delay runs from the sending, not from when this node got round to its socket.
  const bool beside = std::ranges::find(impairment_.beside, role_of(from)) != impairment_.beside.end();
  const Time due = now - delivery.waited + (beside ? Duration{} : impairment_.delay);
  const Duration jitter = beside ? Duration{} : impairment_.jitter;
  Writer on_time(post(due, from, delivery.segment));
  const auto alone = [&](Bytes datagram, Duration later) {
    Writer(post(due + later, from, datagram.size())).append(datagram);
  };
  delivery.for_each([&](Bytes datagram) {
    if (loses(links_[raw(from)])) {
      lose(datagram);
      return;
    }
    if (happens(until_duplicate_, impairment_.duplicate)) {
      alone(datagram, up_to(jitter));
    }
    if (happens(until_reorder_, impairment_.reorder)) {
      alone(datagram, up_to(jitter) + up_to(std::chrono::milliseconds(2)));
    } else if (jitter > Duration{}) {
      alone(datagram, up_to(jitter));
    } else {
      on_time.append(datagram);
    }
  });
}

}  // namespace tallycast
