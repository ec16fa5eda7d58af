#include "detector/act/script_log.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "detector/act/order_store.hpp"
#include "detector/act/stored.hpp"

namespace tallycast::act {
namespace {

constexpr std::string_view kCellName = "ban-scripts";

struct StoredEntry {
  std::uint16_t host = 0;
  StoredPrefix prefix;
  std::uint64_t script = 0;
  std::uint64_t stamp = 0;
  static void fields(auto& io, auto& self) { io(self.host, self.prefix, self.script, self.stamp); }
};

struct StoredLog {
  static constexpr std::uint8_t kVersion = 1;
  /// In order of host.
  std::vector<StoredEntry> entries;
  static void fields(auto& io, auto& self) { io(self.entries); }
};

}  // namespace

Record ScriptLog::Entry::added_to(const Record* known) const {
  // The script may never have started, so a ban that is still due is run again, unless another host has run it.
  Record record{.subject = script, .stamp = stamp, .on = true, .since = stamp, .in_doubt = true, .action = stamp};
  if (known != nullptr && known->on) {
    record = *known;
  }
  record.history[host] = std::max(record.history[host], stamp + 1);
  return record;
}

void ScriptLog::follow(std::vector<Subject> scripts, const std::function<std::uint64_t()>& stamp, Time now) {
  std::ranges::sort(scripts);
  scripts.erase(std::ranges::unique(scripts).begin(), scripts.end());
  if (std::ranges::equal(scripts, std::views::keys(slots_))) {
    return;
  }
  const Slot added{stamp(), ++revision_, now + kLongestWait};
  const std::map<Subject, Slot> before = std::exchange(slots_, {});
  for (const Subject& script : scripts) {
    const auto known = before.find(script);
    slots_.emplace_hint(slots_.end(), script, known == before.end() ? added : known->second);
  }
}

void ScriptLog::release(const Subject& script) {
  held_.erase(script);
  revision_ += slots_.erase(script);
}

std::vector<ScriptLog::Entry> ScriptLog::entries() const {
  std::vector<Entry> entries;
  entries.reserve(slots_.size());
  for (const auto& [script, slot] : slots_) {
    entries.push_back({host_, script, slot.stamp});
  }
  return entries;
}

bool ScriptLog::may_run(const Subject& script, Time now) const {
  const auto slot = slots_.find(script);
  return slot != slots_.end() && (slot->second.revision <= saved_ || now >= slot->second.due);
}

Time ScriptLog::next_due(Time now) const {
  Time next = Time::max();
  for (const auto& [script, slot] : slots_) {
    next = slot.revision > saved_ && slot.due > now ? std::min(next, slot.due) : next;
  }
  return next;
}

std::optional<ScriptLogStore::Entries> ScriptLogStore::exchange(const std::optional<Entries>& own) {
  StoredLog log;
  const auto replace = [&](const Cell& cell) -> std::optional<std::string> {
    log = cell.value.empty() ? StoredLog() : decode_stored<StoredLog>(cell.value, "the witnesses' records of scripts");
    if (!own || (own->empty() && log.entries.empty())) {
      return std::nullopt;
    }
    std::erase_if(log.entries, [this](const StoredEntry& it) { return it.host == host_; });
    for (const auto& [host, script, stamp] : *own) {
      log.entries.push_back({host, StoredPrefix::of(*script.target.prefix), script.name, stamp});
    }
    std::ranges::stable_sort(log.entries, {}, &StoredEntry::host);
    std::string value = encode_stored(log);
    return value == cell.value ? std::nullopt : std::optional(std::move(value));
  };
  std::optional<Cell> cell = cells_->update(kCellName, cached_, replace, kRegisterLimit);
  if (!cell) {
    return std::nullopt;
  }
  cached_ = std::move(*cell);
  Entries entries;
  for (const auto& [host, prefix, script, stamp] : log.entries) {
    entries.push_back({host, {.kind = RecordKind::kScript, .target = {prefix.checked()}, .name = script}, stamp});
  }
  return entries;
}

}  // namespace tallycast::act
