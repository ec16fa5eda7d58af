#include "runtime/impairer.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast {

Impairer::Impairer(const Impairment& impairment, NodeId self, Metrics& metrics)
    : impairment_(impairment),
      metrics_(&metrics),
      random_((impairment.seed * kNodeIds) + raw(self)),
      losing_(kNodeIds) {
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
  loss_after_ = {impairment.loss < 1 ? impairment.loss * run_ends / (1 - impairment.loss) : 1, 1 - run_ends};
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

void Impairer::take(NodeId from, const Delivery& delivery, Time now) {
  // A link's delay runs from the sending, not from when this node got round to its socket.
  const Time due = now - delivery.waited + impairment_.delay;
  Train on_time{.segment = delivery.segment};
  on_time.bytes.reserve(delivery.bytes.size());
  const auto alone = [&](Bytes datagram, Duration later) {
    parcels_.emplace(due + later, Parcel{from, {Buffer(datagram.begin(), datagram.end()), datagram.size()}});
  };
  delivery.for_each([&](Bytes datagram) {
    losing_[raw(from)] = happens(loss_after_[losing_[raw(from)] ? 1 : 0]);
    if (losing_[raw(from)]) {
      lose(datagram);
      return;
    }
    if (happens(impairment_.duplicate)) {
      alone(datagram, up_to(impairment_.jitter));
    }
    if (happens(impairment_.reorder)) {
      alone(datagram, up_to(impairment_.jitter) + up_to(std::chrono::milliseconds(2)));
    } else if (impairment_.jitter > Duration{}) {
      alone(datagram, up_to(impairment_.jitter));
    } else {
      Writer(on_time.bytes).append(datagram);
    }
  });
  parcels_.emplace(due, Parcel{from, std::move(on_time)});
}

}  // namespace tallycast
