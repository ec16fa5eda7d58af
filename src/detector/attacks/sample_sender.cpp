#include "detector/attacks/sample_sender.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "detector/inputs/target_counter.hpp"
#include "detector/prefixes/matcher.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// The time between batches: for a new flag, where bans wait for them, and where only records do. Each open subject
/// adds a little, and so does each ingress, since an actor hears them all.
constexpr Duration kFirstBatch = milliseconds(10);
constexpr Duration kEarlyBatchInterval = milliseconds(20);
constexpr Duration kEarlyBatchesLast = milliseconds(300);
constexpr Duration kActingInterval = milliseconds(50);
constexpr Duration kWatchingInterval = milliseconds(200);
constexpr Duration kIntervalForSubject = std::chrono::microseconds(20);
constexpr Duration kIntervalForIngress = std::chrono::microseconds(200);
constexpr Duration kLongestBatchInterval = milliseconds(500);
/// An actor's flag may end later than this node's, and it then wants to see the calm.
constexpr Duration kAfterFlag = seconds(2);
constexpr Duration kWishLasts = seconds(5);
/// The second before a flag is sent as finely as what follows. A weak flood may have begun long before, and no period
/// is longer than the past.
constexpr Duration kFinePast = seconds(1);
constexpr Duration kLongestPast = seconds(60);
constexpr Duration kSliceOfPast = milliseconds(400);
constexpr std::size_t kQuotasForPast = 4;
/// With fewer than this, the sampler's thin past does not show a flood.
constexpr std::ptrdiff_t kThinSamplesOfFlood = 32;
/// The oldest slice that reaches out of a period is lost to its proof.
constexpr int kSlicesInPeriod = 8;
constexpr Duration kLongestSlice = milliseconds(100);
/// What all ingresses together put into a batch each.
constexpr std::size_t kSamplesInAll = 16'384;
constexpr std::size_t kSharesInAll = 262'144;
constexpr std::size_t kLeastShares = 16;
constexpr std::size_t kSharesForFineHost = 256;
constexpr std::size_t kLargestIngresses = 5;
constexpr std::size_t kMostSubjects = 262'144;
/// A batch waits for an actor longer than a record waits for it, within this much memory.
constexpr Duration kBatchLasts = seconds(15);
constexpr std::size_t kMostWaitingBytes = std::size_t{64} << 20U;
constexpr std::size_t kBytesInCall = std::size_t{1} << 20U;

/// For each key, whether it counts toward the sum of that name.
std::vector<bool> members_of(const std::string& name, const Configuration& configuration) {
  const Group* group = configuration.rules.policy.groups.named(name);
  if (group == nullptr) {
    return {};
  }
  std::vector<bool> is_member(configuration.table->keys());
  const auto mark = [&](const auto& prefixes, bool counts) {
    for (const Prefix& prefix : prefixes) {
      std::ranges::for_each(configuration.table->keys_within(prefix), [&](Key key) { is_member[raw(key)] = counts; });
    }
  };
  mark(group->prefixes, true);
  mark(configuration.rules.policy.allow, false);
  return is_member;
}

/// Finds the interests that a sample counts for.
class Sorter {
 public:
  explicit Sorter(const Configuration& configuration)
      : configuration_(&configuration),
        rules_(&configuration.rules.policy.targets),
        table_(configuration.table.get()) {}

  void add(std::size_t place, const SampleInterest& interest) {
    if (const RateTarget& target = interest.subject.target) {
      if (const TargetPolicy* const rule = rules_->find(target.limit)) {
        targets_.emplace(prefix_of(target), std::pair(place, rule));
        lengths_.insert(target.length);
      }
    } else if (interest.sum.empty()) {
      keys_[interest.key] = place;
    } else {
      sums_.emplace_back(place, members_of(interest.sum, *configuration_));
    }
  }

  /// Calls `put_in` with each place, and the sample's start. One that only seems to fit loses that, and proves nothing.
  void visit(const Sample& sample, const auto& put_in) const {
    if (const auto found = keys_.find(sample.key); found != keys_.end()) {
      put_in(found->second, sample.since);
    }
    for (const auto& [place, is_member] : sums_) {
      if (raw(sample.key) < is_member.size() && is_member[raw(sample.key)]) {
        put_in(place, sample.since);
      }
    }
    if (targets_.empty() || sample.key == kNoKey) {
      return;
    }
    const Address destination = sample.destination();
    for (const unsigned length : lengths_) {
      const auto [first, last] = targets_.equal_range({destination, length});
      for (const auto& [place, rule] : std::ranges::subrange(first, last) | std::views::values) {
        const KindFit fit = rule->match.fit(sample.fields);
        if (fit >= KindFit::kSeeming && !has_narrower_target(destination, length, rule)) {
          put_in(place, fit == KindFit::kSure ? sample.since : Time{});
        }
      }
    }
  }

 private:
  /// A narrower tracked prefix takes its addresses out of a target, and so does a narrower group with its own limit.
  [[nodiscard]] bool has_narrower_target(const Address& address, unsigned length, const TargetPolicy* rule) const {
    if (length == address.width()) {
      return false;
    }
    const std::optional<Key> key = table_->longest_match(address);
    return (key && table_->prefix_of(*key)->length() > length) ||
           std::ranges::count(rules_->applying_to({address, address.width()}), rule) == 0;
  }

  const Configuration* configuration_;
  const TargetRules* rules_;
  const PrefixTable* table_;
  absl::flat_hash_map<Key, std::size_t> keys_;
  std::vector<std::pair<std::size_t, std::vector<bool>>> sums_;
  std::multimap<Prefix, std::pair<std::size_t, const TargetPolicy*>> targets_;
  std::set<unsigned> lengths_;
};

BatchWriter::Quota quota_for(const SampleInterest& interest, std::size_t subjects, const SampleSender::Source& source) {
  const std::size_t ingresses = std::max<std::size_t>(source.ingresses, 1);
  const std::size_t shares = std::clamp(kSharesInAll / subjects / ingresses, kLeastShares, source.shares);
  return {std::min(source.configuration->rules.actions.confirm / kSlicesInPeriod, kLongestSlice),
          std::min(kSamplesInAll / subjects, source.samples) /
              (interest.is_large ? std::min(ingresses, kLargestIngresses) : ingresses),
          std::min(shares + std::min(interest.more_shares, kMostShares), kMostShares), shares / kSharesForFineHost};
}

}  // namespace

SampleSender::Stream* SampleSender::open(const SampleInterest& interest, Time now) {
  if (streams_.size() >= kMostSubjects && !streams_.contains(interest.subject)) {
    return nullptr;
  }
  const auto [place, is_new] = streams_.try_emplace(interest.subject, Stream{interest});
  Stream& stream = place->second;
  if (is_new) {
    const auto earlier = sent_until_.extract(interest.subject);
    // This run does not speak for the time before it, so an actor that heard the last one knows what it lacks.
    stream.sent_until =
        std::max({earlier ? earlier.mapped() : Time{}, now - kLongestPast, interest.since < began_ ? Time{} : began_});
    due_ = std::min(due_, std::max(now + kFirstBatch, last_cut_ + least_interval_));
    early_until_ = now + kEarlyBatchesLast;
  }
  stream.interest.is_large = stream.interest.is_large || interest.is_large;
  stream.interest.more_shares = std::max(stream.interest.more_shares, interest.more_shares);
  return &stream;
}

void SampleSender::flag(const SampleInterest& interest, bool is_up, Time now) {
  if (Stream* const stream = open(interest, now)) {
    stream->is_flagged = is_up;
    stream->lasts_until = std::max(stream->lasts_until, now + kAfterFlag);
  }
}

void SampleSender::wish(const SampleInterest& interest, Time now) {
  if (Stream* const stream = open(interest, now)) {
    stream->must_show = true;
    stream->lasts_until = std::max(stream->lasts_until, now + kWishLasts);
  }
}

void SampleSender::cut(const Source& source, Time now) {
  last_cut_ = now;
  least_interval_ = std::min(
      (kIntervalForSubject * std::ssize(streams_)) + (kIntervalForIngress * static_cast<int>(source.ingresses)),
      kLongestBatchInterval);
  const Duration steady = source.configuration->rules.actions.watch_only() ? kWatchingInterval : kActingInterval;
  if (source.common.basis != ClockBasis::kNone && !streams_.empty()) {
    std::string bytes = pack(source, now);
    waiting_bytes_ += bytes.size();
    waiting_.push_back({batches_, now, std::move(bytes)});
  }
  due_ = streams_.empty() ? Time::max()
                          : now + std::max(now < early_until_ ? kEarlyBatchInterval : steady, least_interval_);
  if (now >= next_tidy_) {
    std::erase_if(sent_until_, [now](const auto& it) { return it.second < now - kLongestPast; });
    next_tidy_ = now + kLongestPast;
  }
}

std::optional<std::pair<Time, Time>> SampleSender::unseen_of(const Stream& stream, const PacketSampler::Range& kept,
                                                             std::span<const Sample> samples) const {
  const auto lost = kept.loss_noted > stream.sent_until ? std::optional(kept.lost) : std::nullopt;
  // What an earlier run sampled of a flood may never have left.
  const Time seen_after = std::max(kept.after, stream.interest.since < began_ ? began_ : Time{});
  const auto is_thin = [seen_after](const Sample& it) { return it.time <= seen_after; };
  if (seen_after <= stream.sent_until || std::ranges::count_if(samples, is_thin) >= kThinSamplesOfFlood) {
    return lost;
  }
  return std::pair(stream.sent_until, lost ? std::max(seen_after, lost->second) : seen_after);
}

std::string SampleSender::pack(const Source& source, Time now) {
  Sorter sorter(*source.configuration);
  std::vector<std::pair<Stream*, std::vector<Sample>>> sorted;
  Time earliest = now;
  for (Stream& stream : std::views::values(streams_)) {
    sorter.add(sorted.size(), stream.interest);
    sorted.emplace_back(&stream, std::vector<Sample>());
    earliest = std::min(earliest, stream.sent_until);
  }
  std::uint32_t stride = 1;
  const auto collect = [&](const Sample& sample) {
    stride = sample.time > now - kFinePast ? std::max(stride, sample.stride) : stride;
    sorter.visit(sample, [&](std::size_t place, Time since) {
      if (auto& [stream, samples] = sorted[place]; sample.time > stream->sent_until) {
        samples.emplace_back(sample).since = since;
      }
    });
  };
  const PacketSampler::Range kept =
      source.sampler != nullptr ? source.sampler->visit(earliest, collect) : PacketSampler::Range{Time{}, now};
  BatchWriter batch({ingress_, run_, ++batches_, kept.until, source.heirs}, source.common);
  for (auto& [stream, samples] : sorted) {
    const WholeSubject subject = stream->interest.subject;
    BatchWriter::Quota quota = quota_for(stream->interest, sorted.size(), source);
    const Time from =
        stream->has_begun ? stream->sent_until : std::max(stream->sent_until, stream->interest.since - kFinePast);
    // They come newest first.
    const auto past = std::ranges::partition_point(samples, [from](const Sample& it) { return it.time > from; });
    if (from > stream->sent_until) {
      batch.add({subject, stream->sent_until}, {past, samples.end()},
                {kSliceOfPast, quota.samples, kQuotasForPast * quota.shares, 0, from});
    }
    const bool is_last = !stream->is_flagged && now >= stream->lasts_until;
    const auto unseen = unseen_of(*stream, kept, samples);
    if (std::exchange(stream->must_show, false) || is_last || unseen || past != samples.begin()) {
      batch.add({subject,
                 from,
                 is_last,
                 {.stride = stride, .has_gap = kept.after > from},
                 unseen.value_or(std::pair(now, now))},
                {samples.begin(), past}, quota);
    }
    stream->has_begun = true;
    stream->sent_until = std::max(stream->sent_until, kept.until);
    if (is_last) {
      sent_until_[subject] = stream->sent_until;
      streams_.erase(subject);
    }
  }
  return batch.bytes();
}

SampleSender::Parcel SampleSender::parcel_for(std::uint16_t actor) const {
  const auto taken = taken_.find(actor);
  Parcel parcel{.last = taken == taken_.end() ? 0 : taken->second};
  for (auto next = std::ranges::upper_bound(waiting_, parcel.last, {}, &Waiting::number);
       next != waiting_.end() && parcel.bytes.size() < kBytesInCall; ++next) {
    parcel.bytes += next->bytes;
    parcel.last = next->number;
  }
  return parcel;
}

void SampleSender::forget(std::span<const std::uint16_t> actors, Time now) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const Waiting& oldest = waiting_.front();
    const auto lacks_it = [&](std::uint16_t actor) { return taken_[actor] < oldest.number; };
    if (std::ranges::any_of(actors, lacks_it) && oldest.made > now - kBatchLasts &&
        waiting_bytes_ <= kMostWaitingBytes) {
      return;
    }
    waiting_bytes_ -= oldest.bytes.size();
  }
}

}  // namespace tallycast::detector
