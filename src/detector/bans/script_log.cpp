#include "detector/bans/script_log.hpp"

#include <algorithm>
#include <utility>

#include "detector/bans/order_store.hpp"
#include "detector/bans/stored.hpp"

namespace tallycast::detector {
namespace {

template <std::uint8_t Version>
struct StoredEntry {
  std::uint16_t host = 0;
  StoredPrefix prefix;
  std::uint64_t script = 0;
  std::uint64_t stamp = 0;
  Buffer response;
  bool diverts = false;
  static void fields(auto& io, auto& self) {
    io(self.host, self.prefix, self.script, self.stamp);
    if constexpr (Version >= 2) {
      io(self.response, self.diverts);
    }
  }
};

template <std::uint8_t Version>
struct StoredLog {
  static constexpr std::uint8_t kVersion = Version;
  /// In order of host.
  std::vector<StoredEntry<Version>> entries;
  static void fields(auto& io, auto& self) { io(self.entries); }
};

template <std::uint8_t Version>
ScriptLogStore::Entries entries_in(std::string_view value) {
  const auto log = decode_stored<StoredLog<Version>>(value, "the witnesses' records of scripts");
  ScriptLogStore::Entries entries;
  for (const auto& [host, prefix, script, stamp, response, diverts] : log.entries) {
    const BanSubject subject{.kind = RecordKind::kScript, .target = {prefix.checked()}, .name = script};
    entries.push_back({host, subject, stamp, {{response.begin(), response.end()}, diverts}});
  }
  return entries;
}

std::string value_of(const ScriptLogStore::Entries& entries) {
  StoredLog<2> log;
  for (const auto& [host, script, stamp, handling] : entries) {
    log.entries.push_back({host, StoredPrefix::of(*script.target.prefix), script.name, stamp,
                           Buffer(handling.response.begin(), handling.response.end()), handling.diverts});
  }
  return encode_stored(log);
}

}  // namespace

std::vector<ScriptLog::Entry> scripts_in(std::string_view value) {
  if (value.empty()) {
    return {};
  }
  return value.starts_with('\1') ? entries_in<1>(value) : entries_in<2>(value);
}

OutputRecord ScriptLog::Entry::added_to(const OutputRecord* known) const {
  // The script may never have started, so a ban that is still due is run again, unless another host has run it.
  OutputRecord record{.subject = script, .stamp = stamp, .on = true, .since = stamp, .in_doubt = true, .action = stamp};
  record.handling = handling;
  if (known != nullptr && known->on) {
    record = *known;
  }
  record.history[host] = std::max(record.history[host], stamp + 1);
  return record;
}

void ScriptLog::follow(const std::map<BanSubject, Handling>& scripts, const std::function<std::uint64_t()>& stamp,
                       Time now) {
  const auto is_same = [](const auto& script, const auto& slot) {
    return script.first == slot.first && script.second == slot.second.handling;
  };
  if (std::ranges::equal(scripts, slots_, is_same)) {
    return;
  }
  const Slot added{stamp(), ++revision_, now + kLongestWait};
  const std::map<BanSubject, Slot> before = std::exchange(slots_, {});
  for (const auto& [script, handling] : scripts) {
    const auto known = before.find(script);
    Slot slot = known == before.end() ? added : known->second;
    slot.handling = handling;
    slots_.emplace_hint(slots_.end(), script, std::move(slot));
  }
}

void ScriptLog::release(const BanSubject& script) {
  held_.erase(script);
  revision_ += slots_.erase(script);
}

std::vector<ScriptLog::Entry> ScriptLog::entries() const {
  std::vector<Entry> entries;
  entries.reserve(slots_.size());
  for (const auto& [script, slot] : slots_) {
    entries.push_back({host_, script, slot.stamp, slot.handling});
  }
  return entries;
}

bool ScriptLog::may_run(const BanSubject& script, Time now) const {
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
  Entries entries;
  const auto replace = [&](const Cell& cell) -> std::optional<std::string> {
    entries = scripts_in(cell.value);
    if (!own || (own->empty() && entries.empty())) {
      return std::nullopt;
    }
    std::erase_if(entries, [this](const ScriptLog::Entry& it) { return it.host == host_; });
    entries.insert(entries.end(), own->begin(), own->end());
    std::ranges::stable_sort(entries, {}, &ScriptLog::Entry::host);
    std::string value = value_of(entries);
    return value == cell.value ? std::nullopt : std::optional(std::move(value));
  };
  std::optional<Cell> cell = cells_->update(kScriptsCell, cached_, replace, kRegisterLimit);
  if (!cell) {
    return std::nullopt;
  }
  cached_ = std::move(*cell);
  return entries;
}

}  // namespace tallycast::detector
