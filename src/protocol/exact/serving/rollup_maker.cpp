#include "protocol/exact/serving/rollup_maker.hpp"

#include <algorithm>

#include "protocol/exact/sums/rollup_code.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kMostFromOneBase = 8;
/// One burst, whose size makes no difference.
constexpr std::size_t kFewPages = 32;
constexpr double kPagesServedPerSecond = 400'000;
constexpr double kPagesServedAtOnce = 2048;
/// Fewer in a lull would make rollups that are short at any pace.
constexpr std::uint64_t kEntriesOfBusyLull = 10'000;
/// Spares for these shares add 3% and 9% to a large rollup. More loss may come from a full link, which more spares
/// would only fill further.
constexpr double kLeastLoss = 0.005;
constexpr double kMostLoss = 0.03;

}  // namespace

RollupMaker::RollupMaker(Context& context, const Segments& segments, SavedTotals& totals, PagePool& pool,
                         std::uint64_t run, Time now)
    : context_(&context),
      segments_(&segments),
      totals_(&totals),
      rota_(context, run, now),
      pool_(&pool),
      lanes_{Lane{RollupSender(context, uplink_, far_)}, Lane{RollupSender(context, uplink_, far_)}},
      served_(kPagesServedPerSecond, kPagesServedAtOnce) {}

void RollupMaker::on_query(NodeId from, const Query& query, Time now) {
  if (query.round_trip_us != 0 && role_of(from) == Role::kReplica) {
    far_.note(from, query, now);
  }
  if (query.stuck_us != 0) {
    want_whole(std::chrono::microseconds(query.stuck_us), now);
  }
}

/// It may be the last, for which no later one makes up, unless the traffic is busy.
double RollupMaker::loss_to_survive() const {
  const double far = traffic_ == Traffic::kBusy ? std::clamp(worst_.loss, kLeastLoss, kMostLoss) : kMostLoss;
  return std::max(worst_.round_trip > Duration{} ? far : 0, traffic_ == Traffic::kEnded ? uplink_.loss() : 0);
}

void RollupMaker::want_whole(Duration waited, Time now) {
  // It asks until it hears of one, which takes a round trip. By its clock the last one may look a little older.
  constexpr int kDriftDivisor = 500;
  const bool has_one = whole_cut_at_ >= now - waited + (waited / kDriftDivisor);
  if (!has_one && !lanes_[1].busy() && now - lanes_[1].sender.finished_at() > 3 * sums::kKeenPoll) {
    whole_wanted_ = whole_wanted_.value_or(now);
  }
}

/// Under load, a far witness often has to fetch a second lost update before it has the first. A takeover would not
/// help, and each costs every replica a part of a rollup twice.
Duration RollupMaker::longest_lag(Time now) const { return sums::kStalled + (2 * slack(now)); }

/// Its totals were current at the cut, and the rollup is being made, is getting through, or has got through.
bool RollupMaker::is_on_schedule(Time now) const {
  const Lane& lane = lanes_[0];
  const bool is_going = lane.draft || (lane.sender.busy() ? lane.sender.is_heard(now) : lane.sender.sent().multicast);
  const Duration allowed = lane.busy() ? 2 * sums::kLongestSending : sums::kRollupInterval;
  return rota_.leading() && is_going && sent_cut_at_ - sent_proven_ < longest_lag(now) && now - sent_cut_at_ < allowed;
}

void RollupMaker::on_reply(std::size_t witness, const Reply& reply, Time now) {
  rota_.on_reply(witness, reply, is_on_schedule(now), now);
  if (!rota_.leading()) {
    abandon_sending();
  }
}

/// No replica will reach the cut of that rollup by it, so it must not become the base of the next.
void RollupMaker::abandon_sending() { cut_was_sent_ = !lanes_[0].sender.abandon() && cut_was_sent_; }

void RollupMaker::abandon_cut() {
  if (std::exchange(segment_, SIZE_MAX) < segments_->all().size()) {
    // A rollup that never leaves has not had its turn.
    if (std::exchange(lanes_[0].draft, std::nullopt)) {
      sent_cut_at_ = sent_proven_ = kLongAgo;
    }
    lanes_[1].draft.reset();
  }
  cut_at_ = whole_cut_at_ = kLongAgo;
}

void RollupMaker::finish_cut() {
  while (is_cutting()) {
    sweep_segment();
  }
}

void RollupMaker::receive(NodeId from, const Frame& frame, const Feed::Situation& situation, Time now) {
  if (frame.kind() == Kind::kEcho) {
    uplink_.on_echo();
  }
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
/// same keys stay busy, that costs only two bits for each key whenever the span doubles. Once the traffic has
/// shrunk, it would repeat keys that are quiet.
bool RollupMaker::has_outgrown_base() const {
  const std::size_t pages = lanes_[0].sender.sent().pages;
  const bool is_idle = totals_->sum() == sent_sum_;
  const bool has_shrunk = 4 * (totals_->entries() - entries_at_cut_) < 3 * most_entries_;
  return is_idle || !totals_->base().digest || sent_from_base_ >= kMostFromOneBase ||
         (pages > kFewPages && (3 * pages > 4 * first_pages_ || has_shrunk));
}

Time RollupMaker::consider_cut(const Standing& standing, Time now) {
  const Time proven = from_ns(standing.proven_ns);
  // The last of heavy traffic does not wait for its turn, since its rollup takes long enough to make and send.
  // Nor do the updates that were lost on a long path, and come after it.
  const bool may_have_ended =
      traffic_ == Traffic::kEnded || (traffic_ == Traffic::kLull && worst_.round_trip > sums::kStalled);
  const bool ends_traffic = may_have_ended && totals_->sum() != sent_sum_ &&
                            sent_cut_at_ < busy_at_ + sums::kLull + slack(now) + worst_.round_trip;
  const Time due = rota_.due(sent_cut_at_ + (ends_traffic ? sums::kRollupSending : sums::kRollupInterval));
  const bool has_news = totals_->version() != sent_version_ || proven > sent_proven_;
  const bool sends = now >= due && has_news && !lanes_[0].busy();
  // A cut that is proved after the request lets the replica serve as soon as it has it.
  const bool sends_whole =
      whole_wanted_ && (proven >= *whole_wanted_ || now > *whole_wanted_ + sums::kStalled + slack(now));
  const bool is_covered = rota_.is_covered(cut_at_, cut_was_sent_, now) && !lanes_[0].busy();
  if (!sends && !sends_whole && (rota_.leading() || !is_covered)) {
    return due > now ? due : kNever;
  }

  const bool moves_base = is_covered && (!rota_.leading() || has_outgrown_base());
  totals_->cut(moves_base);
  if (moves_base) {
    sent_from_base_ = most_entries_ = 0;
  }
  most_entries_ = std::max(most_entries_, totals_->entries() - std::exchange(entries_at_cut_, totals_->entries()));
  segment_ = 0;
  worst_ = far_.worst(now);
  cut_at_ = now;
  cut_was_sent_ = sends;
  if (sends) {
    RollupHead head{.standing = standing, .sum = {totals_->sum()}, .keys = segments_->stated_sizes()};
    totals_->vector().describe(totals_->base(), head);
    lanes_[0].draft.emplace(std::move(head), loss_to_survive());
    rota_.on_sending();
    sent_cut_at_ = now;
    sent_proven_ = proven;
    sent_sum_ = totals_->sum();
    sent_version_ = totals_->version();
  }
  if (sends_whole) {
    RollupHead head{.standing = standing, .sum = {totals_->sum()}, .keys = segments_->stated_sizes()};
    totals_->vector().describe({}, head);
    lanes_[1].draft.emplace(std::move(head), loss_to_survive());
    whole_wanted_.reset();
    whole_cut_at_ = now;
    ++context_->metrics.snapshots_served;
  }
  return now;
}

void RollupMaker::sweep_segment() {
  const Segment& segment = segments_->all()[segment_];
  const auto [totals, growth] = totals_->sweep(segment_++);
  segment_ = is_cutting() ? segment_ : SIZE_MAX;
  if (lanes_[0].draft) {
    lanes_[0].draft->add(segment.lane, encode_segment(totals, growth, lanes_[0].draft->room(*context_)));
  }
  if (lanes_[1].draft) {
    lanes_[1].draft->add(segment.lane, encode_segment(totals, totals, lanes_[1].draft->room(*context_)));
  }
}

void RollupMaker::sign(Time now) {
  const bool for_catching_up = !lanes_[0].draft;
  Lane& lane = lanes_.at(for_catching_up ? 1 : 0);
  if (std::optional<Rollup> rollup = lane.draft->sign(*context_, *pool_, for_catching_up)) {
    if (!for_catching_up && sent_from_base_++ == 0) {
      first_pages_ = rollup->pages();
    }
    lane.sender.start(std::move(*rollup), lane.draft->standing(), now);
    lane.draft.reset();
  }
}

void RollupMaker::watch_traffic(const Feed::Situation& situation, Time now) {
  // Entries that trickle in never add up to a busy spell.
  // But over a long way, even a short rollup takes long.
  if (totals_->entries() - entries_ >=
      (std::max(situation.timeout, worst_.round_trip) > sums::kStalled ? 1 : kEntriesOfBusyLull)) {
    busy_at_ = now - counted_at_ < sums::kLull ? now : busy_at_;
    counted_at_ = now;
    entries_ = totals_->entries();
  }
  const bool says_empty = std::exchange(empty_ticks_, totals_->empty_ticks()) != totals_->empty_ticks();
  if (now - busy_at_ < sums::kLull) {
    traffic_ = Traffic::kBusy;
  } else if (traffic_ != Traffic::kEnded) {
    traffic_ = says_empty && situation.holding.empty() ? Traffic::kEnded : Traffic::kLull;
  }
}

Time RollupMaker::poll(const Standing& standing, const Feed::Situation& situation, bool updates_wait, Time now) {
  // It was paused or cut off.
  if (const Time before = std::exchange(proven_, from_ns(standing.proven_ns)); proven_ - before > longest_lag(now)) {
    rota_.step_back(now);
    abandon_sending();
  }
  Time next = now + kAtLeisure;
  const bool sweeps = is_cutting();
  if (!sweeps && !lanes_[0].draft && !lanes_[1].draft) {
    next = totals_->is_frozen() ? next : std::max(next, consider_cut(standing, now));
  } else if (!updates_wait || now - worked_at_ >= sums::kBurstInterval) {
    worked_at_ = now;
    sweeps ? sweep_segment() : sign(now);
  }
  watch_traffic(situation, now);
  const bool hurries =
      traffic_ == Traffic::kEnded && (!uplink_.is_strained() || now - busy_at_ < sums::kLongestSending);
  // A replica's totals get as old as two rollups take, and the way there and the age of the proof add to that.
  const Duration usual =
      std::max(sums::kRollupInterval, sums::kLongestSending - ((worst_.round_trip + slack(now)) / 2));
  const Duration span = hurries ? sums::kRollupSending : usual;
  return std::min({next, rota_.poll(now), lanes_[0].sender.poll(situation, span, now),
                   lanes_[1].sender.poll(situation, uplink_.span_of_whole(lanes_[1].sender.pages(), now), now)});
}

}  // namespace tallycast
