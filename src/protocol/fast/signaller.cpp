#include "protocol/fast/signaller.hpp"

#include <algorithm>
#include <utility>

#include "protocol/wire/datagram_size.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

/// A flood that is spread evenly gives each ingress at least its even share of the limit. Entries above the first part
/// of a share are worth any further frame, and those above the second part a second frame.
constexpr float kHeavyPart = 0.5F;
constexpr float kSecondFramePart = 0.125F;
/// Entries above this part fill the frames that leave anyway. It is under the bound on the sum of the cuts, to make up
/// for the large ingresses, whose frames are full before they get there.
constexpr float kWantedPart = 0.85F * static_cast<float>(kMostShortfall);
/// The largest entries go however light they are, for the survey. All replicas together send about this many.
constexpr std::size_t kSurveyEntries = 8192;
constexpr std::size_t kFewestEntries = 16;
/// All replicas together send at most about this many frames in a tick.
constexpr std::size_t kClusterFrames = 6000;
constexpr std::size_t kUsualEntryBytes = 5;
/// A head has up to this many entries, each at least this part of the whole limit. Smaller ones are of floods that come
/// through so many ingresses that a lost tick costs next to nothing.
constexpr std::size_t kHeadEntries = 8;
constexpr float kHeadPart = 0.01F;
constexpr std::size_t kMostHeadBytes = 160;
constexpr std::size_t kHeadOverhead = 25;

std::uint64_t in_us(Duration duration) { return static_cast<std::uint64_t>(duration / std::chrono::microseconds(1)); }

}  // namespace

Signaller::Signaller(Context& context, Host host, Time now)
    : context_(&context),
      host_(std::move(host)),
      run_(static_cast<std::uint32_t>(context.random()) | 1U),
      span_begin_(now) {
  for (const VariableSpec& variable : context.cluster.variables) {
    variables_.push_back({TickCounts(variable.keys)});
  }
  begin_tick(now + context.cluster.tuning.tick);
}

void Signaller::add(std::uint32_t variable, std::span<const Entry> entries) {
  TickCounts& counts = variables_[variable].counts;
  // One entry is enough to tell the meters that they have missed traffic.
  counts.add(too_long_ ? entries.first(counts.empty() && !entries.empty() ? 1 : 0) : entries, share_);
}

void Signaller::set_limits(std::uint32_t variable, KeyLimits limits) {
  Variable& own = variables_[variable];
  if (limits.sums().digest() != own.counts.limits().sums().digest()) {
    own.heads.clear();
  }
  own.counts.set_limits(std::move(limits));
}

void Signaller::note_sampled(std::uint32_t variable, std::uint32_t packets) {
  variables_[variable].sampling = std::max(variables_[variable].sampling, packets);
}

void Signaller::begin_tick(Time now) {
  share_ =
      std::chrono::duration<float>(now - span_begin_).count() / static_cast<float>(context_->cluster.replicas.size());
  too_long_ = now - span_begin_ > timers::kTooLong;
}

void Signaller::end_tick(Time end, Time now) {
  too_long_ = false;
  const Time begin = std::exchange(span_begin_, now);
  std::size_t busy = 0;
  for (Variable& variable : variables_) {
    while (!variable.heads.empty() && variable.heads.front().tick.number + kTicksRepeated <= ticks_) {
      variable.heads.pop_front();
    }
    busy += variable.counts.empty() && variable.heads.empty() ? 0 : 1;
  }
  if (busy == 0 && now + context_->cluster.tuning.tick / 2 < sent_ + timers::kFastBeat) {
    return;
  }
  sent_ = now;
  const Ways ways = host_.ways();
  const std::uint64_t end_us = in_us(end.time_since_epoch());
  const std::uint64_t span_us = std::clamp<std::uint64_t>(end_us - in_us(begin.time_since_epoch()), 1, UINT32_MAX);
  Signal signal{
      .run = run_, .tick = {++ticks_, end_us, static_cast<std::uint32_t>(span_us)}, .anchors = ways.anchors(end)};
  frames_.clear();
  if (busy == 0) {
    append(signal);
  }
  const std::size_t most_frames = std::min(kClusterFrames / context_->cluster.replicas.size(), kMostSignalFrames);
  for (Variable& variable : variables_) {
    if (!variable.counts.empty() || !variable.heads.empty()) {
      // Each variable that is still to come is left a frame.
      encode(variable, signal, std::max(most_frames, frames_.size() + busy) - frames_.size() - (busy - 1));
      variable.counts.clear();
      --busy;
    }
    variable.sampling = 1;
    ++signal.variable;
  }
  ways.send(context_->network, std::span(frames_).first(std::min(frames_.size(), kMostSignalFrames)));
  host_.flush();
}

void Signaller::encode(Variable& variable, Signal signal, std::size_t most_frames) {
  const KeyLimits& limits = variable.counts.limits();
  const std::span<const Entry> entries = variable.counts.finish(share_);
  const float seconds = static_cast<float>(signal.tick.span_us) * 1e-6F;
  const std::size_t room = max_body(context_->cluster.tuning) - Signal::kFixedBytes;
  const float unwanted = choose(entries, limits);
  std::span<Ranked> ranked(ranked_);
  signal.tick.sampling = variable.sampling;
  signal.tick.frame = static_cast<std::uint8_t>(frames_.size());
  signal.sums_digest = limits.sums().digest();
  signal.totals = variable.counts.totals();

  const auto is_large = [seconds](const Ranked& one) { return one.weight > kHeadPart * seconds; };
  if (const auto large = static_cast<std::size_t>(std::ranges::count_if(ranked, is_large)); large > 0) {
    variable.heads.push_back({signal.tick});
    encode_largest(entries, ranked, std::min(large, kHeadEntries), kMostHeadBytes, variable.heads.back().block);
  }
  std::size_t taken = 0;
  for (const Head& head : variable.heads) {
    signal.heads.push_back({head.tick, head.block});
    taken += kHeadOverhead + head.block.size();
  }
  for (bool goes_on = true; goes_on; ++signal.rank, ++signal.tick.frame) {
    encode_largest(entries, ranked, SIZE_MAX, room - std::exchange(taken, 0), block_);
    const float next = ranked.empty() ? unwanted : ranked.front().weight;
    const float cut = (next + variable.counts.lacking()) / seconds;
    const Rate cut_rate = limits.general() * cut;
    signal.cut_share = Single::of(cut);
    signal.cut_bits = Single::of(cut_rate.bits_per_s);
    signal.cut_packets = Single::of(cut_rate.packets_per_s);
    signal.block = block_;
    append(signal);
    signal.heads.clear();
    signal.totals = {};
    goes_on = !ranked.empty() && next > (signal.rank == 0 ? kSecondFramePart : kHeavyPart) * share_ &&
              signal.rank + 1U < most_frames;
  }
}

float Signaller::choose(std::span<const Entry> entries, const KeyLimits& limits) {
  ranked_.resize(entries.size());
  const float level = kWantedPart * share_;
  std::size_t wanted = 0;
  std::size_t others = entries.size();
  float unwanted = 0;
  // With no branches: the wanted ones fill it from the front, and the others from the back.
  for (std::uint32_t position = 0; position < entries.size(); ++position) {
    const float weight = limits.weight(entries[position]);
    const std::size_t is_wanted = weight > level ? 1 : 0;
    ranked_[wanted] = ranked_[others - 1] = {weight, position};
    unwanted = std::max(unwanted, weight * static_cast<float>(1 - is_wanted));
    wanted += is_wanted;
    others -= 1 - is_wanted;
  }
  const std::size_t fewest = std::max(kSurveyEntries / context_->cluster.replicas.size(), kFewestEntries);
  if (wanted < std::min(fewest, entries.size())) {
    const auto end = ranked_.begin() + static_cast<std::ptrdiff_t>(std::min(fewest, entries.size()));
    std::ranges::nth_element(ranked_.begin() + static_cast<std::ptrdiff_t>(wanted), end, ranked_.end(),
                             std::greater<>(), &Ranked::weight);
    unwanted = end == ranked_.end() ? 0 : end->weight;
    wanted = static_cast<std::size_t>(end - ranked_.begin());
  }
  ranked_.resize(wanted);
  return unwanted;
}

void Signaller::encode_largest(std::span<const Entry> entries, std::span<Ranked>& ranked, std::size_t most,
                               std::size_t room, Buffer& block) {
  std::span<Ranked> candidates = ranked;
  for (std::size_t count = std::min({ranked.size(), most, room / kUsualEntryBytes});;) {
    std::ranges::nth_element(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(count), std::greater<>(),
                             &Ranked::weight);
    candidates = candidates.first(count);
    by_key_.resize(count);
    std::ranges::transform(candidates, by_key_.begin(), [&](Ranked one) { return entries[one.position]; });
    block.clear();
    const std::size_t fitted = encode_block(sorter_.sort(by_key_), room, block);
    if (fitted == count) {
      ranked = ranked.subspan(count);
      return;
    }
    count = std::max<std::size_t>(fitted - (fitted / 32), 1);
  }
}

void Signaller::append(const Signal& signal) {
  Buffer& frame = frames_.emplace_back();
  frame.reserve(kMaxDatagram);
  Context::begin(frame, {});
  Writer{frame}(signal);
  context_->finish(frame, Signal::kKind);
}

}  // namespace tallycast
