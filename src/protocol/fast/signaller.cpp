#include "protocol/fast/signaller.hpp"

#include <algorithm>
#include <utility>

#include "protocol/wire/datagram_size.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

/// A flood that is spread evenly gives each ingress at least its even share of the limit. Entries above this part of a
/// share are worth another frame.
constexpr float kHeavyPart = 0.5F;
/// Entries above this part fill the frames that leave anyway. The margin keeps the sum of the cuts within its bound.
constexpr float kWantedPart = 0.999F * static_cast<float>(kMostShortfall);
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
      variables_(context.cluster.variables.size()),
      span_begin_(now) {}

void Signaller::add(std::uint32_t variable, std::span<const Entry> entries) {
  Gatherer& gathered = variables_[variable].gathered;
  for (const Entry& entry : entries) {
    gathered.add(entry);
  }
}

void Signaller::set_limits(std::uint32_t variable, KeyLimits limits) {
  Variable& own = variables_[variable];
  if (limits.sums().digest() != own.limits.sums().digest()) {
    own.heads.clear();
  }
  own.limits = std::move(limits);
}

void Signaller::note_sampled(std::uint32_t variable, std::uint32_t packets) {
  variables_[variable].sampling = std::max(variables_[variable].sampling, packets);
}

void Signaller::end_tick(Time end, Time now) {
  const Time begin = std::exchange(span_begin_, now);
  std::size_t busy = 0;
  for (Variable& variable : variables_) {
    while (!variable.heads.empty() && variable.heads.front().tick.number + kTicksRepeated <= ticks_) {
      variable.heads.pop_front();
    }
    busy += variable.gathered.empty() && variable.heads.empty() ? 0 : 1;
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
    if (!variable.gathered.empty() || !variable.heads.empty()) {
      // Each variable that is still to come is left a frame.
      encode(variable, signal, std::max(most_frames, frames_.size() + busy) - frames_.size() - (busy - 1));
      variable.gathered.clear();
      --busy;
    }
    variable.sampling = 1;
    ++signal.variable;
  }
  ways.send(context_->network, std::span(frames_).first(std::min(frames_.size(), kMostSignalFrames)));
  host_.flush();
}

void Signaller::encode(Variable& variable, Signal signal, std::size_t most_frames) {
  const SumGroups& sums = variable.limits.sums();
  const std::uint32_t keys = context_->cluster.variables[signal.variable].keys;
  for (std::size_t position = 0, size = variable.gathered.entries().size(); position < size; ++position) {
    const Entry entry = variable.gathered.entries()[position];
    signal.totals += entry.counts;
    for (const std::uint32_t sum : sums.of(entry.key)) {
      variable.gathered.add({Key{keys + sum}, entry.counts});
    }
  }
  const std::span<const Entry> entries = variable.gathered.entries();
  const float seconds = static_cast<float>(signal.tick.span_us) * 1e-6F;
  const float share = seconds / static_cast<float>(context_->cluster.replicas.size());
  const std::size_t room = max_body(context_->cluster.tuning) - Signal::kFixedBytes;
  const std::size_t wanted = rank(variable, share, most_frames * room / kUsualEntryBytes);
  const std::span<const Ranked> ranked(ranked_);
  signal.tick.sampling = variable.sampling;
  signal.tick.frame = static_cast<std::uint8_t>(frames_.size());
  signal.sums_digest = sums.digest();

  std::size_t sent = 0;
  while (sent < std::min(wanted, kHeadEntries) && ranked[sent].weight > kHeadPart * seconds) {
    ++sent;
  }
  if (sent > 0) {
    variable.heads.push_back({signal.tick});
    sent = encode_largest(entries, ranked.first(sent), kMostHeadBytes, variable.heads.back().block);
  }
  std::size_t taken = 0;
  for (const Head& head : variable.heads) {
    signal.heads.push_back({head.tick, head.block});
    taken += kHeadOverhead + head.block.size();
  }
  for (bool goes_on = true; goes_on; ++signal.rank, ++signal.tick.frame) {
    sent += encode_largest(entries, ranked.subspan(sent, wanted - sent), room - std::exchange(taken, 0), block_);
    const float cut = sent < ranked.size() ? ranked[sent].weight : 0;
    const Rate cut_rate = variable.limits.general() * (cut / seconds);
    signal.cut_share = Single::of(cut / seconds);
    signal.cut_bits = Single::of(cut_rate.bits_per_s);
    signal.cut_packets = Single::of(cut_rate.packets_per_s);
    signal.block = block_;
    append(signal);
    signal.heads.clear();
    signal.totals = {};
    goes_on = sent < wanted && cut > kHeavyPart * share && signal.rank + 1U < most_frames;
  }
}

std::size_t Signaller::rank(const Variable& variable, float share, std::size_t most) {
  const std::span<const Entry> entries = variable.gathered.entries();
  ranked_.resize(entries.size());
  std::size_t heavy = 0;
  std::size_t wanted = 0;
  for (std::uint32_t position = 0; position < entries.size(); ++position) {
    const float weight = variable.limits.weight(entries[position]);
    ranked_[position] = {weight, position};
    heavy += weight > kHeavyPart * share ? 1 : 0;
    wanted += weight > kWantedPart * share ? 1 : 0;
  }
  const std::size_t fewest = std::max(kSurveyEntries / context_->cluster.replicas.size(), kFewestEntries);
  wanted = std::min({std::max(wanted, fewest), heavy + (kMaxBody / kUsualEntryBytes), most, entries.size()});
  // The first entry that is left out is the cut, so it takes its place too.
  const auto end = ranked_.begin() + static_cast<std::ptrdiff_t>(wanted);
  std::ranges::nth_element(ranked_, end, std::greater<>(), &Ranked::weight);
  std::ranges::sort(ranked_.begin(), end, std::greater<>(), &Ranked::weight);
  return wanted;
}

std::size_t Signaller::encode_largest(std::span<const Entry> entries, std::span<const Ranked> ranked, std::size_t room,
                                      Buffer& block) {
  for (std::size_t count = std::min(ranked.size(), room / kUsualEntryBytes);;) {
    by_key_.resize(count);
    std::ranges::transform(ranked.first(count), by_key_.begin(), [&](Ranked one) { return entries[one.position]; });
    std::ranges::sort(by_key_, {}, &Entry::key);
    block.clear();
    const std::size_t fitted = encode_block(by_key_, room, block);
    if (fitted == count) {
      return count;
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
