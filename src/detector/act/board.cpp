#include "detector/act/board.hpp"

#include <algorithm>

namespace tallycast::act {
namespace {

Record joined(const Record& a, const Record& b) {
  Record record = a.stamp >= b.stamp ? a : b;
  for (const auto& [actor, stamp] : (a.stamp >= b.stamp ? b : a).history) {
    record.history[actor] = std::max(record.history[actor], stamp);
  }
  const bool a_knows_all = a.history == record.history;
  const bool b_knows_all = b.history == record.history;
  record.in_doubt = a_knows_all || b_knows_all ? (a_knows_all && a.in_doubt) || (b_knows_all && b.in_doubt)
                                               : a.on != b.on || a.in_doubt || b.in_doubt;
  return record;
}

bool same(const Record& a, const Record& b) {
  return a.stamp == b.stamp && a.history == b.history && a.in_doubt == b.in_doubt;
}

}  // namespace

void Board::merge(Record record, std::uint64_t source) {
  // One that was pruned would go round the actors, since each would take it for new.
  if (!record.is_open() && record.stamp < kept_from_[record.subject.kind] && !slots_.contains(record.subject)) {
    return;
  }
  const auto [found, is_new] = slots_.try_emplace(record.subject);
  Slot& slot = found->second;
  if (!is_new) {
    const Record offered = std::exchange(record, joined(slot.record, record));
    if (same(record, slot.record)) {
      return;
    }
    source = same(record, offered) ? source : 0;
  }
  latest_stamp_ = std::max(latest_stamp_, record.stamp);
  by_serial_.erase(slot.serial);
  by_serial_.emplace(++serial_, record.subject);
  slot = {std::move(record), serial_, source};
}

bool Board::prune(Time now) {
  std::vector<const Record*> dropped;
  for (const Record& wish : of(RecordKind::kWish)) {
    if (wish.has_lapsed(now)) {
      dropped.push_back(&wish);
    }
  }
  const bool has_lapsed = !dropped.empty();
  for (const RecordKind kind :
       {RecordKind::kOrder, RecordKind::kScript, RecordKind::kBanLine, RecordKind::kRouteLine}) {
    std::vector<const Record*> off;
    for (const Record& record : of(kind)) {
      if (!record.is_open()) {
        off.push_back(&record);
      }
    }
    if (off.size() > kMostKeptOff) {
      const auto kept = off.end() - kMostKeptOff;
      std::ranges::nth_element(off, kept, {}, &Record::stamp);
      kept_from_[kind] = (*kept)->stamp;
      dropped.insert(dropped.end(), off.begin(), kept);
    }
  }
  for (const Record* record : dropped) {
    erase(record->subject);
  }
  return has_lapsed;
}

void Board::erase(const Subject& subject) {
  const auto found = slots_.find(subject);
  by_serial_.erase(found->second.serial);
  slots_.erase(found);
}

const Record* Board::find(const Subject& subject) const {
  const auto found = slots_.find(subject);
  return found == slots_.end() ? nullptr : &found->second.record;
}

std::pair<std::vector<Record>, std::uint64_t> Board::changes(std::uint64_t serial, std::size_t most,
                                                             std::optional<std::uint64_t> skipped) const {
  std::vector<Record> records;
  for (auto next = by_serial_.upper_bound(serial); next != by_serial_.end(); ++next) {
    if (records.size() == most) {
      return {std::move(records), next->first - 1};
    }
    if (const Slot& slot = slots_.at(next->second); slot.source != skipped) {
      records.push_back(slot.record);
    }
  }
  return {std::move(records), serial_};
}

}  // namespace tallycast::act
