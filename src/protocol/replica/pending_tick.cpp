#include "protocol/replica/pending_tick.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace tallycast {
namespace {

/// For all publishers together. A switch can map a third of its 100,000 writes a second to new topics.
constexpr double kTopicFramesPerSecond = 33'000;
constexpr double kTopicBurstSeconds = 0.04;
constexpr double kLeastTopicBurst = 8;
constexpr std::size_t kUsualEntriesInFrame = 256;
/// Counts that are added between ticks wait for the next to say how much room there is.
constexpr std::size_t kRoomBetweenTicks = 1024;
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

PendingTick::PendingTick(Context& context) : context_(&context), topic_frames_(topic_frames(context.cluster)) {
  for (const VariableSpec& variable : context.layout.variables()) {
    variables_.emplace_back(variable.keys);
  }
}

bool PendingTick::empty() const {
  return std::ranges::all_of(variables_, [](const Variable& variable) { return variable.size() == 0; });
}

std::size_t PendingTick::held() const {
  return std::accumulate(variables_.begin(), variables_.end(), std::size_t{0},
                         [](std::size_t sum, const Variable& variable) { return sum + variable.held.size(); });
}

bool PendingTick::has_in_order() const { return std::ranges::any_of(variables_, &Variable::has_in_order); }

void PendingTick::add(std::uint32_t variable, std::span<const Entry> entries) {
  Variable& to = variables_[variable];
  // Gathering and sorting what cannot fit would only take the processor from the tick.
  const std::size_t most = to.held.size() > 0 ? 0 : room_ * kMaxBlockEntries;
  std::size_t next = 0;
  for (; next < entries.size() && to.gathered.entries().size() < most; ++next) {
    to.gathered.add(entries[next]);
  }
  to.held.add(entries.subspan(next));
}

void PendingTick::add_in_order(std::uint32_t variable, const Entry& entry) {
  variables_[variable].gathered.add(entry);
  variables_[variable].has_in_order = true;
}

PendingTick::Pieces PendingTick::take(Time begin, Time now) {
  std::vector<std::uint32_t> order(variables_.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [this](std::uint32_t index) { return variables_[index].size() == 0; });
  // Max-min fairness: those that want least choose first, and leave what they do not need to the others. If there is
  // not a frame for each, they take turns.
  std::ranges::sort(order, {}, [this, take_turns = room_ < order.size()](std::uint32_t index) {
    return std::tuple(take_turns ? variables_[index].served_at : kLongAgo, variables_[index].size(), index);
  });
  Pieces pieces;
  std::size_t waiting = order.size();
  for (const std::uint32_t index : order) {
    Variable& variable = variables_[index];
    const std::size_t before = pieces.all.size();
    const std::size_t end = before + ((room_ - std::min(room_, before) + waiting - 1) / waiting);
    --waiting;
    Piece model{.variable = index, .topic = shared_topic(index), .begin = begin};
    take_gathered(model, end, pieces, now);
    model.begin = std::min(variable.held_since, begin);
    model.drained = true;
    take_held(model, end, pieces.all);
    variable.held_since = variable.held.size() > 0 ? model.begin : kNever;
    variable.served_at = pieces.all.size() > before ? now : variable.served_at;
    pieces.wanted_more = pieces.wanted_more || variable.held.size() > 0;
  }
  room_ = kRoomBetweenTicks;
  std::ranges::stable_sort(pieces.all, std::greater{}, [](const Piece& piece) { return piece.block.size(); });
  return pieces;
}

void PendingTick::take_gathered(const Piece& model, std::size_t end, Pieces& pieces, Time now) {
  Variable& variable = variables_[model.variable];
  const bool goes_whole = std::exchange(variable.has_in_order, false);
  if (variable.gathered.empty()) {
    return;
  }
  if (!goes_whole && variable.held.size() > 0) {
    variable.held.add(variable.gathered.entries());
    variable.gathered.clear();
    return;
  }
  std::span<const Entry> rest = variable.gathered.take();
  const bool by_topic = affords_topics(model.variable, rest, end - pieces.all.size(), pieces, now);
  while (!rest.empty() && (goes_whole || pieces.all.size() < end)) {
    Piece& piece = pieces.all.emplace_back(model);
    std::span<const Entry> candidates = rest;
    if (by_topic) {
      piece.topic = context_->layout.topic_of(model.variable, rest.front().key);
      candidates = rest.first(first_topics(context_->layout, model.variable, rest));
    }
    piece.entries = rest.first(encode(candidates, piece));
    rest = rest.subspan(piece.entries.size());
  }
  variable.held.put_back(rest);
}

void PendingTick::take_held(const Piece& model, std::size_t end, std::vector<Piece>& pieces) {
  Variable& variable = variables_[model.variable];
  std::vector<Entry>& drained = variable.drained;
  drained.clear();
  // The pieces point into it, so it must not move.
  drained.reserve(std::min(variable.held.size(), (end - std::min(end, pieces.size())) * kMaxBlockEntries));
  std::size_t used = 0;
  for (std::size_t ahead = 2 * kUsualEntriesInFrame; pieces.size() < end;) {
    const std::size_t waiting = drained.size() - used;
    variable.held.take(ahead - std::min(ahead, waiting), waiting == 0, drained);
    if (drained.size() == used) {
      break;
    }
    Piece& piece = pieces.emplace_back(model);
    const std::span<const Entry> rest = std::span(drained).subspan(used);
    piece.entries = rest.first(encode(rest, piece));
    used += piece.entries.size();
    ahead = std::clamp(piece.entries.size() * 5 / 4, kUsualEntriesInFrame, kMaxBlockEntries);
  }
  variable.held.put_back(std::span(drained).subspan(used));
}

std::size_t PendingTick::encode(std::span<const Entry> entries, Piece& piece) const {
  return encode_block(entries, max_body(context_->cluster.tuning) - UpdateHeader::kMaxBytes, piece.block);
}

PendingTick::Piece PendingTick::heartbeat(Time begin) const {
  const auto holder = std::ranges::max_element(variables_, {}, [](const Variable& one) { return one.held.size(); });
  const auto index = static_cast<std::uint32_t>(holder - variables_.begin());
  return {.variable = index, .topic = holder->held.size() > 0 ? shared_topic(index) : Topic{}, .begin = begin};
}

Topic PendingTick::shared_topic(std::uint32_t variable) const {
  const Layout& layout = context_->layout;
  return layout.variables()[variable].topics == 1 ? layout.topic_of(variable, Key{}) : layout.catch_all(variable);
}

bool PendingTick::affords_topics(std::uint32_t variable, std::span<const Entry> entries, std::size_t room,
                                 Pieces& pieces, Time now) {
  const Layout& layout = context_->layout;
  if (layout.variables()[variable].topics == 1) {
    return false;
  }
  // The frames that the entries would fill anyway are free, unless each may also need a register.
  const bool all_mapped = layout.all_topics() + kMinRegisters <=
                          std::min<std::size_t>(context_->cluster.tuning.registers, kTopicsMappedAtStart);
  const std::size_t full_frames = entries.size() / kUsualEntriesInFrame;
  const double free = all_mapped ? static_cast<double>(full_frames + 1) : 0;
  std::size_t topics = 0;
  for (; !entries.empty() && static_cast<double>(topics) - free <= topic_frames_.burst(); ++topics) {
    entries = entries.subspan(first_topics(layout, variable, entries));
  }
  if (topic_frames_.spend(std::max(static_cast<double>(topics) - free, 0.0), now)) {
    if (topics + full_frames <= room) {
      return true;
    }
    pieces.wanted_more = true;
  }
  ++context_->metrics.ticks_aggregated;
  return false;
}

}  // namespace tallycast
