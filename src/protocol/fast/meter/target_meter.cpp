#include "protocol/fast/meter/target_meter.hpp"

#include "protocol/fast/ingress/lent_keys.hpp"
#include "protocol/fast/meter/region_map.hpp"
#include "protocol/fast/meter/regional_sums.hpp"
#include "protocol/fast/rates/table.hpp"
#include "protocol/fast/rates/trouble.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {
namespace {

/// So each loan is looked at within 1.6 s.
constexpr std::size_t kReclaimedInRound = kMostLentKeys / 32;
/// Another meter's sum has been found heavy already. So its bucket hides this many times less than it would of a
/// signal.
constexpr float kTimesOfSum = 64;

static_assert(kLongestTargetLabel <= rates::Naming::kLongestLabel);

}  // namespace

class TargetMeter::Run final : public rates::Naming {
 public:
  explicit Run(const RateMeterOptions& outer)
      : outer_(&outer),
        keys_(static_cast<std::uint32_t>(std::min<std::size_t>(2 * (outer.max_tracks + 1), kMostLentKeys))),
        meter_(RatePlan({}), {.variable = kTargetStream,
                              .list_every = outer.list_every,
                              .max_tracks = outer.max_tracks,
                              .reserved_tracks = outer.reserved_tracks,
                              .on_report = std::bind_front(&Run::report, this)}) {}

  void follow(const Plan& plan, const Place& place) {
    const Cluster& cluster = *place.cluster;
    meter_.sink().set_table(plan.by_block);
    if (std::exchange(table_, plan.table.get()) == nullptr) {
      meter_.sink().set_place(place.region, 0, place.send_sums);
      meter_.sink().set_naming(*this);
      meter_.sink().join(cluster);
      if (place.send_sums) {
        map_.emplace(cluster, place.region);
      }
      constexpr std::string_view kPurpose = "buckets of targets";
      keys_.set_seed(
          load<8>(sha256({std::as_bytes(std::span(kPurpose)), std::as_bytes(std::span(cluster.key))}).data()));
    }
  }

  void receive(const Signal& signal, const SignalArrival& arrival) {
    if (signal.sums_digest != table_->digest()) {
      last_disagreement_ = arrival.now;
      disagreements_.resize(std::max<std::size_t>(disagreements_.size(), arrival.publisher + 1));
      disagreements_[arrival.publisher].note(kBin, arrival.now);
    }
    signal_ = signal;
    // Each region's buckets hide their own part, and those add up.
    times_ = map_ ? 1 / map_->share_of(map_->home_of(arrival.publisher)) : 1;
    std::size_t used = 0;
    const auto translate = [&](Slice& slice) {
      records_.resize(std::max(records_.size(), used + 1));
      lend_keys(slice, records_[used++], arrival.now);
    };
    std::ranges::for_each(signal_.heads, [&](TickHead& head) { std::ranges::for_each(head.slices, translate); });
    std::ranges::for_each(signal_.slices, translate);
    meter_.sink().receive(signal_, arrival);
  }

  void receive_sums(Bytes body, const SignalArrival& arrival) { meter_.sink().receive_sums(body, arrival); }

  bool write(Key key, Writer& out) const override {
    const LentKeys::Loan* const loan = keys_.find(key);
    if (loan != nullptr) {
      write_label(out, loan->target);
    }
    return loan != nullptr;
  }

  bool read(Reader& in, rates::RegionalSum& sum, Time now) override {
    const RateTarget target = read_label(in);
    if (!target) {
      in.take(in.rest().size() + 1);
    }
    sum.read(in);
    rates::Amount amount;
    amount.add(sum_of(sum.bins), kTimesOfSum);
    const TargetTable::Row* const row = table_->find(target.limit);
    sum.key = row != nullptr ? keys_.admit(target, keys_.bucket_of(target), *row, amount, now) : LentKeys::kNone;
    return sum.key != LentKeys::kNone;
  }

  [[nodiscard]] std::uint64_t digest() const override { return table_->digest(); }

  /// Each meter's lists allow for what buckets hide while keys are plenty.
  [[nodiscard]] double hidden(Time now) const override {
    const Time since = now - timers::kRound;
    return last_refusal_ >= since ? kNoFloor : LentKeys::kHidden * (scarcity_since(since) - 1);
  }

  Time poll(Time now) {
    last_scarce_[keys_.scarcity()] = now;
    last_refusal_ = keys_.take_refusal() ? now : last_refusal_;
    const Time next = meter_.sink().poll(now);
    // While the meter has reviews to make, it has yet to list some of what it remembers.
    if (now >= next_reclaim_ && next > now) {
      next_reclaim_ = now + timers::kRound / 2;
      if (map_) {
        map_->follow();
      }
      keys_.reclaim(kReclaimedInRound, now, [this](Key key) { return meter_.sink().remembers(key); });
    }
    return next;
  }

  [[nodiscard]] std::size_t followed() const { return keys_.size(); }

 private:
  struct Candidate {
    RateTarget target;
    std::size_t bucket = 0;
    /// A record with no key.
    std::uint64_t counts = 0;
  };

  /// Leaves the slice with the records that count, under their keys. They are kept in `records`.
  void lend_keys(Slice& slice, Buffer& records, Time now) {
    candidates_.resize(std::max(candidates_.size(), slice.size()));
    records.resize(std::max(records.size(), 2 * slice.records.size()));
    Reader labels(std::exchange(slice.labels, {}));
    std::size_t count = 0;
    for (; count < slice.size() && read_label(labels, candidates_[count].target); ++count) {
      candidates_[count].counts = slice[count].word() - raw(slice[count].key());
    }
    std::uint8_t* end = records.data();
    const std::size_t others = admit(std::span(candidates_).first(count), end, now);
    admit(std::span(candidates_).first(others), end, now);
    slice.records = {records.data(), end};
  }

  /// Writes a record at `end` for each that gets a key. Those that count under a second limit too move to the front
  /// with that one, and their number is returned. Each pass asks for the memory of the next.
  std::size_t admit(std::span<Candidate> candidates, std::uint8_t*& end, Time now) {
    for (Candidate& one : candidates) {
      one.bucket = keys_.bucket_of(one.target);
    }
    for (const Candidate& one : candidates) {
      keys_.anticipate(one.bucket);
    }
    std::size_t others = 0;
    std::uint32_t limit = 0;
    const TargetTable::Row* row = nullptr;
    for (const Candidate& one : candidates) {
      row = std::exchange(limit, one.target.limit) == one.target.limit ? row : table_->find(limit);
      rates::Amount amount;
      amount.add(rates::Amount::of(DatedCounts(one.counts)), times_);
      const Key key = row == nullptr ? LentKeys::kNone : keys_.admit(one.target, one.bucket, *row, amount, now);
      if (key != LentKeys::kNone) {
        store<DatedCounts::kBytes>(std::exchange(end, end + DatedCounts::kBytes), one.counts + raw(key));
      }
      // The bucket of a long window may swallow all of a flood that a short one must see.
      if (row != nullptr && row->also != 0) {
        (candidates[others++] = one).target.limit = row->also;
      }
    }
    return others;
  }

  /// Gives the peak its target, unless it says nothing, or was measured by a limit that has since changed.
  void name(RatePeak& peak) {
    const Key key = key_of(peak.subject).value_or(Key{});
    LentKeys::Loan* const loan = keys_.find(key);
    const TargetTable::Row* const row = loan != nullptr ? table_->find(loan->target.limit) : nullptr;
    if (row == nullptr || row->block != block_of(key) || table_->blocks()[row->block] != peak.limit) {
      return;
    }
    // Such a limit only proves bans. It has no alert to describe or to end, so nothing but its rate is news.
    if (row->also != 0) {
      peak.ingresses.clear();
      peak.passed = {};
      if (peak.proven == Rate{}) {
        return;
      }
    }
    peak.subject = loan->subject = loan->subject == Subject{} ? subject_of(loan->target) : loan->subject;
    peak.target = loan->target;
  }

  void name(PresentRate& one, Time now) const {
    if (const LentKeys::Loan* const loan = keys_.find(key_of(one.subject).value_or(Key{}))) {
      one = {subject_of(loan->target), one.rate, 0, loan->target, one.span, now < last_disagreement_ + timers::kRound};
    }
  }

  void report(const RateReport& of_keys, Time now) {
    report_ = of_keys;
    report_.limit = kUnitOfTargets;
    report_.digest = table_->digest();
    std::ranges::for_each(report_.peaks, [this](RatePeak& peak) { name(peak); });
    std::erase_if(report_.peaks, [](const RatePeak& peak) { return !peak.target; });
    if (report_.coverage) {
      std::ranges::sort(report_.peaks, {}, [](const RatePeak& peak) { return WholeSubject::of(peak); });
      complete(*report_.coverage, now);
    }
    if (report_.present) {
      std::ranges::for_each(report_.present->rates, [&](PresentRate& one) { name(one, now); });
      std::erase_if(report_.present->rates, [](const PresentRate& one) { return !one.target; });
    }
    if (report_.coverage || report_.present || !report_.peaks.empty()) {
      outer_->on_report(report_, now);
    }
  }

  [[nodiscard]] std::uint32_t scarcity_since(Time since) const {
    const auto worst = std::ranges::find_if(last_scarce_, [since](const auto& it) { return it.second >= since; });
    return worst != last_scarce_.end() ? worst->first : 1;
  }

  void complete(RateCoverage& coverage, Time now) const {
    coverage.first = kFirstTarget;
    coverage.last = kLastTarget;
    const Time since = std::min(coverage.since, now - timers::kLatenessShown);
    coverage.shortfall += LentKeys::kHidden * scarcity_since(since);
    coverage.floor = last_refusal_ > since ? kNoFloor : coverage.floor;
    for (std::uint16_t ingress = 0; const rates::Trouble& disagreement : disagreements_) {
      if (disagreement.worst(now) > Duration{}) {
        coverage.health.misnamed.add(ingress);
      }
      ++ingress;
    }
  }

  const RateMeterOptions* outer_;
  const TargetTable* table_ = nullptr;
  /// Only if it shares sums.
  std::optional<rates::RegionMap> map_;
  /// What the counts of the signal in hand are multiplied by, for their buckets.
  float times_ = 1;
  LentKeys keys_;
  Time next_reclaim_ = kLongAgo;
  /// When keys last had each scarcity, and when there were last none.
  std::map<std::uint32_t, Time, std::greater<>> last_scarce_;
  Time last_refusal_ = kLongAgo;
  /// By ingress: it has had other limits.
  std::vector<rates::Trouble> disagreements_;
  Time last_disagreement_ = kLongAgo;
  /// Scratch space, kept for the sake of its memory.
  Signal signal_;
  std::vector<Buffer> records_;
  std::vector<Candidate> candidates_;
  RateReport report_;
  RateMeter meter_;
};

void TargetMeter::set_limits(std::span<const TargetLimit> limits, unsigned min_samples) {
  auto table = std::make_shared<const TargetTable>(limits, offered_.table.get());
  RateQuery query = table->query();
  query.min_samples = min_samples;
  if (table->empty()) {
    offered_ = {};
  } else {
    offered_ = {table, std::make_shared<const rates::Table>(query, kLentKeyBits),
                offered_.run ? offered_.run : std::make_shared<Run>(*options_)};
  }
  offers_.offer(offered_);
}

TargetMeter::Run* TargetMeter::current() {
  if (Plan* const offer = offers_.take()) {
    std::swap(plan_, *offer);
    followed_ = 0;
    if (plan_.run) {
      plan_.run->follow(plan_, place_);
    }
  }
  return plan_.run.get();
}

void TargetMeter::receive(const Signal& signal, const SignalArrival& arrival) {
  if (Run* const run = current()) {
    run->receive(signal, arrival);
  }
}

void TargetMeter::receive_sums(Bytes body, const SignalArrival& arrival) {
  if (Run* const run = current()) {
    run->receive_sums(body, arrival);
  }
}

Time TargetMeter::poll(Time now) {
  Run* const run = current();
  if (run == nullptr) {
    return kNever;
  }
  followed_.store(run->followed(), std::memory_order_relaxed);
  return run->poll(now);
}

}  // namespace tallycast
