#include "protocol/fast/ingress/signaller.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/fast/signal/target.hpp"
#include "protocol/wire/datagram_size.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

using Amount = TickCounts::Amount;

/// A flood that is spread evenly gives each ingress at least its even share of the limit. Entries above the first part
/// of a share are worth any further frame, and those above the second part a second frame.
constexpr float kHeavyPart = 0.5F;
constexpr float kSecondFramePart = 0.1F;
/// Entries above this part fill the frames that leave anyway. It is under the bound on the sum of the cuts, to make up
/// for the large ingresses, whose frames are full before they get there.
constexpr float kWantedPart = 0.85F * static_cast<float>(kMostShortfall);
/// The largest entries go however light they are, for the survey. All replicas together send about this many.
constexpr std::size_t kSurveyEntries = 8192;
constexpr std::size_t kFewestEntries = 16;
/// All replicas together send at most about this many frames in a tick.
constexpr std::size_t kClusterFrames = 20'000;
/// The frames after these are not in order of size.
constexpr std::size_t kOrderedFrames = 2;
/// The limits of targets are so low that one packet of a scan may be half a share. So all replicas together send about
/// this many frames of those that are no part of a head, and each at most the second number.
constexpr std::size_t kClusterTargetFrames = 1600;
constexpr std::size_t kMostTargetFrames = 16;
/// A head has up to this many records.
constexpr std::size_t kHeadRecords = 8;
/// A record has one set of shares for both counters. If theirs differ by more than this, each bin gets a record.
constexpr float kMostShareError = 1.0F / 32;
/// Enough for 900 million packets a second throughout the longest interval.
constexpr float kMostRecordsOfCount = 1024;
/// More than a tick's frames hold. Counts get ever fewer records as a tick nears this, so huge ones cannot stall it.
constexpr float kMostRecordsOfSplits = 32'768;
constexpr std::size_t kSlicedAtOnce = 32;
/// After a late tick, signals grow back to their full size within 19 ticks, which is before P8 holds again.
constexpr double kLeastAfforded = 1.0 / 64;
constexpr double kAffordedGrowth = 1.25;
/// Leaving keys out can hide a short flood, which is worse than a late flag. So a brief wait for a core leaves none
/// out.
constexpr Duration kLatenessBorne = std::chrono::milliseconds(75);
/// Heavy entries that take turns all have one in this many bins.
constexpr std::uint32_t kBinsOfAllTurns = 128;

std::uint64_t in_us(Duration duration) { return static_cast<std::uint64_t>(duration / std::chrono::microseconds(1)); }

float in_seconds(Duration duration) { return std::chrono::duration<float>(duration).count(); }

std::uint32_t in_parts(float share) { return static_cast<std::uint32_t>((share * DatedCounts::kParts) + 0.499F); }

std::size_t size_of(const TickHead& head) {
  std::size_t size = TickHead::kFixedBytes;
  for (const Slice& slice : head.slices) {
    size += Slice::kFixedBytes + slice.records.size() + slice.labels.size();
  }
  return size;
}

std::size_t room_for_slices(const Tuning& tuning) {
  static const std::size_t fixed = serialize(Signal{}).size();
  return max_body(tuning) - fixed;
}

/// The heads must fit a frame, with one record more, even if each record has a slice and a label of its own.
std::size_t most_in_head(const Tuning& tuning, std::size_t label_bytes) {
  const std::size_t largest = Slice::kFixedBytes + DatedCounts::kBytes + label_bytes;
  const std::size_t room = (room_for_slices(tuning) - (2 * largest)) / (kTicksRepeated + 1);
  return std::min((room - TickHead::kFixedBytes) / largest, kHeadRecords);
}

}  // namespace

Signaller::Signaller(Context& context, Time now)
    : context_(&context), run_(static_cast<std::uint32_t>(context.random()) | 1U), span_begin_(now) {
  for (const VariableSpec& variable : context.cluster.variables) {
    variables_.push_back({TickCounts(variable.keys)});
  }
}

Signaller::Signaller(Context& context, const TickTargets& targets, std::uint32_t run, Time now)
    : context_(&context), run_(run), targets_(&targets), span_begin_(now) {
  variables_.push_back({TickCounts(kMaxKeys)});
}

void Signaller::grow(std::uint32_t variable, std::uint32_t keys) {
  while (variables_.size() <= variable) {
    variables_.push_back({TickCounts(0)});
  }
  variables_[variable].counts.grow(keys);
  variables_[variable].limits.grow(keys);
  variables_[variable].next_limits.grow(variables_[variable].has_next_limits ? keys : 0);
}

void Signaller::set_budget() {
  const float seconds = in_seconds(context_->cluster.tuning.tick);
  const std::size_t replicas = context_->cluster.replicas.size();
  share_ = seconds / static_cast<float>(replicas);
  ordered_frames_ = kOrderedFrames;
  heavy_ = kHeavyPart * share_;
  if (targets_ != nullptr) {
    ordered_frames_ = std::clamp(kClusterTargetFrames / replicas, kOrderedFrames, kMostTargetFrames);
    heavy_ = std::max(heavy_, TickHead::kLeastShare * seconds);
  }
}

/// A late tick has a record of each key for every slice that it spans. Making and reading those would make the next
/// tick of a full host later still, until all of its counts were too old for any flag.
void Signaller::set_afforded(Duration span) {
  const Duration on_time = context_->cluster.tuning.tick;
  if (span > on_time + (kBin * std::int64_t{kBinsInSlice})) {
    overdue_ = std::min(overdue_ + span - on_time, 2 * kLatenessBorne);
    afforded_ = overdue_ > kLatenessBorne ? std::max(afforded_ * on_time / span, kLeastAfforded) : afforded_;
  } else if (span <= on_time + kBin) {
    overdue_ = std::max(overdue_ - on_time, Duration{});
    afforded_ = std::min(afforded_ * kAffordedGrowth, 1.0);
  }
}

void Signaller::anticipate() const {
  prefetch_all(std::span(&context_->cluster.tuning, 1));
  __builtin_prefetch(&context_->cluster.replicas);
  choice_.anticipate();
  selector_.anticipate();
  __builtin_prefetch(signal_.slices.data());
  __builtin_prefetch(records_.data());
  __builtin_prefetch(laid_out_.data());
  prefetch_all(std::span(frames_.front()));
  for (const Variable& variable : variables_) {
    __builtin_prefetch(&variable.heads);
    __builtin_prefetch(&variable.ended);
    variable.counts.anticipate();
    variable.limits.anticipate();
  }
}

Signaller::Variable& Signaller::ready_to_add(std::uint32_t variable) {
  Variable& own = variables_[variable];
  if (own.has_next_limits && own.counts.empty()) {
    own.has_next_limits = false;
    std::swap(own.limits, own.next_limits);
    if (own.limits.sums().digest() != own.next_limits.sums().digest()) {
      own.heads = {};
    }
  }
  return own;
}

void Signaller::add(std::uint32_t variable, std::span<const Entry> entries, Period passed, Lanes lanes) {
  Variable& own = ready_to_add(variable);
  own.counts.add(entries, passed, lanes, own.limits.sums());
}

void Signaller::add_packed(std::uint32_t variable, PackedAdds adds, Period passed, Lanes lanes) {
  Variable& own = ready_to_add(variable);
  own.counts.add(adds, passed, lanes, own.limits.sums());
}

Sieve::Terms Signaller::sieve_terms() {
  set_budget();
  const std::size_t in_frame = room_for_slices(context_->cluster.tuning) / DatedCounts::kBytes;
  // Twice the light entries that can go, since light keys that share a bucket outweigh some of those.
  return {heavy_, 2 * terms(1).most_light, kMostSignalFrames * in_frame};
}

void Signaller::thin(std::uint32_t variable, const TickCounts::Spill& spill) {
  variables_[variable].counts.thin(sieve_, variables_[variable].limits, sieve_terms(), spill);
}

void Signaller::swap_limits(std::uint32_t variable, KeyLimits& limits) {
  limits.grow(variables_[variable].counts.keys());
  std::swap(variables_[variable].next_limits, limits);
  variables_[variable].has_next_limits = true;
}

void Signaller::note_sampled(std::uint32_t variable, std::uint32_t packets, std::uint32_t largest_sample) {
  variables_[variable].largest_sample = std::max(variables_[variable].largest_sample, largest_sample);
  variables_[variable].sampling = std::max(variables_[variable].sampling, packets);
}

void Signaller::note_untimed(std::uint32_t variable) {
  variables_[variable].untimed_until = ticks_ + 1 + kTicksRepeated;
}

void Signaller::note_omitted(std::uint32_t variable) { variables_[variable].omits_until = ticks_ + 1 + kTicksRepeated; }

bool Signaller::is_repeated(const Head& head, std::uint64_t tick) {
  return !head.records.empty() && head.head.tick.number + kTicksRepeated >= tick;
}

bool Signaller::is_busy(const Variable& variable, std::uint64_t tick) {
  return !variable.counts.empty() ||
         tick <= std::max({variable.omits_until, variable.untimed_until, variable.lapsed_until}) ||
         std::ranges::any_of(variable.heads, [tick](const Head& head) { return is_repeated(head, tick); });
}

void Signaller::end_tick(const Ways& ways, Time now) {
  const Duration length = context_->cluster.tuning.tick;
  set_afforded(now - span_begin_);
  const std::uint64_t span_us = in_us(now - std::exchange(span_begin_, now));
  const TickDater::Date date = dater_.date(ways.common, now);
  // The bins of its heads mean nothing on another time base.
  if (date.clock.end.era != signal_.clock.end.era || signal_.clock.basis == ClockBasis::kNone) {
    std::ranges::for_each(variables_, [](Variable& variable) { variable.heads = {}; });
  }
  auto busy = static_cast<std::size_t>(
      std::ranges::count_if(variables_, [this](const Variable& one) { return is_busy(one, ticks_ + 1); }));
  frame_count_ = 0;
  mark_ = ways.mark;
  // Meters learn the size of a step to a new keeper from the first signal after it, which must still state the step.
  const bool has_stepped =
      date.clock.keeper != signal_.clock.keeper && std::chrono::microseconds(date.clock.error_us) > kMostClockError;
  if (busy > 0 || has_stepped || now + (length / 2) >= sent_ + timers::kFastBeat) {
    sent_ = now;
    newest_bin_ = date.newest_bin;
    set_budget();
    signal_.run = run_;
    signal_.tick = {++ticks_, static_cast<std::uint32_t>(std::clamp<std::uint64_t>(span_us, 1, UINT32_MAX))};
    signal_.tick.clock_class = class_of(std::chrono::microseconds(date.clock.error_us));
    signal_.tick.detour = ways.detour;
    signal_.clock = date.clock;
    // It counts those that get no frame too, so that their meters take the tick for lost.
    signal_.variables = static_cast<std::uint8_t>(std::min<std::size_t>(busy, UINT8_MAX));
    if (busy == 0) {
      signal_ = {.run = run_, .tick = signal_.tick, .clock = date.clock};
      append();
    }
  }
  // Those with no limit get only the frames that the others leave.
  std::ptrdiff_t spare_frames = kMostSignalFrames;
  if (busy > kMostSignalFrames) {
    crowded_at_ = now;
    spare_frames -= std::ranges::count_if(
        variables_, [this](const Variable& one) { return is_busy(one, ticks_) && one.limits.has_any(); });
  }
  const std::size_t most_frames = std::min(kClusterFrames / context_->cluster.replicas.size(), kMostSignalFrames);
  for (std::uint32_t index = 0; index < variables_.size(); ++index) {
    Variable& variable = variables_[index];
    if (busy > 0 && is_busy(variable, ticks_)) {
      const std::span<const Entry> entries = variable.counts.finish(date.grid, variable.sampling > 1);
      if (variable.counts.dating().omits) {
        variable.omits_until = ticks_ + kTicksRepeated;
      }
      if (frame_count_ < kMostSignalFrames && (variable.limits.has_any() || spare_frames-- > 0)) {
        signal_.variable = index;
        // Each variable that is still to come is left a frame.
        encode(variable, entries, std::max(most_frames, frame_count_ + busy) - frame_count_ - (busy - 1));
      }
      --busy;
    }
    variable.ended = variable.counts.take();
    variable.sampling = 1;
    variable.largest_sample = 0;
  }
  // With no common time, no meter could place it.
  ways.send(context_->network, std::span(frames_).first(ways.common.basis == ClockBasis::kNone ? 0 : frame_count_));
}

std::uint32_t Signaller::marks_of(const Variable& variable) const {
  return (ticks_ <= variable.omits_until ? Signal::kOmits : 0) |
         (ticks_ <= variable.lapsed_until ? Signal::kLapsed : 0) |
         (ticks_ <= variable.untimed_until ? Signal::kUntimed : 0);
}

void Signaller::encode(Variable& variable, std::span<const Entry> entries, std::size_t most_frames) {
  const KeyLimits& limits = variable.limits;
  // With no limit, huge counts are no flood, and their frames could crowd out those of one.
  most_frames = limits.has_any() ? most_frames : std::min(most_frames, kOrderedFrames);
  const float seconds = in_seconds(context_->cluster.tuning.tick);
  const auto [chosen, unwanted] = choice_.choose(entries, limits, terms(most_frames), variable.likely_cut, selector_);
  const std::size_t slices = make_records(variable, entries, chosen);
  const KeyNames& names = limits.names();
  const auto is_named = [&names](const Record& one) { return names.of(DatedCounts(one.word).key()) != 0; };
  const auto named = static_cast<std::size_t>(names.empty() ? 0 : std::ranges::count_if(records_, is_named));
  std::span<Record> rest(records_);
  is_mixed_ = variable.counts.dating().is_mixed;
  signal_.rank = 0;
  signal_.tick.sampling = variable.sampling;
  signal_.tick.largest_sample =
      static_cast<std::uint16_t>(std::min<std::uint32_t>(variable.largest_sample, UINT16_MAX));
  signal_.tick.frame = static_cast<std::uint8_t>(frame_count_);
  signal_.interval_us = static_cast<std::uint32_t>(in_us(variable.counts.dating().longest)) | marks_of(variable);
  signal_.sums_digest = limits.sums().digest();
  std::tie(signal_.totals, signal_.lasting) = variable.counts.totals();

  Head& own = variable.heads.at(ticks_ % variable.heads.size());
  const auto is_large = [seconds](const Record& one) { return one.weight > TickHead::kLeastShare * seconds; };
  const std::size_t large = rest.size() - std::ranges::partition(rest, is_large).size();
  own.head.tick = signal_.tick;
  const std::size_t longest_label = targets_ != nullptr ? kLongestTargetLabel : KeyNames::kLabelBytes;
  const std::size_t in_head = std::min(large, most_in_head(context_->cluster.tuning, longest_label));
  selector_.put_largest_first(rest.first(large), in_head);
  const std::span left_out = rest.subspan(in_head, large - in_head);
  own.head.cut_share =
      Single::of(left_out.empty() ? 0 : std::ranges::max(left_out, {}, &Record::weight).weight / seconds);
  lay_out(rest, in_head, names, own.records, own.head.slices);
  lend_heads(variable);
  std::size_t taken = 0;
  std::ranges::for_each(signal_.heads, [&taken](const TickHead& head) { taken += size_of(head); });

  const std::size_t record_bytes = DatedCounts::kBytes + (targets_ != nullptr ? targets_->longest_label : 0);
  // The records of a carpet are gone through once for all ordered frames. So many of them are then in none of those.
  const std::size_t most_ordered = ordered_frames_ * (room_for_slices(context_->cluster.tuning) / record_bytes);
  const std::size_t later = rest.size() > 2 * most_ordered ? rest.size() - most_ordered - 1 : 0;
  selector_.put_largest_first(rest, later > 0 ? most_ordered : rest.size());
  std::size_t sure_to_go = 0;
  float next = 0;
  for (bool goes_on = true; goes_on; ++signal_.rank, ++signal_.tick.frame) {
    std::size_t room = room_for_slices(context_->cluster.tuning) - std::exchange(taken, 0);
    room -= KeyNames::room_for_labels(named, room, DatedCounts::kBytes);
    // Each slice has a header, and at least one record.
    const std::size_t count = std::max((room - std::min(room, slices * Slice::kFixedBytes)) / record_bytes,
                                       room / (Slice::kFixedBytes + record_bytes));
    if (signal_.rank == ordered_frames_) {
      const auto is_heavy = [this](const Record& one) { return one.weight > heavy_; };
      const std::size_t heavy = Selector::put_first(rest, is_heavy);
      sure_to_go = std::min(heavy, (most_frames - ordered_frames_) * count);
      selector_.put_largest_first(rest.first(heavy), sure_to_go);
    }
    // Records that all leave need no order, and until the last of them the cut stays as it was.
    const bool is_ordered = sure_to_go <= count;
    sure_to_go -= std::min(sure_to_go, count);
    if (is_ordered) {
      selector_.put_largest_first(rest.first(rest.size() - (signal_.rank < ordered_frames_ ? later : 0)), count);
    }
    lay_out(rest, std::min(count, rest.size()), names, laid_out_, signal_.slices);
    next = is_ordered ? variable.counts.most_lacking(std::max(unwanted, rest.empty() ? 0 : rest.front().weight)) : next;
    const Rate cut_rate = limits.general() * (next / seconds);
    signal_.cut_share = Single::of(next / seconds);
    signal_.cut_bits = Single::of(cut_rate.bits_per_s);
    signal_.cut_packets = Single::of(cut_rate.packets_per_s);
    append();
    goes_on = !rest.empty() &&
              rest.front().weight > (signal_.rank + 1U < ordered_frames_ ? kSecondFramePart * share_ : heavy_) &&
              signal_.rank + 1U < most_frames;
    take_back_heads(variable);
    signal_.totals = {};
    signal_.lasting = {};
  }
}

void Signaller::lend_heads(Variable& variable) {
  for (std::size_t later = 1; later <= variable.heads.size(); ++later) {
    if (Head& head = variable.heads.at((ticks_ + later) % variable.heads.size()); is_repeated(head, ticks_)) {
      signal_.heads.push_back(std::move(head.head));
    }
  }
}

void Signaller::take_back_heads(Variable& variable) {
  for (TickHead& head : signal_.heads) {
    variable.heads.at(head.tick.number % variable.heads.size()).head = std::move(head);
  }
  signal_.heads.clear();
}

Choice::Terms Signaller::terms(std::size_t most_frames) const {
  const std::size_t in_frame = room_for_slices(context_->cluster.tuning) / DatedCounts::kBytes;
  const auto afforded = static_cast<std::size_t>(std::ceil(afforded_ * static_cast<double>(most_frames)));
  // All ingresses give the same keys their turn together. The keys of targets are each one's own.
  const bool takes_turns = afforded_ < 1 && targets_ == nullptr;
  const auto turn = static_cast<std::uint32_t>(newest_bin_ * (UINT32_MAX / kBinsOfAllTurns));
  return {
      .wanted = kWantedPart * share_,
      .heavy = heavy_,
      .fewest = targets_ != nullptr ? 0 : std::max(kSurveyEntries / context_->cluster.replicas.size(), kFewestEntries),
      .most_light = kHeadRecords + (ordered_frames_ * in_frame),
      .most = kHeadRecords + (std::min(most_frames, ordered_frames_ + afforded) * in_frame),
      .turn = takes_turns ? std::optional(turn) : std::nullopt};
}

[[gnu::always_inline]] inline void Signaller::add_record(float weight, TickCounts::Bins slice, Key key, Amount amount,
                                                         std::uint32_t first, std::uint32_t first_two) {
  if (amount.packets <= DatedCounts::kMostPackets) [[likely]] {
    // Made on the stack field by field, it could not be copied without a stall.
    Record& record = records_.emplace_back();
    record.weight = weight;
    record.slice = slice;
    record.word = DatedCounts(key, amount.bytes, amount.packets, first, first_two).word();
  } else {
    add_huge_records(weight, slice, key, amount, first, first_two);
  }
}

void Signaller::add_huge_records(float weight, TickCounts::Bins slice, Key key, Amount amount, std::uint32_t first,
                                 std::uint32_t first_two) {
  const float share = (kMostRecordsOfSplits - static_cast<float>(records_.size())) / 16;
  const float count =
      std::ceil(std::min(amount.packets / DatedCounts::kMostPackets, std::clamp(share, 1.0F, kMostRecordsOfCount)));
  const DatedCounts part(key, amount.bytes / count, amount.packets / count, first, first_two);
  records_.insert(records_.end(), static_cast<std::size_t>(count), {weight, slice, part.word()});
}

inline void Signaller::add_in_one_bin(float weight, TickCounts::Bins slice, Key key, Amount amount, std::size_t back) {
  add_record(weight, slice, key, amount, back == 2 ? DatedCounts::kParts : 0, back >= 1 ? DatedCounts::kParts : 0);
}

[[gnu::always_inline]] inline bool Signaller::add_if_even(Key key, const TickCounts::InSlice& in,
                                                          const KeyLimits::Scale& scale, float& weight) {
  const Amount all = in.all;
  const float of_bytes = all.bytes * scale.per_byte;
  const float of_packets = all.packets * scale.per_packet;
  weight = std::max(of_bytes, of_packets);
  if (weight <= 0) {
    return true;
  }
  const auto is_uneven = [all](Amount part) {
    return std::abs((part.bytes * all.packets) - (part.packets * all.bytes)) >
           kMostShareError * all.bytes * all.packets;
  };
  if (std::min(of_bytes, of_packets) > std::min(kWantedPart * share_, weight / 2) &&
      (is_uneven(in.first) || is_uneven(in.first_two))) {
    return false;
  }
  const auto parts_of = [&](Amount part) {
    return in_parts(of_bytes >= of_packets ? part.bytes / all.bytes : part.packets / all.packets);
  };
  add_record(weight, {.newest = static_cast<std::uint16_t>(in.newest)}, key, all, parts_of(in.first),
             parts_of(in.first_two));
  return true;
}

std::size_t Signaller::make_records(Variable& variable, std::span<const Entry> entries,
                                    std::span<const Choice::Ranked> chosen) {
  std::size_t most_bins = kBinsInSlice;
  // A bit for the last bin of each slice that put_in_slice() has given.
  std::uint32_t slices = 0;
  // The steps of one key wait for each other, so each is taken for many keys before the next.
  std::array<Choice::Ranked, kSlicedAtOnce> waiting;
  std::array<TickCounts::InSlice, kSlicedAtOnce> sliced;
  std::size_t count = 0;
  const auto add_waiting = [&] {
    for (std::size_t nth = 0; nth < count; ++nth) {
      const Key key = entries[waiting[nth].position].key;
      if (float weight = 0; sliced[nth].newest != TickCounts::InSlice::kNoSlice &&
                            add_if_even(key, sliced[nth], variable.limits.scale_of(key), weight)) {
        slices |= 1U << sliced[nth].newest;
      } else {
        most_bins = std::max(most_bins, add_split(variable, key, waiting[nth]));
      }
    }
    count = 0;
  };
  records_.clear();
  for (const Choice::Ranked& one : chosen) {
    if (const TickCounts::Bins bins = variable.counts.bins_if_lone(one.position); bins.is_plain() && one.weight > 0) {
      const std::size_t newest = bins.newest;
      const auto& [key, counts] = entries[one.position];
      const std::size_t back = newest % kBinsInSlice;
      most_bins = std::max(most_bins, newest - back + kBinsInSlice);
      add_in_one_bin(one.weight, {.newest = static_cast<std::uint16_t>(newest - back)}, key,
                     {static_cast<float>(counts.bytes), static_cast<float>(counts.packets)}, back);
      continue;
    }
    waiting[count] = one;
    variable.counts.put_in_slice(one.position, sliced[count]);
    if (++count == kSlicedAtOnce) {
      add_waiting();
    }
  }
  add_waiting();
  if (variable.limits.sums().size() > 0) {
    for (Record& record : records_) {
      const Key key = DatedCounts(record.word).key();
      record.word += raw(variable.limits.in_signal(key)) - raw(key);
    }
  }
  for (std::size_t newest = 0; newest < std::min<std::size_t>(most_bins, 32); newest += kBinsInSlice) {
    slices &= ~(std::uint32_t{1} << newest);
  }
  return (most_bins / kBinsInSlice) + std::popcount(slices) + variable.counts.dating().intervals;
}

std::size_t Signaller::add_split(Variable& variable, Key key, Choice::Ranked one) {
  const auto [by_bin, across_bins] = variable.counts.split(one.position);
  for (std::size_t newest = 0; newest < by_bin.size(); newest += kBinsInSlice) {
    add_records(key, {.newest = static_cast<std::uint16_t>(newest)}, by_bin.subspan(newest, kBinsInSlice),
                variable.limits);
  }
  for (const auto& [bins, amount] : across_bins) {
    // Each weighs as much as its whole key, so that a key with many intervals lacks no more than the cut.
    add_record(one.weight, bins, key, amount, 0, 0);
  }
  return by_bin.size();
}

void Signaller::add_records(Key key, TickCounts::Bins slice, std::span<const Amount> bins, const KeyLimits& limits) {
  const Amount first = bins[2];
  const Amount first_two{first.bytes + bins[1].bytes, first.packets + bins[1].packets};
  const Amount all{first_two.bytes + bins[0].bytes, first_two.packets + bins[0].packets};
  if (float weight = 0; !add_if_even(key, {slice.newest, first, first_two, all}, limits.scale_of(key), weight)) {
    for (std::uint32_t back = 0; back < kBinsInSlice; ++back) {
      if (const Amount& bin = bins[back]; bin.bytes + bin.packets > 0) {
        add_in_one_bin(weight, slice, key, bin, back);
      }
    }
  }
}

void Signaller::lay_out(std::span<Record>& rest, std::size_t count, const KeyNames& names, Buffer& records,
                        std::vector<Slice>& slices) const {
  const std::span<Record> taken = rest.first(count);
  rest = rest.subspan(count);
  // The labels follow the records, and must not move them.
  records.reserve(count * (DatedCounts::kBytes + kLongestTargetLabel));
  records.resize(count * DatedCounts::kBytes);
  slices.clear();
  for (std::size_t begin = 0, end = 0; begin < count; begin = end) {
    const std::size_t labels = records.size();
    // The slices are few, and sorting by them would mispredict at every other record.
    const auto slice = std::bit_cast<std::uint32_t>(taken[begin].slice);
    const auto is_alike = [slice](const Record& one) { return std::bit_cast<std::uint32_t>(one.slice) == slice; };
    end += Selector::put_first(taken.subspan(begin), is_alike);
    for (std::size_t at = begin; at < end; ++at) {
      store<DatedCounts::kBytes>(&records[at * DatedCounts::kBytes], taken[at].word);
    }
    for (std::size_t at = begin; !names.empty() && at < end; ++at) {
      names.label(DatedCounts(taken[at].word).key(), at - begin, records);
    }
    for (std::size_t at = begin; targets_ != nullptr && at < end; ++at) {
      Writer write(records);
      write_label(write, targets_->targets[place_of(DatedCounts(taken[at].word).key())]);
    }
    const auto [bins, newest] = taken[begin].slice;
    slices.push_back({newest_bin_ + 1 - (newest % TickCounts::Bins::kOfSamples) - kBinsInSlice,
                      Bytes(records).subspan(begin * DatedCounts::kBytes, (end - begin) * DatedCounts::kBytes), bins,
                      Bytes(records).subspan(labels), is_mixed_ && newest < TickCounts::Bins::kOfSamples});
  }
}

void Signaller::append() {
  if (targets_ != nullptr) {
    signal_.variable = kTargetStream;
    signal_.sums_digest = targets_->digest;
  }
  signal_.region = region_;
  Buffer& frame = frames_.at(frame_count_++);
  Context::begin(frame, mark_);
  Writer{frame}(signal_);
  context_->finish(frame, Signal::kKind);
  context_->encrypt(frame);
  TALLYCAST_ASSERT(frame.size() <= context_->cluster.tuning.datagram_bytes);
}

void Signaller::add_status(NodeStatus& status, Time now) const {
  if (now - crowded_at_ <= timers::kRecurrence) {
    status.weaken("many_variables", fmt::format("More than {} variables have counts in one tick, and the rest are in "
                                                "no rate. Those that have a limit go first.",
                                                kMostSignalFrames));
  }
}

}  // namespace tallycast
