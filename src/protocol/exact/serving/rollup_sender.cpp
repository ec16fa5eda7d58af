#include "protocol/exact/serving/rollup_sender.hpp"

#include <algorithm>

#include "protocol/base/invariant.hpp"
#include "protocol/exact/sums/segments.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// About a fifth of a millisecond.
constexpr std::size_t kPagesSignedAtOnce = 256;
/// A replica that is 500 ms away may ask several times, and one behind a narrow link may be seconds late.
constexpr Duration kKept = 8 * sums::kRollupInterval;
constexpr std::size_t kMostKept = 8;
/// A page that this many have asked for was lost before it was copied, so one more multicast serves them all.
constexpr std::uint8_t kAskersOfOneMulticast = 4;
constexpr std::size_t kBurstsInFlight = 1;
/// Of a train's datagrams.
constexpr std::size_t kLeftToDigests = 3;
/// What each page that is sent earns for sending others again. An echo is lost when the switch's output is full, and
/// every resend fills that further, so past this share the replicas fetch what they lack.
constexpr double kResentShare = 0.125;
/// Replicas can get the pages of an ordinary multicast from each other, and the witness's link must keep room for
/// saving. So each takes this much of the budget, which then allows 400 Mbit/s.
constexpr double kCostOfMulticastPage = 12;

/// To all far replicas together. More would take as long as their own requests.
constexpr std::size_t kMostSentStraight = 32'768;
/// To each of them in a burst.
constexpr std::size_t kLeastSentStraight = 8;

bool is_whole(Rollup& rollup) { return is_for_catching_up(Frame(rollup.frame(0))); }

/// How many go before the head. They are the keys and all spares but the last.
std::uint32_t before_head(const Rollup& rollup) {
  return rollup.parity().with_spares() - rollup.head_pages() - (rollup.parity().spares() > 0 ? 1 : 0);
}

std::uint32_t nth_to_send(const Rollup& rollup, std::uint32_t nth) {
  const std::uint32_t through_head = before_head(rollup) + rollup.head_pages();
  return nth < through_head ? (nth + rollup.head_pages()) % through_head : nth;
}

/// For all of it to leave in that time.
std::size_t in_each_burst(const Rollup& rollup, Duration span) {
  return 1 + (rollup.parity().with_spares() / (span / sums::kBurstInterval));
}

}  // namespace

void RollupDraft::add(std::uint32_t lane, std::vector<Buffer> pages) {
  head_.pages.push_back(static_cast<std::uint16_t>(pages.size()));
  for (Buffer& page : pages) {
    pages_.emplace_back(lane, std::move(page));
  }
}

std::optional<Rollup> RollupDraft::sign(Context& context, PagePool& pool, bool for_catching_up) {
  if (!rollup_) {
    Buffer head = serialize(head_);
    if (!head_.keys.empty()) {
      Writer{head}(head_.keys);
    }
    const std::size_t head_pages = (head.size() + room(context) - 1) / room(context);
    for (std::size_t page = head_pages; page-- > 0;) {
      const Bytes part =
          Bytes(head).subspan(page * room(context), std::min(room(context), head.size() - (page * room(context))));
      pages_.emplace_front(kRollupLanes, Buffer(part.begin(), part.end()));
    }
    const Parity parity = Parity::for_loss(static_cast<std::uint32_t>(pages_.size()), loss_);
    rollup_.emplace(pool, context.random() | 1U, parity.pages(), head_pages, parity.spares());
    spares_.resize(parity.with_spares() - parity.pages());
  }
  const Parity& parity = rollup_->parity();
  Buffer frame;
  for (std::size_t done = 0; done < kPagesSignedAtOnce && !pages_.empty(); ++done, pages_.pop_front()) {
    const auto index = signed_++;
    Context::begin(frame, rollup_topic(for_catching_up, pages_.front().first));
    Writer{frame}(RollupPage{rollup_->id(), index, rollup_->pages(), rollup_->head_pages(), parity.spares(),
                             pages_.front().second});
    context.finish(frame, Kind::kRollup);
    rollup_->keep(index, frame);
    if (index < parity.pages()) {
      parity.add(index, Rollup::covered(frame), spares_);
    }
    for (std::size_t nth = 0; signed_ == parity.pages() && nth < spares_.size(); ++nth) {
      pages_.emplace_back(nth + 1 < spares_.size() ? kLaneOfSpares : kRollupLanes, std::move(spares_[nth]));
    }
  }
  return pages_.empty() ? std::move(rollup_) : std::nullopt;
}

void RollupSender::start(Rollup rollup, const Standing& standing, Time now) {
  TALLYCAST_ASSERT(!busy());
  const SentRollup description{rollup.id(),    rollup.pages(),    rollup.head_pages(), rollup.parity().spares(),
                               standing.at_ns, standing.proven_ns};
  const std::size_t count = rollup.parity().with_spares();
  sending_ = {.rollup = std::move(rollup),
              .description = description,
              .echoed = std::vector<bool>(count),
              .sent = std::vector<Time>(count),
              .progressed = now,
              .burst_due = now};
  passed_over_ = 0;
}

bool RollupSender::is_heard(Time now) const {
  return sending_ && (sending_->is_far || now - sending_->progressed < sums::kStalled);
}

bool RollupSender::abandon() {
  const bool gives_up = sending_ && 2 * sending_->next < sending_->rollup.pages();
  if (gives_up) {
    sending_.reset();
  }
  return gives_up;
}

/// Updates prefer the first switch, so rollups prefer the last, and each further shard's the one before.
NodeId RollupSender::through(const Feed::Situation& situation) const {
  return situation
      .switches[situation.switches.size() - 1 - ((context_->shard() + passed_over_) % situation.switches.size())];
}

void RollupSender::on_echo(const Frame& echo, Time now) {
  RollupPage page;
  Reader{echo.body()}(page.rollup, page.index);
  if (sending_ && page.rollup == sending_->rollup.id() && page.index < sending_->echoed.size()) {
    sending_->echoed[page.index] = true;
    sending_->answered_until = std::max(sending_->answered_until, sending_->sent[page.index]);
    sending_->progressed = now;
  }
}

void RollupSender::send_burst(const Feed::Situation& situation, Duration span, Time now) {
  Sending& sending = *sending_;
  Rollup& rollup = sending.rollup;
  const Duration timeout = situation.timeout + sums::kBurstInterval;
  // The shards' rollups share each replica's link, and so its pace.
  std::size_t train = 1 + ((Train::most_datagrams(kMaxDatagram) - kLeftToDigests - 1) / context_->cluster.shards);
  if (now - lost_at_ < sums::kLull || uplink_->is_strained()) {
    const Duration even = is_whole(rollup) ? std::max(span, sums::kRollupInterval) : sums::kRollupInterval;
    train = std::min<std::size_t>(train, in_each_burst(rollup, even));
  }
  const std::size_t in_burst = std::max(train, in_each_burst(rollup, span));
  std::size_t room = in_burst;
  const auto send = [&](std::uint32_t page) {
    context_->network.send(through(situation), rollup.frame(page));
    uplink_->on_sent();
    sending.sent[page] = now;
    sending.in_flight.push_back(page);
    --room;
  };
  const auto resend_oldest = [&] {
    send(sending.in_flight.front());
    sending.in_flight.pop_front();
    ++context_->metrics.rollup_pages_resent;
  };
  const auto oldest = [&] { return sending.in_flight.empty() ? now : sending.sent[sending.in_flight.front()]; };
  // Every replica pays for a resend, so a switch that may only be slow is tried with one page, through another.
  if (now - std::max({oldest(), sending.progressed, sending.probed}) >= timeout) {
    ++passed_over_;
    sending.probed = now;
    resend_oldest();
  }
  while (room > 0 && oldest() < sending.answered_until && now - oldest() >= 2 * timeout) {
    // Nobody can use or fetch a rollup without its head.
    if (resends_.spend(1, now) || sending.in_flight.front() < rollup.head_pages()) {
      resend_oldest();
    } else {
      lost_at_ = now;
      uplink_->on_loss(now);
      sending.in_flight.pop_front();
    }
  }
  const std::size_t most_in_flight = (kBurstsInFlight + (timeout / sums::kBurstInterval)) * in_burst;
  sending.is_far = situation.timeout > sums::kStalled && rollup.parity().spares() > 0;
  while (room > 0 && sending.next < sending.sent.size() && sending.in_flight.size() < most_in_flight &&
         (sending.next != before_head(rollup) || sending.in_flight.empty() || situation.timeout > sums::kStalled)) {
    send(nth_to_send(rollup, sending.next++));
    resends_.earn(kResentShare);
  }
  sending.burst_due = sums::next_beat(now + (sums::kBurstInterval / 4));
}

Time RollupSender::send_straight(Time now) {
  if (!straight_.empty() && now >= straight_due_) {
    Rollup& rollup = kept_.back().rollup;
    const std::size_t end = std::min<std::size_t>(
        sent_straight_ + std::max(kLeastSentStraight, in_each_burst(rollup, sums::kRollupSending)),
        rollup.parity().with_spares());
    for (; sent_straight_ < end; ++sent_straight_) {
      for (const NodeId replica : straight_) {
        context_->network.send(replica, rollup.frame(nth_to_send(rollup, sent_straight_)));
      }
    }
    straight_.resize(end < rollup.parity().with_spares() ? straight_.size() : 0);
    straight_due_ = now + sums::kBurstInterval;
  }
  return straight_.empty() ? kNever : straight_due_;
}

void RollupSender::finish(bool multicast, Time now) {
  straight_ = multicast || is_whole(sending_->rollup) ? std::vector<NodeId>{} : far_->beyond(sums::kStalled, now);
  straight_.resize(straight_.size() * sending_->sent.size() <= kMostSentStraight ? straight_.size() : 0);
  sent_straight_ = 0;
  sent_ = sending_->description;
  sent_.multicast = multicast;
  finished_at_ = now;
  uplink_->review(is_whole(sending_->rollup) ? 0 : sent_.pages, now);
  kept_.push_back({std::move(sending_->rollup), multicast, std::vector<std::uint8_t>(sent_.pages),
                   std::vector<Time>(sent_.pages, kLongAgo), now});
  sending_.reset();
  std::erase_if(kept_, [now](const Kept& kept) { return now - kept.used > kKept; });
  if (kept_.size() > kMostKept) {
    kept_.erase(std::ranges::min_element(kept_, {}, &Kept::used));
  }
  ++context_->metrics.rollups_sent;
}

Time RollupSender::poll(const Feed::Situation& situation, Duration span, Time now) {
  if (!sending_) {
    return send_straight(now);
  }
  Sending& sending = *sending_;
  if (now >= sending.burst_due || sending.next >= before_head(sending.rollup)) {
    std::erase_if(sending.in_flight, [&](std::uint32_t page) { return sending.echoed[page]; });
  }
  if (sending.next == sending.sent.size() && (sending.in_flight.empty() || sending.is_far)) {
    finish(true, now);
  } else if (situation.switches.empty() || now - sending.progressed > sums::kStalled + (2 * situation.timeout)) {
    // Replicas learn of it by asking, and fetch it from here and from each other.
    uplink_->on_loss(now);
    finish(false, now);
  } else if (now >= sending.burst_due) {
    send_burst(situation, span, now);
  }
  return std::min(sending_ ? sending.burst_due : kNever, send_straight(now));
}

void RollupSender::serve(NodeId to, const PageRequest& request, const Feed::Situation& situation, Budget& budget,
                         Time now) {
  double cost = 1;
  const auto send = [&](NodeId node, Bytes frame) {
    const bool may = budget.spend(cost, now) && (situation.switches.empty() || uplink_->may_serve(now));
    if (may) {
      context_->network.send(node, frame);
    }
    ++(may ? context_->metrics.repairs_served : context_->metrics.dropped_rate_limited);
    return may;
  };
  // Only its head's echo may be outstanding.
  if (sending_ && sending_->rollup.id() == request.rollup && sending_->next == sending_->sent.size()) {
    sending_->rollup.for_each(request, [&](std::uint32_t page) { return send(to, sending_->rollup.frame(page)); });
  }
  const auto kept = std::ranges::find(kept_, request.rollup, [](const Kept& one) { return one.rollup.id(); });
  if (kept == kept_.end()) {
    return;
  }
  kept->used = now;
  cost = kept->multicast && !is_whole(kept->rollup) ? kCostOfMulticastPage : cost;
  kept->rollup.for_each(request, [&](std::uint32_t page) {
    std::uint8_t& asked = kept->asked[page];
    asked = std::min<std::uint8_t>(asked, kAskersOfOneMulticast) + 1;
    if (asked == kAskersOfOneMulticast && kept->multicast && !situation.switches.empty() && resends_.spend(1, now)) {
      kept->repeated[page] = now;
      return send(through(situation), kept->rollup.frame(page));
    }
    const bool is_on_its_way = now - kept->repeated[page] < situation.timeout;
    return is_on_its_way || send(to, kept->rollup.frame(page));
  });
}

}  // namespace tallycast
