#include "protocol/aggregator/rollup_maker.hpp"

#include <algorithm>

#include "protocol/sums/rollup_code.hpp"
#include "protocol/sums/timing.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostFromOneBase = 8;
/// One burst, whose size makes no difference.
constexpr std::size_t kFewPages = 32;
constexpr double kPagesServedPerSecond = 400'000;
constexpr double kPagesServedAtOnce = 2048;
/// Whole trains, for those who are catching up. It comes to about 400 Mbit/s.
constexpr std::size_t kTrainsInWholeBurst = 8;

std::size_t pages_in_train() { return Train::most_datagrams(kMaxDatagram); }

}  // namespace

RollupMaker::RollupMaker(Context& context, const Segments& segments, SavedTotals& totals, PagePool& pool, std::uint64_t run, Time now)
    : context_(&context),
      segments_(&segments),
      totals_(&totals),
      rota_(context, run, now),
      pool_(&pool),
      lanes_{Lane{RollupSender(context)}, Lane{RollupSender(context)}},
      served_(kPagesServedPerSecond, kPagesServedAtOnce),
      segment_(segments.all().size()) {}

void RollupMaker::want_whole(Time now) {
  // A replica asks until the first page reaches it, and once more if its word crossed the last.
  if (!lanes_[1].busy() && now - lanes_[1].sender.finished_at() > 3 * sums::kKeenPoll) {
    whole_wanted_ = whole_wanted_.value_or(now);
  }
}

void RollupMaker::abandon_cut() {
  if (std::exchange(segment_, segments_->all().size()) < segments_->all().size()) {
    lanes_[0].draft.reset();
    lanes_[1].draft.reset();
  }
  cut_at_ = kLongAgo;
}

void RollupMaker::receive(NodeId from, const Frame& frame, const Feed::Situation& situation, Time now) {
  for (Lane& lane : lanes_) {
    if (frame.kind() == Kind::kEcho) {
      lane.sender.on_echo(frame, now);
    } else {
      context_->with<PageRequest>(
          frame, [&](const PageRequest& request) { lane.sender.serve(from, request, situation, served_, now); });
    }
  }
}

/// A rollup from the same vector as the last replaces it, which spares every replica the folding of that one. While the
/// same keys stay busy, that costs only two bits for each key whenever the span doubles.
bool RollupMaker::has_outgrown_base() const {
  const std::size_t pages = lanes_[0].sender.sent().pages;
  const bool is_idle = totals_->sum() == sent_sum_;
  return is_idle || totals_->base().empty() || sent_from_base_ >= kMostFromOneBase || (pages > kFewPages && 3 * pages > 4 * first_pages_);
}

Time RollupMaker::consider_cut(const Standing& standing, Time now) {
  const Time proven = from_ns(standing.proven_ns);
  const Time due = rota_.due(sent_cut_at_);
  const bool has_news = totals_->version() != sent_version_ || proven > sent_proven_;
  const bool sends = now >= due && has_news && !lanes_[0].busy();
  // A cut that is proved after the request lets the replica serve as soon as it has it.
  const bool sends_whole = whole_wanted_ && (proven >= *whole_wanted_ || now > *whole_wanted_ + sums::kStalled);
  const bool is_covered = rota_.is_covered(cut_at_, cut_was_sent_, now) && !lanes_[0].busy();
  if (!sends && !sends_whole && (rota_.leading() || !is_covered)) {
    return due > now ? due : kNever;
  }

  const bool moves_base = is_covered && (!rota_.leading() || has_outgrown_base());
  totals_->cut(moves_base);
  if (moves_base) {
    sent_from_base_ = 0;
  }
  segment_ = 0;
  cut_at_ = now;
  cut_was_sent_ = sends;
  if (sends) {
    RollupHead head{standing, {totals_->sum()}};
    totals_->last_cut().describe(totals_->base(), head);
    lanes_[0].draft.emplace(std::move(head));
    is_late_ = !rota_.leading();
    rota_.on_sending();
    sent_cut_at_ = now;
    sent_proven_ = proven;
    sent_sum_ = totals_->sum();
    sent_version_ = totals_->version();
  }
  if (sends_whole) {
    RollupHead head{standing, {totals_->sum()}};
    totals_->last_cut().describe({}, head);
    lanes_[1].draft.emplace(std::move(head));
    whole_wanted_.reset();
    ++context_->metrics.snapshots_served;
  }
  return now;
}

void RollupMaker::sweep_segment() {
  const Segment& segment = segments_->all()[segment_];
  const auto [totals, growth] = totals_->sweep(segment_++);
  if (lanes_[0].draft) {
    lanes_[0].draft->add(segment.lane, encode_segment(totals, growth, RollupDraft::room()));
  }
  if (lanes_[1].draft) {
    lanes_[1].draft->add(segment.lane, encode_segment(totals, totals, RollupDraft::room()));
  }
}

void RollupMaker::sign(Time now) {
  const bool for_catching_up = !lanes_[0].draft;
  Lane& lane = lanes_.at(for_catching_up ? 1 : 0);
  if (std::optional<Rollup> rollup = lane.draft->sign(*context_, *pool_, for_catching_up)) {
    // Coding has used part of the time, but a slow aggregator must not make up for that with a flood.
    const Duration spent = now - from_ns(lane.draft->standing().at_ns);
    const Duration span = std::max(sums::kRollupSending * (is_late_ ? 3 : 4) / 4 - spent, sums::kRollupSending / 2);
    const std::size_t in_burst = 1 + (rollup->pages() / static_cast<std::size_t>(span / sums::kBurstInterval));
    const std::size_t trains = (in_burst + pages_in_train() - 1) / pages_in_train();
    if (!for_catching_up && sent_from_base_++ == 0) {
      first_pages_ = rollup->pages();
    }
    lane.sender.start(std::move(*rollup), lane.draft->standing(),
                      (for_catching_up ? kTrainsInWholeBurst : trains) * pages_in_train(), now);
    lane.draft.reset();
  }
}

Time RollupMaker::poll(const Standing& standing, const Feed::Situation& situation, Time now) {
  Time next = now + kAtLeisure;
  if (segment_ < segments_->all().size()) {
    sweep_segment();
  } else if (lanes_[0].draft || lanes_[1].draft) {
    sign(now);
  } else {
    next = std::max(next, consider_cut(standing, now));
  }
  return std::min(
      {next, rota_.poll(now), lanes_[0].sender.poll(situation, now), lanes_[1].sender.poll(situation, now)});
}

}  // namespace tallycast
