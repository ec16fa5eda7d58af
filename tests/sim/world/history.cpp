#include "sim/world/history.hpp"

#include <ranges>

#include "protocol/wire/messages.hpp"

namespace tallycast::sim {
namespace {

/// A batch leaves for one audience after another, so stamps may be seen out of order by up to a batch.
constexpr std::size_t kMostInBatch = 1U << 16U;

UpdateId id_in(Bytes body) {
  Mark id;
  Reader{body}(id);
  return id;
}

}  // namespace

std::string name_of(const UpdateId& id) {
  return fmt::format("{}/{}:{}", id.publisher, raw(id.life) >> 40U, id.number);
}

History::History(const Scheduler& scheduler, std::uint64_t counters_start)
    : scheduler_(&scheduler), start_(counters_start) {}

Life History::latest_life(std::uint16_t publisher) {
  Life latest{};
  for (const auto& [life, known] : lives_of(publisher)) {
    latest = known.updates.empty() ? latest : life;
  }
  return latest;
}

void History::on_published(const UpdateId& id, Published update) {
  constexpr std::size_t kMostForUpdate = 200;
  constexpr std::size_t kMostForEntry = 20;
  Stream& life = stream(id);
  std::vector<Published>& updates = life.updates;
  const bool goes_on = update.end_call != 0 && !updates.empty() && updates.back().end_call == update.end_call;
  life.last_call_bytes =
      (goes_on ? life.last_call_bytes : 0) + kMostForUpdate + (kMostForEntry * update.entries.size());
  if (goes_on && life.last_call_bytes > life.most_call_bytes) {
    room_for_calls += life.last_call_bytes - std::exchange(life.most_call_bytes, life.last_call_bytes);
  }
  updates.push_back(std::move(update));
  last_signs_[id.publisher] = scheduler_->now();
  if (count_of(id.number) != updates.size()) {
    throw Violation("P1", "update {} is not the next of its life", name_of(id));
  }
}

void History::on_saved(const Ack& ack) {
  Stream& life = stream(ack.update);
  ++life.saved;
  if (count_of(ack.update.number) != life.saved || life.saved > life.updates.size()) {
    throw Violation("P2", "update {} is acknowledged out of turn", name_of(ack.update));
  }
  if (life.saved > life.overtaken_at) {
    throw Violation("P2", "update {} is acknowledged after a later life has overtaken it", name_of(ack.update));
  }
  const Counter& counter = counters_[{ack.epoch, ack.topic}];
  const std::size_t index = count_of(raw(ack.sequence)) - 1;
  if (index >= counter.size() || !counter[index] || id_in(counter[index]->identity) != ack.update) {
    throw Violation("P7", "update {} is acknowledged with a stamp that no switch gave it", name_of(ack.update));
  }
  saved.push_back({scheduler_->now(), ack.update, ack.topic});
}

void History::on_overtaken(const UpdateId& life, std::size_t count) {
  Stream& earlier = stream(life);
  earlier.overtaken_at = std::min(earlier.overtaken_at, count);
  if (earlier.saved > count) {
    throw Violation("P2", "a later life is applied before saved update {}",
                    name_of({life.publisher, life.life, start_ + earlier.saved}));
  }
}

void History::require_whole_calls(const UpdateId& position, const std::function<bool(Topic)>& takes) {
  const std::span<const Published> updates = stream(position).updates;
  const std::size_t count = count_of(position.number);
  if (count == 0 || count >= updates.size() || updates[count].end_call == 0) {
    return;
  }
  const auto is_of_call = [&](const Published& update) { return update.end_call == updates[count].end_call; };
  const auto takes_any = [&](const auto& side) {
    for (auto update = side.begin(); update != side.end() && is_of_call(*update); ++update) {
      if (takes(update->topic)) {
        return true;
      }
    }
    return false;
  };
  if (takes_any(updates.first(count) | std::views::reverse) && takes_any(updates.subspan(count))) {
    throw Violation("P1", "a node's totals have a call only up to update {}", name_of(position));
  }
}

void History::check_no_gaps() const {
  // Every stamped update is seen, because a switch stamps none that nobody takes.
  for (const auto& [of, counter] : counters_) {
    if (of.second < kFirstOwnTopic && std::ranges::count(counter, std::optional<Issued>()) > 0) {
      throw Violation("P7", "a switch has skipped a sequence number");
    }
  }
}

void History::on_stamped(const Frame& frame) {
  const Stamp stamp = frame.stamp();
  Counter& counter = counters_[{stamp.epoch, frame.topic()}];
  const std::size_t index = count_of(raw(stamp.sequence)) - 1;
  if (index > counter.size() + kMostInBatch) {
    throw Violation("P7", "the sequence of topic {} jumps to {}", raw(frame.topic()), raw(stamp.sequence));
  }
  Issued issued{stamp.time_us, frame.sender()};
  std::ranges::copy(frame.bytes().subspan(kHeaderBytes, issued.identity.size()), issued.identity.begin());
  counter.resize(std::max(counter.size(), index + 1));
  if (std::exchange(counter[index], issued).value_or(issued) != issued) {
    throw Violation("P7", "sequence {} of topic {} is issued twice", raw(stamp.sequence), raw(frame.topic()));
  }
  if (frame.topic() >= kFirstOwnTopic) {
    return;
  }
  const UpdateId id = id_in(issued.identity);
  last_signs_[id.publisher] = scheduler_->now();
  if (!std::exchange(stream(id).updates.at(count_of(id.number) - 1).stamped, true)) {
    stamped.push_back({scheduler_->now(), id, frame.topic()});
  }
}

}  // namespace tallycast::sim
