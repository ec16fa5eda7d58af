#include "protocol/exact/replica/pending_tick.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {
namespace {

/// For all publishers together. A switch can map a third of its 100,000 writes a second to new topics.
constexpr double kTopicFramesPerSecond = 33'000;
constexpr double kTopicBurstSeconds = 0.04;
constexpr double kLeastTopicBurst = 8;
constexpr std::size_t kUsualEntriesInFrame = 256;
/// Counts that are added between ticks wait for the next to say how much room there is.
constexpr std::size_t kRoomBetweenTicks = 1024;
/// Only the part that is used takes memory.
constexpr std::size_t kLeastDrainedRoom = std::size_t{1} << 16U;
constexpr std::size_t kMostBytesFetched = 2048;
/// A switch maps about this many topics when it starts.
constexpr std::size_t kTopicsMappedAtStart = 500;

Budget topic_frames(const Cluster& cluster) {
  const double per_second = kTopicFramesPerSecond / static_cast<double>(cluster.replicas.size());
  return {per_second, std::max(per_second * kTopicBurstSeconds, kLeastTopicBurst)};
}

bool has_one_topic(const Layout& layout, std::uint32_t variable) {
  return layout.is_added(variable) || layout.variables()[variable].topics == 1;
}

/// How many of the first entries share the first one's topic.
std::size_t first_topics(const Layout& layout, std::uint32_t variable, std::span<const Entry> entries) {
  const Key end{layout.reach_of(layout.topic_of(variable, entries.front().key)).end};
  return static_cast<std::size_t>(std::ranges::lower_bound(entries, end, {}, &Entry::key) - entries.begin());
}

}  // namespace

PendingTick::PendingTick(Context& context) : context_(&context), topic_frames_(topic_frames(context.cluster)) {
  for (const VariableSpec& variable : context.layout.variables()) {
    variables_.emplace_back(variable.keys);
  }
}

void PendingTick::grow(std::uint32_t variable, std::uint32_t keys) {
  while (variables_.size() <= variable) {
    variables_.emplace_back(0);
  }
  variables_[variable].held.grow(keys);
}

void PendingTick::prepare(std::size_t room) {
  room_ = room;
  prefetch_all(std::span(order_));
  prefetch_all(std::span(pieces_.all));
  prefetch_all(std::span(blocks_).first(std::min(blocks_.size(), kMostBytesFetched)));
}

bool PendingTick::empty() const {
  return calls_.empty() &&
         std::ranges::all_of(variables_, [](const Variable& variable) { return variable.size() == 0; });
}

std::size_t PendingTick::held() const {
  return std::accumulate(variables_.begin(), variables_.end(), std::size_t{0},
                         [](std::size_t sum, const Variable& variable) { return sum + variable.held.size(); });
}

std::span<const Entry> PendingTick::hold_excess(Variable& variable, std::span<const Entry> entries) const {
  const std::size_t most = variable.held.size() > 0 ? 0 : room_ * kMaxBlockEntries;
  const std::size_t count = std::min(entries.size(), most - std::min(most, variable.gathered.adds().size()));
  if (count < entries.size()) {
    variable.held.add(entries.subspan(count));
  }
  return entries.first(count);
}

void PendingTick::add(std::uint32_t variable, std::span<const Entry> entries) {
  variables_[variable].gathered.add(hold_excess(variables_[variable], entries));
}

void PendingTick::lend(std::uint32_t variable, std::span<const Entry> entries) {
  variables_[variable].gathered.lend(hold_excess(variables_[variable], entries));
}

std::uint64_t PendingTick::add_call(std::uint32_t variable, std::span<const Entry> entries) {
  // No piece is empty, so this also bounds Piece::rest.
  static_assert(kMaxPublishEntries <= UINT16_MAX);
  TALLYCAST_ASSERT(entries.size() <= kMaxPublishEntries);
  called_.insert(called_.end(), entries.begin(), entries.end());
  calls_.push_back({variable, called_.size()});
  return next_call_ + calls_.size() - 1;
}

std::vector<Entry> PendingTick::take_back(std::uint32_t variable, std::size_t most) {
  Variable& from = variables_[variable];
  from.held.add(from.gathered.take());
  std::vector<Entry> all;
  while (from.held.size() > 0 && all.size() < most) {
    from.held.take(std::min(from.held.size(), most - all.size()), true, all);
  }
  return all;
}

PendingTick::Pieces& PendingTick::take(Time begin, Time now) {
  std::vector<std::uint32_t>& order = order_;
  order.resize(variables_.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [this](std::uint32_t index) { return variables_[index].size() == 0; });
  // Max-min fairness: those that want least choose first, and leave what they do not need to the others. If there is
  // not a frame for each, they take turns.
  std::ranges::sort(order, {}, [this, take_turns = room_ < order.size()](std::uint32_t index) {
    return std::tuple(take_turns ? variables_[index].served_at : kLongAgo, variables_[index].size(), index);
  });
  Pieces& pieces = pieces_;
  pieces.all.clear();
  pieces.wanted_more = false;
  blocks_.clear();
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
  // A switch sorts each batch with the largest first, and would otherwise reorder them.
  std::ranges::sort(pieces.all, {}, [](const Piece& piece) { return std::pair(~piece.block_bytes, piece.block_at); });
  if (has_calls()) {
    take_calls(begin, pieces, now);
  }
  return pieces;
}

PendingTick::Pieces& PendingTick::take_only_calls(Time begin, Time now) {
  pieces_.all.clear();
  blocks_.clear();
  take_calls(begin, pieces_, now);
  return pieces_;
}

/// Calls share updates only if they would all fit one, because sorting by key mixes them.
void PendingTick::take_calls(Time begin, Pieces& pieces, Time now) {
  taken_calls_.clear();
  // The pieces point into it, so it must not move.
  taken_calls_.reserve(called_.size());
  std::vector<std::size_t> order(calls_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [this](std::size_t call) { return calls_[call].variable; });
  const auto entries_of = [this](std::size_t call) {
    return std::span(called_).first(calls_[call].end).subspan(call == 0 ? 0 : calls_[call - 1].end);
  };
  for (std::span<const std::size_t> rest = order; !rest.empty();) {
    const std::uint32_t variable = calls_[rest.front()].variable;
    std::size_t count = 1;
    for (std::size_t size = entries_of(rest.front()).size();
         count < rest.size() && calls_[rest[count]].variable == variable &&
         (size += entries_of(rest[count]).size()) <= kMaxBlockEntries;) {
      ++count;
    }
    std::span<const Entry> summed;
    for (;; count = (count + 1) / 2) {
      std::ranges::for_each(rest.first(count), [&](std::size_t call) { call_gatherer_.add(entries_of(call)); });
      summed = call_gatherer_.take();
      if (Piece trial; count == 1 || encode(summed, trial) == summed.size()) {
        break;
      }
    }
    taken_calls_.insert(taken_calls_.end(), summed.begin(), summed.end());
    const Piece model{.variable = variable,
                      .topic = shared_topic(variable),
                      .begin = begin,
                      .first_call = next_call_ + rest.front(),
                      .end_call = next_call_ + rest[count - 1] + 1};
    const std::size_t first = pieces.all.size();
    cut_up(std::span(taken_calls_).last(summed.size()), model, SIZE_MAX, pieces, now);
    for (std::size_t nth = first; nth < pieces.all.size(); ++nth) {
      pieces.all[nth].rest = static_cast<std::uint16_t>(pieces.all.size() - 1 - nth);
    }
    rest = rest.subspan(count);
  }
  next_call_ += calls_.size();
  calls_.clear();
  called_.clear();
}

void PendingTick::take_gathered(const Piece& model, std::size_t end, Pieces& pieces, Time now) {
  Variable& variable = variables_[model.variable];
  if (variable.held.size() > 0) {
    variable.held.add(variable.gathered.adds());
    variable.gathered.clear();
  } else if (!variable.gathered.empty()) {
    variable.held.put_back(cut_up(variable.gathered.take(), model, end, pieces, now));
  }
}

std::span<const Entry> PendingTick::cut_up(std::span<const Entry> entries, const Piece& model, std::size_t end,
                                           Pieces& pieces, Time now) {
  // Witnesses take every topic. Only a replica that takes updates, and a caller in its acknowledgments, tell them
  // apart.
  const bool topics_matter = context_->has_takers_of_updates() || model.first_call != model.end_call;
  const bool by_topic = topics_matter && affords_topics(model.variable, entries, end - pieces.all.size(), pieces, now);
  while (!entries.empty() && pieces.all.size() < end) {
    Piece& piece = pieces.all.emplace_back(model);
    std::span<const Entry> candidates = entries;
    if (by_topic) {
      piece.topic = context_->layout.topic_of(model.variable, entries.front().key);
      candidates = entries.first(first_topics(context_->layout, model.variable, entries));
    }
    piece.entries = entries.first(encode(candidates, piece));
    entries = entries.subspan(piece.entries.size());
  }
  return entries;
}

void PendingTick::take_held(const Piece& model, std::size_t end, std::vector<Piece>& pieces) {
  Variable& variable = variables_[model.variable];
  std::vector<Entry>& drained = variable.drained;
  drained.clear();
  // The pieces point into it, so it must not move. Each larger one is fresh memory, so it grows in few steps.
  if (const std::size_t most = std::min(variable.held.size(), (end - std::min(end, pieces.size())) * kMaxBlockEntries);
      most > drained.capacity()) {
    drained.reserve(std::max(std::bit_ceil(most), kLeastDrainedRoom));
  }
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

std::size_t PendingTick::encode(std::span<const Entry> entries, Piece& piece) {
  piece.block_at = blocks_.size();
  const std::size_t count =
      encode_block(entries, max_body(context_->cluster.tuning) - UpdateHeader::kMaxBytes, blocks_);
  piece.block_bytes = blocks_.size() - piece.block_at;
  return count;
}

PendingTick::Piece PendingTick::heartbeat(Time begin) const {
  const auto holder = std::ranges::max_element(variables_, {}, [](const Variable& one) { return one.held.size(); });
  const auto index = static_cast<std::uint32_t>(holder - variables_.begin());
  return {.variable = index, .topic = holder->held.size() > 0 ? shared_topic(index) : Topic{}, .begin = begin};
}

Topic PendingTick::shared_topic(std::uint32_t variable) const {
  const Layout& layout = context_->layout;
  return has_one_topic(layout, variable) ? layout.topic_of(variable, Key{}) : layout.catch_all(variable);
}

bool PendingTick::affords_topics(std::uint32_t variable, std::span<const Entry> entries, std::size_t room,
                                 Pieces& pieces, Time now) {
  const Layout& layout = context_->layout;
  if (has_one_topic(layout, variable)) {
    return false;
  }
  // The frames that the entries would fill anyway are free, unless each may also need a register.
  const bool all_mapped = layout.topics() + variables_.size() + kMinRegisters <=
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
