#include "detector/node/ownership.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <span>
#include <utility>

namespace tallycast::service {
namespace {

using namespace std::chrono_literals;
using Heard = ingest::ExporterGate::Heard;

/// A read takes up to two round trips, and a swap three and a write to disk.
constexpr Duration kReadLimit = 2500ms;
constexpr Duration kSwapLimit = 5s;
constexpr Duration kPoll = 1s;
constexpr Duration kSharedPoll = 250ms;
/// An exporter that only pauses is no longer wanted by the time that its owner would release it.
constexpr Duration kWantLasts = ingest::kExporterPause;
constexpr Duration kReleasedAfter = 3s;
/// An heir leaves out the stragglers that a restarted owner's last run may have counted, so that owner waits for them.
constexpr Duration kResumedFor = 2 * ingest::kReplicasDiffer;
/// An owner lists a port for long after its last sample. Another replica misses one only once the owner has had time
/// to list it.
constexpr Duration kPortListed = 60s;
constexpr Duration kListingTakes = 1500ms;
constexpr Duration kPortMissed = 30s;
/// An owner corrects a start that is off by more.
constexpr Duration kBootDrift = 1s;
constexpr std::size_t kMostBoots = 16;

std::string value_of(const OwnerRecords& records, const Cell& before) {
  std::string value = encode(records);
  if (value.size() > std::max(kMostOwnerBytes, before.value.size())) {
    throw Error("the witnesses have no room for more exporters");
  }
  return value;
}

std::optional<Time> last_heard(const OwnerRecord& record, const HeardExporters& heard) {
  std::optional<Time> last;
  for (const auto& [name, at_gate] : heard) {
    last = record.has(name) ? std::max(last, at_gate.last) : last;
  }
  return last;
}

std::optional<std::uint64_t> unheard_from(const OwnerRecord& record, const HeardExporters& heard) {
  std::optional<std::uint64_t> from;
  for (const auto& [name, at_gate] : heard) {
    if (record.has(name) && at_gate.last) {
      from = std::max(from.value_or(0), std::uint64_t{at_gate.highest_uptime_ms} + 1);
    }
  }
  return from;
}

bool has_boot(const Ownership::Host& host, std::span<const std::int64_t> boots_ms, Time boot,
              Duration within = ingest::kReplicasDiffer) {
  const std::int64_t ms = host.unix_ms(boot);
  return std::ranges::any_of(boots_ms, [&](std::int64_t known) { return std::abs(known - ms) <= within / 1ms; });
}

/// True if `other` was made for a start that `record` has yet to list. Routers that only restart together stay apart.
bool is_restart_of(const Ownership::Host& host, const OwnerRecord& record, const Heard& heard,
                   const OwnerRecord& other) {
  return other.agent == record.agent && !other.boots_ms.empty() && std::ranges::any_of(heard.boots, [&](Time boot) {
           return !has_boot(host, record.boots_ms, boot) && has_boot(host, std::span(other.boots_ms).last(1), boot);
         });
}

/// True if all that is set aside is from runs that no owner has listed.
bool is_all_unheard(const Ownership::Host& host, const OwnerRecord& record, const HeardExporters& heard) {
  return !record.lacks_uptime && std::ranges::all_of(heard, [&](const auto& gate) {
    const std::optional<Time> boot = gate.second.aside_boot;
    return !record.has(gate.first) || !gate.second.last || (boot && !has_boot(host, record.boots_ms, *boot));
  });
}

}  // namespace

Ownership::Ownership(std::uint16_t id, ControlRegister& cells, Host& host, OwnerRecords kept, Time now)
    : id_(id), cells_(&cells), host_(&host), kept_(std::move(kept)), started_(now) {
  // Every cell is read once, since a replica on an empty folder may own exporters that others now hear.
  for (Known& known : known_) {
    known.due = now + kPoll;
  }
  for (const OwnerRecord& record : kept_) {
    known_.at(owner_cell_of(record.agent)).due = now;
  }
}

std::pair<std::size_t, Time> Ownership::next() const {
  const auto* const first = std::ranges::min_element(known_, {}, &Known::due);
  return {first - known_.begin(), first->due};
}

bool Ownership::settle(std::size_t cell, Time now) {
  Known& known = known_.at(cell);
  known.due = now + kPoll;
  std::optional<Cell> read = cells_->read(owner_cell_name(cell), known.cell, kReadLimit);
  if (!read) {
    return false;
  }
  const HeardExporters heard = host_->heard(cell);
  Swap last{Swap::Outcome::kConflict, std::move(*read)};
  OwnerRecords revised;
  while (last.outcome == Swap::Outcome::kConflict) {
    const OwnerRecords before = decode_owners(last.cell.value);
    if (!known.first) {
      known.first = before;
    }
    revised = prepare(cell, before, heard, now);
    last = revised == before ? Swap{Swap::Outcome::kDone, last.cell}
                             : cells_->swap(owner_cell_name(cell), last.cell, value_of(revised, last.cell), kSwapLimit);
  }
  if (last.outcome == Swap::Outcome::kUnknown) {
    return false;
  }
  known = {std::move(last.cell), std::move(revised), heard.empty() ? Time::max() : known.due, std::move(known.first)};
  for (const OwnerRecord& record : known.records) {
    if (record.owner == id_ || record.wanted_by.contains(id_)) {
      known.due = std::min(known.due, now + (record.wanted_by.empty() ? kPoll : kSharedPoll));
    }
    for (const ingest::Address& sender : record.owner == id_ ? record.senders : std::set<ingest::Address>()) {
      host_->open({record.agent, sender}, now, record.handover);
    }
  }
  keep(cell, known.records);
  return true;
}

Time Ownership::releases_from() const {
  const auto waits = [this](const OwnerRecord& record) {
    return !record.wanted_by.empty() && resumed(record) != nullptr;
  };
  return started_ + (std::ranges::any_of(kept_, waits) ? kResumedFor : Duration{});
}

const OwnerRecord* Ownership::resumed(const OwnerRecord& record) const {
  const std::optional<OwnerRecords>& first = known_.at(owner_cell_of(record.agent)).first;
  const OwnerRecords& records = first ? *first : kept_;
  const auto found = std::ranges::find_if(records, [&](const OwnerRecord& old) {
    return old.owner == id_ &&
           std::ranges::any_of(old.senders, [&](const auto& from) { return record.has({old.agent, from}); });
  });
  return found == records.end() ? nullptr : &*found;
}

// Only a record that nobody has had, or that was this replica's and stays so, shows that no other has counted what
// waits at its gates. They are shut for all others before the swap, whose outcome may never be known.
OwnerRecords Ownership::prepare(std::size_t cell, const OwnerRecords& before, const HeardExporters& heard, Time now) {
  OwnerRecords records = before;
  for (const auto& [name, at_gate] : heard) {
    if (at_gate.last && now - *at_gate.last < ingest::kExporterRemembered) {
      enter(name, at_gate, records, now);
    }
  }
  std::vector<bool> stays;
  std::vector<std::size_t> others;
  OwnerRecords& meanwhile = known_.at(cell).records = before;
  for (std::size_t i = 0; i < records.size(); ++i) {
    OwnerRecord& record = records[i];
    stays.push_back(revise(record, heard, now));
    if (i < before.size() && (before[i].owner != id_ || record.owner != id_)) {
      meanwhile[i].owner = record.owner == id_ ? std::nullopt : record.owner;
      others.push_back(i);
    }
  }
  // The host may open the gates of what it keeps.
  keep(cell, meanwhile);
  for (const std::size_t i : others) {
    if (before[i].owner == id_) {
      hand_over(records[i], before[i].handover, heard, now);
      continue;
    }
    for (const ingest::Address& sender : records[i].senders) {
      host_->shut({records[i].agent, sender});
    }
  }
  OwnerRecords revised;
  for (std::size_t i = 0; i < records.size(); ++i) {
    if (stays[i]) {
      revised.push_back(std::move(records[i]));
    }
  }
  // A release must not fail for lack of room. Without the numbers, its heir leaves out stragglers and says so.
  const bool lacks_room = revised != before && encode(revised).size() > kMostOwnerBytes;
  for (OwnerRecord& record : revised) {
    if (lacks_room && !record.handover.cut.empty()) {
      std::ranges::for_each(record.handover.cut, [](ingest::RunCut& run) { run.counted.clear(); });
      record.handover.complete_from_ms = host_->unix_ms(now);
    }
  }
  return revised;
}

void Ownership::hand_over(OwnerRecord& record, const ingest::ExporterGate::Handover& inherited,
                          const HeardExporters& heard, Time now) {
  std::optional<std::int64_t>& from_ms = record.handover.complete_from_ms;
  const OwnerRecord* const old = resumed(record);
  from_ms = std::max(inherited.complete_from_ms.value_or(0), old != nullptr ? host_->unix_ms(started_) : 0);
  for (const ingest::Address& sender : record.senders) {
    const ingest::ExporterGate::Handover part = host_->release({record.agent, sender}, now, inherited);
    from_ms = std::max(from_ms, part.complete_from_ms);
    // Each gate passes on the inherited marks that it has not met. This replica's last run may have counted far past
    // its own.
    for (const ingest::RunCut& one : part.cut) {
      if (std::ranges::count(record.handover.cut, one) == 0 &&
          (old == nullptr || std::ranges::count(old->handover.cut, one) == 0)) {
        record.handover.cut.push_back(one);
      }
    }
  }
  // The last run may have counted past all that this one has heard, so the marks show only which runs they are of.
  if (old != nullptr && last_heard(record, heard) < started_ + kResumedFor) {
    record.handover.unheard_from_ms.reset();
    for (ingest::RunCut& one : record.handover.cut) {
      one.earlier.push_back(std::exchange(one.mark.hash, 0));
    }
  }
}

void Ownership::enter(const ingest::ExporterName& name, const Heard& heard, OwnerRecords& records, Time now) const {
  const auto own = std::ranges::find_if(records, [&](const OwnerRecord& record) { return record.has(name); });
  if (own != records.end()) {
    const auto newer = std::ranges::find_if(records, [&](const OwnerRecord& other) {
      return own->owner == id_ && other.owner != id_ && is_restart_of(*host_, *own, heard, other);
    });
    if (newer != records.end()) {
      newer->senders.merge(own->senders);
      newer->handover.complete_from_ms = host_->unix_ms(now);
    }
    return;
  }
  const auto same = std::ranges::find_if(records, [&](const OwnerRecord& record) {
    return record.agent == name.agent && (record.lacks_uptime || std::ranges::any_of(heard.boots, [&](Time boot) {
                                            return has_boot(*host_, record.boots_ms, boot);
                                          }));
  });
  (same != records.end()
       ? *same
       : records.emplace_back(OwnerRecord{.agent = name.agent, .owner = id_, .handover = {.complete_from_ms = 0}}))
      .senders.insert(name.sender);
}

bool Ownership::revise(OwnerRecord& record, const HeardExporters& heard, Time now) const {
  const std::optional<Time> last = last_heard(record, heard);
  const Duration quiet = now - last.value_or(started_);
  const bool wants = last && quiet < kWantLasts && !is_stopping_;

  std::erase_if(record.wanted_by, [this](std::uint16_t other) { return other == id_ || host_->is_retired(other); });
  if (record.heir && host_->is_retired(*record.heir)) {
    record.heir.reset();
  }
  if (record.owner && host_->is_retired(*record.owner)) {
    record.release();
  }
  if (!record.owner && (record.heir ? record.heir == id_ : wants)) {
    record.owner = id_;
    // An owner that wrote version 1 goes on counting its stragglers.
    const Duration in_doubt = record.handover.cut.empty() ? 0s : ingest::kHandoverLasts;
    record.handover.complete_from_ms = record.handover.complete_from_ms.value_or(host_->unix_ms(now + in_doubt));
    if (record.handover.unheard_from_ms && is_all_unheard(*host_, record, heard)) {
      record.handover.unheard_from_ms = 0;
    }
  } else if (record.owner == id_) {
    if (record.senders.empty() || (record.wanted_by.empty() && !record.heir && quiet > ingest::kExporterRemembered)) {
      record.release();
      return false;
    }
    release_if_due(record, heard, quiet, now);
  }
  if (record.owner == id_) {
    record.heir.reset();
    describe(record, heard, now);
  } else if (wants) {
    record.wanted_by.insert(id_);
  }
  return true;
}

void Ownership::release_if_due(OwnerRecord& record, const HeardExporters& heard, Duration quiet, Time now) const {
  const bool is_wanted = !record.wanted_by.empty();
  const bool has_left = is_wanted && quiet >= kReleasedAfter;
  if (resumed(record) != nullptr && now - started_ < kResumedFor && quiet < kReleasedAfter) {
    return;
  }
  if (has_left || (is_wanted && is_stopping_) || record.heir.value_or(id_) != id_) {
    describe(record, heard, now);
    record.release(has_left ? unheard_from(record, heard) : std::nullopt);
  }
}

void Ownership::describe(OwnerRecord& record, const HeardExporters& heard, Time now) const {
  record.counted.clear();
  for (const auto& [name, at_gate] : heard) {
    if (!record.has(name)) {
      continue;
    }
    // Until then a restarted owner needs the cut. Later it could take a restarted router for one that lags.
    if (at_gate.state == ingest::ExporterGate::State::kOpen && at_gate.opened &&
        now - *at_gate.opened > ingest::kHandoverLasts) {
      record.handover = {.complete_from_ms = record.handover.complete_from_ms};
    }
    record.lacks_uptime = at_gate.last ? at_gate.lacks_uptime : record.lacks_uptime;
    for (const Time boot : at_gate.boots) {
      if (!has_boot(*host_, record.boots_ms, boot, kBootDrift)) {
        record.boots_ms.insert(record.boots_ms.begin(), host_->unix_ms(boot));
        record.boots_ms.resize(std::min(record.boots_ms.size(), kMostBoots * record.senders.size()));
      }
    }
    for (const auto& [port, spell] : at_gate.ports) {
      if (!record.wanted_by.empty() && now - spell.to < kPortListed) {
        record.counted[name.sender].insert(port);
      }
    }
  }
}

void Ownership::keep(std::size_t cell, const OwnerRecords& records) {
  OwnerRecords kept = kept_;
  std::erase_if(kept, [cell](const OwnerRecord& record) { return owner_cell_of(record.agent) == cell; });
  for (const OwnerRecord& record : records) {
    if (record.owner == id_) {
      kept.push_back({.agent = record.agent,
                      .senders = record.senders,
                      .owner = id_,
                      .wanted_by = record.wanted_by,
                      .handover = record.handover});
    }
  }
  std::ranges::stable_sort(kept, {}, &OwnerRecord::agent);
  if (kept != kept_) {
    kept_ = std::move(kept);
    host_->keep(kept_);
  }
}

bool order_move(ControlRegister& cells, const ingest::ExporterName& name, std::uint16_t heir, Move move) {
  const auto change = [&](const Cell& cell) -> std::optional<std::string> {
    OwnerRecords records = decode_owners(cell.value);
    const auto record = std::ranges::find_if(records, [&](const OwnerRecord& one) { return one.has(name); });
    if (record == records.end()) {
      return std::nullopt;
    }
    if (move == Move::kSeparate && record->owner != heir && record->senders.size() > 1) {
      if (record->counted.contains(name.sender)) {
        throw Error(fmt::format("its owner gets it from {} too, so they are one router", name.sender.to_string()));
      }
      record->senders.erase(name.sender);
      record->heir = record->heir == heir ? std::nullopt : record->heir;
      records.push_back({.agent = name.agent, .senders = {name.sender}, .boots_ms = record->boots_ms, .heir = heir});
    } else {
      record->heir = heir;
      if (move == Move::kForce && record->owner.value_or(heir) != heir) {
        record->release();
      }
    }
    std::string value = value_of(records, cell);
    return value == cell.value ? std::nullopt : std::optional(std::move(value));
  };
  return cells.update(owner_cell_name(owner_cell_of(name.agent)), {}, change, kSwapLimit).has_value();
}

bool owner_lacks_some(const Ownership::Host& host, const OwnerRecord& record, const ingest::Address& sender,
                      const Heard& heard, Time now) {
  // Two routers may share both addresses, as behind a relay.
  if (heard.settled_boot && heard.last > now - kPortMissed && !has_boot(host, record.boots_ms, *heard.settled_boot)) {
    return true;
  }
  // An owner lists its ports only while the exporter is wanted, which one that sends in rare batches hardly is.
  if (record.counted.empty() && (heard.last < heard.resumed + kListingTakes || heard.last < now - kListingTakes)) {
    return false;
  }
  const auto counted = record.counted.find(sender);
  return std::ranges::any_of(heard.ports, [&](const auto& port) {
    return now - port.second.from > kListingTakes && now - port.second.to < kPortMissed &&
           (counted == record.counted.end() || !counted->second.contains(port.first));
  });
}

}  // namespace tallycast::service
