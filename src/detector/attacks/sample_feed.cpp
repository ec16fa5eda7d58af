#include "detector/attacks/sample_feed.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// An ingress normally sends on its own flag, so a wish waits for that. It is repeated this often.
constexpr Duration kBeforeWish = milliseconds(100);
constexpr Duration kBetweenWishes = milliseconds(250);
/// An ingress that sends nothing for this long may have been restarted.
constexpr Duration kLongSilence = seconds(1);
constexpr std::size_t kMostWishes = 4096;
/// How long a piece waits for a proof, and how long a subject is remembered. A piece waits that long for its record,
/// whose turn comes seldom among thousands.
constexpr Duration kPieceLasts = seconds(5);
constexpr Duration kFlowLasts = seconds(20);
/// No turn of a running actor takes longer.
constexpr Duration kLongestTurn = milliseconds(500);
/// An actor whose turns all take longer would else fall ever further behind, and keep ever more. No ingress keeps its
/// batches for this long.
constexpr Duration kLongestStall = seconds(20);

/// What the proof of bans may rest on: the traffic since `from`, in spans that hold it whatever the clocks' error.
SampledTraffic evidence_in(const SampledTraffic& traffic, Time from, Duration error) {
  SampledTraffic evidence = traffic;
  std::erase_if(evidence.shares, [from](const auto& share) { return share.span.end <= from; });
  std::erase_if(evidence.samples, [from](const auto& sample) { return sample.time <= from; });
  for (auto& [address, span, delay] : evidence.shares) {
    span = {span.begin - error, span.end + error, span.load};
  }
  return evidence;
}

}  // namespace

void SampleFeed::follow(std::span<const std::uint16_t> ingresses, std::span<const std::uint16_t> silent,
                        const std::function<bool(const WholeSubject&)>& has_record, Time now) {
  ingresses_.resize(std::max<std::size_t>(ingresses_.size(), ingresses.empty() ? 0 : std::ranges::max(ingresses) + 1));
  for (std::uint16_t id = 0; Ingress & ingress : ingresses_) {
    ingress.has_input = std::ranges::binary_search(ingresses, id) || (ingress.has_input && ingress.arrived > deadline_);
    const bool is_silent = std::ranges::count(silent, id++) != 0;
    ingress.silent_since = is_silent ? std::optional(ingress.silent_since.value_or(now)) : std::nullopt;
  }
  // The time in which this actor stood still is not held against the ingresses.
  const Duration turn = std::min(now - std::exchange(followed_, now), kLongestTurn);
  deadline_ = deadline_ == Time{}
                  ? now - kPatience
                  : std::clamp(deadline_ + (2 * turn), now - kPatience - kLongestStall, now - kPatience);
  if (now < next_tidy_) {
    return;
  }
  next_tidy_ = now + kLongestTurn;
  const Time present = deadline_ + kPatience;
  absl::erase_if(flows_,
                 [&](const auto& it) { return it.second.used < present - kFlowLasts && !has_record(it.first); });
  for (Flow& flow : std::views::values(flows_)) {
    std::erase_if(flow.unread[kProof], [&](const auto& it) { return it->arrived < present - kPieceLasts; });
    auto& unread = flow.unread[kRecord];
    const auto kept = std::ranges::lower_bound(unread, present - kFlowLasts, {}, &Delivery::arrived);
    for (const auto& dropped : std::span(unread.begin(), kept)) {
      Stream& stream = flow.streams[dropped->piece.traffic.ingress];
      stream.dropped = {stream.dropped ? stream.dropped->first : dropped->lost_from, dropped->until};
    }
    unread.erase(unread.begin(), kept);
  }
}

SampleFeed::Flow& SampleFeed::flow_of(const WholeSubject& subject, Time now) {
  Flow& flow = flows_[subject];
  flow.streams.resize(ingresses_.size());
  flow.used = now;
  return flow;
}

void SampleFeed::take(Batch batch, Time now) {
  ingresses_.resize(std::max<std::size_t>(ingresses_.size(), batch.ingress + 1));
  Ingress& ingress = ingresses_[batch.ingress];
  const bool is_same_run = batch.run == ingress.last.run;
  if (is_same_run ? batch.number <= ingress.last.number : batch.until < ingress.last.until) {
    return;
  }
  if (!is_same_run || batch.number != ingress.last.number + 1) {
    for (Flow& flow : std::views::values(flows_)) {
      if (batch.ingress < flow.streams.size()) {
        Stream& stream = flow.streams[batch.ingress];
        stream.until_break = stream.until = heard_until(flow, batch.ingress);
      }
    }
    ++ingress.breaks;
  }
  for (SamplePiece& piece : batch.pieces) {
    Flow& flow = flow_of(piece.subject, now);
    Stream& stream = flow.streams[batch.ingress];
    const Time lost_from = stream.breaks == ingress.breaks || stream.until == Time{} ? piece.from : stream.until;
    // A new run does not know what this actor had of the last.
    piece.unseen.first = std::max(piece.unseen.first, stream.until_break);
    const bool is_first = std::exchange(stream.until, batch.until) == Time{};
    stream.breaks = piece.is_last ? 0 : ingress.breaks;
    const auto delivery = std::make_shared<const Delivery>(
        Delivery{std::move(piece), batch.error, now, lost_from, batch.until, is_first});
    for (auto& unread : flow.unread) {
      unread.push_back(delivery);
    }
  }
  ingress.last = {batch.ingress, batch.run, batch.number, batch.until};
  ingress.arrived = now;
  ingress.has_input = true;
}

void SampleFeed::give(const Alert& alert, Inquiry& inquiry, Time now) {
  Flow& flow = flow_of(alert.subject(), now);
  for (const auto& delivery : std::exchange(flow.unread[kProof], {})) {
    const SampledTraffic evidence = evidence_in(delivery->piece.traffic, inquiry.heard_from(), delivery->error);
    const auto is_victims = [&](const auto& share) { return share.address && inquiry.is_victim(*share.address); };
    const auto of_victims = static_cast<std::uint32_t>(std::ranges::count_if(evidence.shares, is_victims));
    const bool has_unlisted = std::ranges::any_of(evidence.shares, [](const auto& share) { return !share.address; });
    flow.is_crowded = flow.is_crowded || (has_unlisted && of_victims >= kMostShares);
    if (Stream& stream = flow.streams[evidence.ingress]; has_unlisted && of_victims > stream.more_shares) {
      stream.more_shares = 2 * of_victims;
      wish(alert, evidence.ingress, flow, now);
    }
    inquiry.hear(evidence);
  }
  wish_for_the_missing(alert, flow, now);
}

void SampleFeed::give(const Alert& alert, Chronicle& chronicle, Time now) {
  Flow& flow = flow_of(alert.subject(), now);
  for (std::uint16_t id = 0; id < replicas(); ++id) {
    if (const auto dropped = std::exchange(flow.streams[id].dropped, {})) {
      chronicle.miss(id, dropped->first, dropped->second);
    }
  }
  for (const auto& delivery : std::exchange(flow.unread[kRecord], {})) {
    chronicle.miss(delivery->piece.traffic.ingress, delivery->lost_from, delivery->piece.from);
    chronicle.miss(delivery->piece.traffic.ingress, delivery->piece.unseen.first, delivery->piece.unseen.second);
    if (delivery->is_first) {
      chronicle.begin_samples(delivery->piece.from);
    }
    chronicle.hear(delivery->piece.traffic, delivery->piece.from);
  }
  flow.recorded_since = chronicle.opened();
  std::vector<Chronicle::Heard> heard;
  for (std::uint16_t id = 0; id < replicas(); ++id) {
    if (const Ingress& ingress = ingresses_[id]; ingress.has_input) {
      const Time until = heard_until(flow, id);
      const Time awaited_since = std::min(chronicle.opened(), ingress.silent_since.value_or(Time::max()));
      heard.push_back({id, until, std::max(until, awaited_since) >= deadline_});
    }
  }
  chronicle.advance(heard, now);
  wish_for_the_missing(alert, flow, now);
}

void SampleFeed::wish(const Alert& alert, std::uint16_t ingress, Flow& flow, Time now) {
  if (std::vector<SampleInterest>& wishes = wishes_[ingress]; wishes.size() < kMostWishes) {
    SampleInterest& wish = wishes.emplace_back(SampleInterest::of(alert, ingress));
    wish.since = std::max(std::min(wish.since, flow.recorded_since), now - kPatience);
    wish.more_shares = flow.streams[ingress].more_shares;
    flow.streams[ingress].next_wish = now + kBetweenWishes;
  }
}

void SampleFeed::wish_for_the_missing(const Alert& alert, Flow& flow, Time now) {
  for (std::uint16_t id = 0; id < replicas() && now >= alert.started + kBeforeWish; ++id) {
    const Ingress& ingress = ingresses_[id];
    const Stream& stream = flow.streams[id];
    if (ingress.has_input && now >= stream.next_wish &&
        (stream.breaks != ingress.breaks || now > ingress.arrived + kLongSilence)) {
      wish(alert, id, flow, now);
    }
  }
}

Time SampleFeed::heard_until(const Flow& flow, std::uint16_t ingress) const {
  if (ingress >= flow.streams.size()) {
    return {};
  }
  const Stream& stream = flow.streams[ingress];
  return stream.breaks == ingresses_[ingress].breaks ? std::max(stream.until, ingresses_[ingress].last.until)
                                                     : stream.until;
}

Time SampleFeed::heard_until(const WholeSubject& subject, std::uint16_t ingress) const {
  if (ingress >= ingresses_.size() || !ingresses_[ingress].has_input) {
    return Time::max();
  }
  const auto flow = flows_.find(subject);
  return flow == flows_.end() ? Time{} : heard_until(flow->second, ingress);
}

SampleFeed::Laggard SampleFeed::laggard(const Alert& alert, Time now) const {
  Laggard furthest{.heard_until = now};
  const auto flow = flows_.find(alert.subject());
  for (std::uint16_t id = 0; id < replicas(); ++id) {
    const Time until = flow == flows_.end() ? Time{} : heard_until(flow->second, id);
    if (ingresses_[id].has_input && until < furthest.heard_until &&
        (!ingresses_[id].silent_since || std::ranges::count(alert.ingresses, id, &IngressShare::replica) != 0)) {
      furthest = {id, until};
    }
  }
  return furthest;
}

bool SampleFeed::awaits_packets(const Alert& alert) const {
  const auto is_awaited = [&](std::uint16_t id) { return heard_until(alert.subject(), id) < alert.last_over; };
  return std::ranges::any_of(alert.ingresses, is_awaited, &IngressShare::replica);
}

bool SampleFeed::is_crowded(const WholeSubject& subject) const {
  const auto flow = flows_.find(subject);
  return flow != flows_.end() && flow->second.is_crowded;
}

}  // namespace tallycast::detector
