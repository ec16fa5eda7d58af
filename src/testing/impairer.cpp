#include "testing/impairer.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast {

Impairer& Impairer::of(const Socket& socket) {
  if (socket.interposer() == nullptr) {
    socket.interpose(std::make_unique<Impairer>(socket.self(), &socket));
  }
  return dynamic_cast<Impairer&>(*socket.interposer());
}

void Impairer::impair(const Impairment& impairment) {
  for (const double share : {impairment.loss, impairment.duplicate, impairment.reorder}) {
    if (std::isnan(share) || share < 0 || share > 1) {
      throw Error("a share of datagrams must be from 0 to 1");
    }
  }
  if (!std::isfinite(impairment.loss_burst) || std::min(impairment.delay, impairment.jitter) < Duration{} ||
      std::max(impairment.delay, impairment.jitter) > std::chrono::minutes(1)) {
    throw Error("a run of losses must have a finite length, and delay and jitter must be from 0 to 60 s");
  }
  const std::scoped_lock held(receiving_);
  impairment_ = impairment;
  least_delay_ = impairment.shortest_way + (impairment.beside.empty() ? impairment.delay : Duration{});
  random_.seed((impairment.seed * kNodeIds) + raw(self_));
  links_.assign(impairment.loss > 0 ? kNodeIds : 0, {});
  // Runs of loss have the mean length asked for, but are never shorter than chance alone would make them.
  const double run_ends = std::min(1 / std::max(impairment.loss_burst, 1.0), 1 - impairment.loss);
  change_ = {impairment.loss < 1 ? impairment.loss * run_ends / (1 - impairment.loss) : 1, run_ends};
  damages_ = impairment.loss + impairment.duplicate + impairment.reorder > 0 ||
             impairment.delay + impairment.jitter > Duration{} || impairment.way;
}

void Impairer::cut(bool deaf, bool mute) {
  deaf_ = deaf;
  mute_ = mute;
}

void Impairer::throttle(double datagrams_per_s) {
  if (!std::isfinite(datagrams_per_s) || (datagrams_per_s != 0 && datagrams_per_s < 1)) {
    throw Error("a throttle must pass at least one datagram a second");
  }
  const std::scoped_lock held(receiving_, sending_);
  if (datagrams_per_s > 0 && !line_ && socket_ != nullptr) {
    line_.emplace(*socket_);
  }
  inward_.set_rate(datagrams_per_s);
  outward_.set_rate(datagrams_per_s);
  throttled_ = datagrams_per_s > 0;
}

Time Impairer::release(Time now, absl::FunctionRef<void(const Delivery&)> deliver, std::size_t reader) {
  Time next = kNever;
  for (Parcels::node_type node; readers_.at(reader).parcels > 0;) {
    const std::optional<Delivery> due = pop(node, now, reader, next);
    if (!due) {
      break;
    }
    if (!due->bytes.empty()) {
      deliver(*due);
    }
  }
  return next;
}

void Impairer::report(Metrics& metrics) const {
  metrics.impaired_datagrams = lost_datagrams_;
  metrics.impaired_bytes = lost_bytes_;
  metrics.impaired_update_bytes = lost_update_bytes_;
}

void Impairer::lose(const Delivery& train) {
  train.for_each([&](Bytes datagram) {
    const std::size_t bytes = datagram.size() + kNetworkOverhead;
    ++lost_datagrams_;
    lost_bytes_ += bytes;
    if (const std::optional<Frame> frame = Frame::open(datagram);
        train.from && frame && frame->kind() == Kind::kUpdate) {
      lost_update_bytes_ += bytes;
    }
  });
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

Impairer::Parcel& Impairer::post(Time due, NodeId from, Bytes train, std::size_t segment, std::size_t reader) {
  ++readers_.at(reader).parcels;
  Parcels& parcels = throttled_ ? arriving_ : readers_.at(reader).due;
  return parcels.emplace(due, Parcel{from, reader, {{train.begin(), train.end()}, segment}})->second;
}

void Impairer::post_jittered(NodeId from, std::size_t reader) {
  // A train's last datagram may be shorter, and a throttle takes each at its own time.
  const auto goes_alone = [this](Bytes last) { return throttled_ || last.size() < jittered_.front().second.size(); };
  for (; !jittered_.empty() && goes_alone(jittered_.back().second); jittered_.pop_back()) {
    const auto [due, datagram] = jittered_.back();
    post(due, from, datagram, datagram.size(), reader);
  }
  if (jittered_.empty()) {
    return;
  }
  std::ranges::sort(jittered_, {}, &std::pair<Time, Bytes>::first);
  Parcel& parcel = post(jittered_.front().first, from, {}, jittered_.front().second.size(), reader);
  parcel.train.bytes.reserve(jittered_.size() * parcel.train.segment);
  parcel.dues.reserve(jittered_.size());
  for (const auto& [due, datagram] : jittered_) {
    parcel.train.bytes.insert(parcel.train.bytes.end(), datagram.begin(), datagram.end());
    parcel.dues.push_back(due);
  }
  jittered_.clear();
}

std::optional<Delivery> Impairer::take(const Delivery& delivery, Time now, std::size_t reader) {
  if (deaf_) {
    lose(delivery);
    return std::nullopt;
  }
  const std::scoped_lock held(receiving_);
  const NodeId from = delivery.from.value_or(NodeId{});
  // A link's delay runs from the sending, not from when this node got round to its socket.
  const bool beside = std::ranges::find(impairment_.beside, role_of(from)) != impairment_.beside.end();
  const Time sent = now - delivery.waited;
  const std::size_t datagrams = (delivery.bytes.size() + delivery.segment - 1) / delivery.segment;
  const std::size_t bytes = delivery.bytes.size() + (datagrams * kNetworkOverhead);
  const Way way = impairment_.way ? impairment_.way(role_of(from), index_of(from), sent, bytes) : Way{};
  const Time due = sent + way.delay + (beside ? Duration{} : impairment_.delay);
  const Duration jitter = beside ? Duration{} : impairment_.jitter;
  // So many of the train's first bytes are on time. From its first gap on, those that are get copied.
  std::size_t whole = 0;
  Buffer* with_gaps = nullptr;
  const auto alone = [&](Bytes datagram, Duration later) {
    post(due + later, from, datagram, datagram.size(), reader);
  };
  delivery.for_each([&](Bytes datagram) {
    if ((!links_.empty() && loses(links_[raw(from)])) || (way.loss > 0 && uniform() < way.loss)) {
      lose({from, datagram, datagram.size()});
      return;
    }
    if (happens(until_duplicate_, impairment_.duplicate)) {
      alone(datagram, up_to(jitter));
    }
    if (happens(until_reorder_, impairment_.reorder)) {
      alone(datagram, up_to(jitter) + up_to(std::chrono::milliseconds(2)));
    } else if (jitter > Duration{}) {
      jittered_.emplace_back(due + up_to(jitter), datagram);
    } else if (datagram.data() == delivery.bytes.subspan(whole).data()) {
      whole += datagram.size();
    } else {
      if (with_gaps == nullptr) {
        with_gaps = &post(due, from, delivery.bytes, delivery.segment, reader).train.bytes;
        with_gaps->resize(whole);
      }
      Writer(*with_gaps).append(datagram);
    }
  });
  post_jittered(from, reader);
  if (with_gaps != nullptr || whole == 0) {
    return std::nullopt;
  }
  const Parcels& earlier = readers_.at(reader).due;
  if (due <= now && !throttled_ && arriving_.empty() && (earlier.empty() || due < earlier.begin()->first)) {
    return Delivery{from, delivery.bytes.first(whole), delivery.segment, now - due};
  }
  post(due, from, delivery.bytes.first(whole), delivery.segment, reader);
  return std::nullopt;
}

// Each fate is left open for as long as the queue allows, so that the other readers can hand in what came earlier.
// Otherwise the one that looks most often would get all the room, as if the queue had classes.
void Impairer::pass_through_throttle(Time now) {
  while (!arriving_.empty() && inward_.decides_at(arriving_.begin()->first) <= now) {
    Parcels::node_type node = arriving_.extract(arriving_.begin());
    auto& [from, reader, train, dues, released] = node.mapped();
    const Throttle::Passage passage = inward_.admit(train.datagrams(), node.key());
    const std::size_t kept = std::min(train.bytes.size(), passage.datagrams * train.segment);
    lose({from, Bytes(train.bytes).subspan(kept), train.segment});
    train.bytes.resize(kept);
    node.key() = kept > 0 ? passage.leaves : now;
    readers_.at(reader).due.insert(std::move(node));
  }
}

std::optional<Delivery> Impairer::pop(Parcels::node_type& node, Time now, std::size_t reader, Time& next) {
  const std::scoped_lock held(receiving_);
  pass_through_throttle(now);
  Recipient& own = readers_.at(reader);
  if (!own.due.empty() && own.due.begin()->first <= now) {
    node = own.due.extract(own.due.begin());
    Parcel& parcel = node.mapped();
    const std::size_t segment = parcel.train.segment;
    Delivery due{parcel.from, parcel.train.bytes, segment, now - node.key()};
    if (!parcel.dues.empty()) {
      // Those that no other datagram comes between stay one train, which is as late as its last.
      const Time until = own.due.empty() ? now : std::min(now, own.due.begin()->first);
      const auto end = static_cast<std::size_t>(std::ranges::upper_bound(parcel.dues, until) - parcel.dues.begin());
      due.bytes = due.bytes.first(end * segment).subspan(std::exchange(parcel.released, end) * segment);
      due.waited = now - parcel.dues[end - 1];
    }
    if (parcel.released < parcel.dues.size()) {
      node.key() = parcel.dues[parcel.released];
      own.due.insert(std::move(node));
    } else {
      --own.parcels;
    }
    return due;
  }
  next = own.due.empty() ? kNever : own.due.begin()->first;
  if (own.parcels > own.due.size()) {
    next = std::min(next, inward_.decides_at(arriving_.begin()->first));
  }
  return std::nullopt;
}

void Impairer::send(NodeId to, Bytes train, std::size_t segment) {
  std::size_t kept = 0;
  if (!mute_) {
    const std::scoped_lock held(sending_);
    const Throttle::Passage passage = outward_.admit((train.size() + segment - 1) / segment, Clock::now());
    const Bytes passed = train.first(std::min(train.size(), passage.datagrams * segment));
    if (!passed.empty() && line_ && line_->post(passage.leaves, to, {{passed.begin(), passed.end()}, segment})) {
      kept = passed.size();
    }
  }
  lose({std::nullopt, train.subspan(kept), segment});
}

}  // namespace tallycast
