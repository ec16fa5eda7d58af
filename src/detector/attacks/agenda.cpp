#include "detector/attacks/agenda.hpp"

#include <algorithm>
#include <limits>

namespace tallycast::detector {

void Agenda::put(std::uint64_t serial, const Slot& slot) {
  remove(serial);
  slots_.emplace(serial, slot);
  lines_.at(raw(slot.stage)).emplace(slot.due, serial);
  if (slot.stage == Stage::kNew) {
    by_size_.emplace(-slot.size, serial);
  }
}

void Agenda::remove(std::uint64_t serial) {
  if (const auto removed = slots_.extract(serial)) {
    const Slot& slot = removed.mapped();
    lines_.at(raw(slot.stage)).erase({slot.due, serial});
    by_size_.erase({-slot.size, serial});
  }
}

std::optional<Time> Agenda::next_due() const {
  std::optional<Time> due;
  for (const auto& line : lines_) {
    due = line.empty() ? due : std::min(due.value_or(Time::max()), line.begin()->first);
  }
  return due;
}

std::vector<std::uint64_t> Agenda::take(Time now, std::size_t most) {
  std::vector<std::uint64_t> taken;
  const auto is_due = [&](const auto& waiting) {
    const Slot& slot = slots_.at(waiting.second);
    return slot.due - slot.slack <= now;
  };
  const auto take_first = [&](const auto& line, auto first) {
    if (first != line.end() && taken.size() < most && is_due(*first)) {
      remove(taken.emplace_back(first->second));
    }
  };
  std::pair<double, std::uint64_t> largest{-std::numeric_limits<double>::infinity(), 0};
  for (bool goes_on = next_due().value_or(Time::max()) <= now; goes_on;) {
    const std::size_t before = taken.size();
    const auto next = std::find_if(by_size_.lower_bound(largest), by_size_.end(), is_due);
    largest = next != by_size_.end() ? *next : std::pair(std::numeric_limits<double>::infinity(), std::uint64_t{0});
    take_first(by_size_, next);
    // Bans get two turns, since they lapse unless they are renewed.
    for (const Stage stage : {Stage::kProved, Stage::kNew, Stage::kUndecided, Stage::kProved, Stage::kCalm}) {
      take_first(lines_.at(raw(stage)), lines_.at(raw(stage)).begin());
    }
    goes_on = taken.size() > before;
  }
  return taken;
}

}  // namespace tallycast::detector
