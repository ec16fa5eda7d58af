#include "protocol/replica/pending_tick.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tallycast {
namespace {

/// For all publishers together. A switch can map a third of its 100,000 writes a second to new topics.
constexpr double kTopicFramesPerSecond = 33'000;
constexpr double kTopicBurstSeconds = 0.04;
constexpr double kLeastTopicBurst = 8;
constexpr std::size_t kUsualEntriesInFrame = 256;
/// A switch maps about this many topics when it starts.
constexpr std::size_t kTopicsMappedAtStart = 500;

Budget topic_frames(const Cluster& cluster) {
  const double per_second = kTopicFramesPerSecond / static_cast<double>(cluster.replicas.size());
  return {per_second, std::max(per_second * kTopicBurstSeconds, kLeastTopicBurst)};
}

/// How many of the first entries share the first one's topic.
std::size_t first_topics(const Layout& layout, std::uint32_t variable, std::span<const Entry> entries) {
  const Key end{layout.keys_of(layout.topic_of(variable, entries.front().key)).end};
  return static_cast<std::size_t>(std::ranges::lower_bound(entries, end, {}, &Entry::key) - entries.begin());
}

}  // namespace

PendingTick::PendingTick(Context& context) : context_(&context), frames_(topic_frames(context.cluster)) {
  for (const VariableSpec& variable : context.layout.variables()) {
    variables_.emplace_back(variable.keys);
  }
}

bool PendingTick::empty() const {
  return std::ranges::all_of(variables_, [](const Variable& variable) { return variable.counts.size() == 0; });
}

std::size_t PendingTick::held() const {
  return std::accumulate(variables_.begin(), variables_.end(), std::size_t{0},
                         [](std::size_t sum, const Variable& variable) { return sum + variable.counts.held(); });
}

bool PendingTick::has_in_order() const {
  return std::ranges::any_of(variables_, [](const Variable& variable) { return variable.counts.has_in_order(); });
}

void PendingTick::prepare(const Quota& quota, Duration span) {
  for (Variable& variable : variables_) {
    variable.counts.prepare(quota, span, context_->cluster.replicas.size());
  }
}

PendingTick::Pieces PendingTick::cut(const Quota& quota, bool beats, Time begin, Time now) {
  // Max-min fairness: those that want least choose first, and leave what they do not need to the others.
  std::vector<std::uint32_t> order(variables_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [this](std::uint32_t index) { return std::pair(of(index).size(), index); });
  const bool may_be_empty = beats || quota.paced > 0;
  Pieces pieces;
  std::size_t waiting = order.size();
  for (const std::uint32_t index : order) {
    Variable& variable = variables_[index];
    const std::size_t part = (quota.paced - pieces.paced + waiting - 1) / waiting;
    --waiting;
    const PendingCounts::Tick tick = variable.counts.cut({quota.heavy, part}, begin);
    pieces.paced += tick.paced;
    Piece model{.variable = index,
                .topic = shared_topic(index),
                .begin = begin,
                .flags = static_cast<std::uint8_t>((tick.holding ? UpdateHeader::kHolding : 0) |
                                                   (tick.sampling > 1 ? UpdateHeader::kSampled : 0)),
                .cut = tick.cut,
                .sampling = tick.sampling};
    // Every subscriber of the variable must hear the cut, and hear when there no longer is one.
    const bool tells_all = tick.holding || variable.holding;
    encode(model, tick.live, tells_all || !affords_topics(index, tick.live, now), pieces.all);
    if (tick.live.empty() && tells_all && may_be_empty) {
      pieces.all.push_back(model);
    }
    variable.holding = tick.live.empty() && !may_be_empty ? variable.holding : tick.holding;
    model.begin = tick.held_since;
    model.flags |= UpdateHeader::kDrained;
    encode(model, tick.drained, !affords_topics(index, tick.drained, now), pieces.all);
  }
  std::ranges::stable_sort(pieces.all, std::greater{}, [](const Piece& piece) { return piece.block.size(); });
  return pieces;
}

Topic PendingTick::shared_topic(std::uint32_t variable) const {
  const Layout& layout = context_->layout;
  return layout.variables()[variable].topics == 1 ? layout.topic_of(variable, Key{}) : layout.catch_all(variable);
}

bool PendingTick::affords_topics(std::uint32_t variable, std::span<const Entry> entries, Time now) {
  const Layout& layout = context_->layout;
  if (entries.empty() || layout.variables()[variable].topics == 1) {
    return true;
  }
  // The frames that the entries would fill anyway are free, unless each may also need a register.
  const bool all_mapped = layout.all_topics() + kMinRegisters <=
                          std::min<std::size_t>(context_->cluster.tuning.registers, kTopicsMappedAtStart);
  double cost = all_mapped ? -std::ceil(static_cast<double>(entries.size()) / kUsualEntriesInFrame) : 0;
  for (; !entries.empty() && cost <= frames_.burst();
       entries = entries.subspan(first_topics(layout, variable, entries))) {
    ++cost;
  }
  if (frames_.spend(std::max(cost, 0.0), now)) {
    return true;
  }
  ++context_->metrics.ticks_aggregated;
  return false;
}

void PendingTick::encode(const Piece& model, std::span<const Entry> entries, bool shared,
                         std::vector<Piece>& pieces) const {
  while (!entries.empty()) {
    Piece& piece = pieces.emplace_back(model);
    std::span<const Entry> candidates = entries;
    if (!shared) {
      piece.topic = context_->layout.topic_of(model.variable, entries.front().key);
      candidates = entries.first(first_topics(context_->layout, model.variable, entries));
    }
    piece.entries = entries.first(
        encode_block(candidates, max_body(context_->cluster.tuning) - UpdateHeader::kMaxBytes, piece.block));
    entries = entries.subspan(piece.entries.size());
  }
}

}  // namespace tallycast
