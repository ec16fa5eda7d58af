#include "detector/bans/backlog.hpp"

namespace tallycast::act {

const Record* Backlog::last(const Subject& subject, const Board& board) const {
  const auto lines = owed_.find(subject);
  return lines == owed_.end() ? board.find(subject) : &lines->second.back().record;
}

std::vector<Record> Backlog::lasts() const {
  std::vector<Record> records;
  records.reserve(owed_.size());
  for (const auto& [subject, lines] : owed_) {
    records.push_back(lines.back().record);
  }
  return records;
}

void Backlog::add(Notification line) {
  const auto found = owed_.try_emplace(line.record.subject).first;
  std::list<Notification>& lines = found->second;
  if (size_ < kMostLines || lines.empty()) {
    lines.push_back(std::move(line));
    ++size_;
    return;
  }
  // It undoes the line before it, so without both the log still ends in the right state.
  lines.pop_back();
  --size_;
  lost_ += 2;
  if (lines.empty()) {
    owed_.erase(found);
  }
}

void Backlog::settle(const Board& board) {
  for (auto next = owed_.begin(); next != owed_.end();) {
    const Record* const told = board.find(next->first);
    if (next->second.front().record.on == (told != nullptr && told->on)) {
      next->second.pop_front();
      --size_;
    }
    next = next->second.empty() ? owed_.erase(next) : std::next(next);
  }
}

void Backlog::abandon() {
  for (const auto& [subject, lines] : std::exchange(owed_, {})) {
    lost_ += lines.size() / 2 * 2;
  }
  size_ = 0;
}

std::vector<Notification> Backlog::overtaken(std::size_t most) const {
  std::vector<Notification> firsts;
  for (const auto& [subject, lines] : owed_) {
    if (lines.size() > 1 && firsts.size() < most) {
      firsts.push_back(lines.front());
    }
  }
  return firsts;
}

bool Backlog::is_overtaken(const Subject& subject) const {
  const auto lines = owed_.find(subject);
  return lines != owed_.end() && lines->second.size() > 1;
}

}  // namespace tallycast::act
