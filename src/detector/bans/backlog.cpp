#include "detector/bans/backlog.hpp"

#include <algorithm>

namespace tallycast::detector {
namespace {

/// Whether the line changes what the board says was last written.
bool follows(const Notification& line, const BanBoard& board) {
  const OutputRecord* const told = board.find(line.record.subject);
  return line.record.on != (told != nullptr && told->on);
}

}  // namespace

const OutputRecord* Backlog::last(const BanSubject& subject, const BanBoard& board) const {
  const auto lines = owed_.find(subject);
  return lines == owed_.end() ? board.find(subject) : &lines->second.back().record;
}

std::vector<OutputRecord> Backlog::lasts() const {
  std::vector<OutputRecord> records;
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

void Backlog::settle(const BanBoard& board, bool leads) {
  for (auto next = owed_.begin(); next != owed_.end();) {
    std::list<Notification>& lines = next->second;
    const std::size_t before = lines.size();
    const OutputRecord* const told = board.find(next->first);
    const auto is_told = [told](const Notification& it) { return told != nullptr && it.record.action == told->action; };
    if (const auto written = std::ranges::find_if(lines, is_told); written != lines.end()) {
      lines.erase(lines.begin(), std::next(written));
    } else if (leads && !follows(lines.front(), board)) {
      lines.pop_front();
    }
    // The present leader owes the line that tells of the present.
    if (!leads && lines.size() == 1) {
      lines.clear();
    }
    size_ -= before - lines.size();
    next = lines.empty() ? owed_.erase(next) : std::next(next);
  }
}

void Backlog::note_id(const OutputRecord& line) {
  if (const auto lines = owed_.find(line.subject); lines != owed_.end() && lines->second.front().record.on == line.on) {
    lines->second.front().record.action = line.action;
  }
}

std::vector<Notification> Backlog::overtaken(const BanBoard& board, std::size_t most) const {
  std::vector<Notification> firsts;
  for (const auto& [subject, lines] : owed_) {
    if (lines.size() > 1 && follows(lines.front(), board) && firsts.size() < most) {
      firsts.push_back(lines.front());
    }
  }
  return firsts;
}

bool Backlog::is_overtaken(const BanSubject& subject) const {
  const auto lines = owed_.find(subject);
  return lines != owed_.end() && lines->second.size() > 1;
}

}  // namespace tallycast::detector
