#include "detector/attacks/recorder.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "detector/actor/alert_json.hpp"
#include "detector/attacks/pcap_file.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using Kind = AttackRecord::Kind;

/// An id has the serial of its alert's entry, and then the actor in four digits. It stays exact in a double.
constexpr std::uint64_t kActorsInId = 10'000;
constexpr std::uint64_t kSerialsInId = 100'000'000'000;
static_assert(kMaxReplicas <= kActorsInId);
constexpr std::size_t kMostMembers = 64;
constexpr std::size_t kMostDescribed = 65'536;
/// The last steps of a flood that goes on may yet grow.
constexpr int kUnfinishedSteps = 2;
/// A new alert's victims are looked for often, and a record that goes on is written seldom. All three times grow with
/// each so many chronicles, which is also how many one turn serves.
constexpr Duration kEarlyTurnsLast = milliseconds(300);
constexpr Duration kEarlyTurnInterval = milliseconds(20);
constexpr Duration kTurnInterval = milliseconds(100);
constexpr Duration kBetweenVersions = std::chrono::seconds(1);
constexpr std::size_t kFilesInTurn = 64;
constexpr int kMostSlowing = 20;
/// Any flood gets a chronicle while there are fewer than the history keeps. Each doubling of its multiple of the limit,
/// up to kSizes, allows so many more. So a carpet leaves room for every flood of twice its own size.
constexpr std::size_t kFilesForDoubling = 1024;
/// The packets that are kept for all attacks together, and the least and most for one.
constexpr std::size_t kPacketsForAll = 131'072;
constexpr std::size_t kFewestKept = 128;
constexpr std::size_t kMostKept = 2048;

bool is_one_address(const Prefix& prefix) { return prefix.length() == prefix.address().width(); }

RateCurve finished_plot(const AttackRecord& record) {
  const RateCurve plot = record.rates.between(Time::min(), record.last_over).smoothed();
  const RateCurve finished = plot.between(Time::min(), record.last_over - (kUnfinishedSteps * plot.step()));
  return record.alert.active() && !finished.empty() ? finished : plot;
}

std::string subject_of_packets(const AttackRecord& record, const std::optional<Prefix>& tracked) {
  if (record.victim) {
    return packets_to_victim({*record.victim, record.victim->width()});
  }
  const bool is_of_prefix = record.alert.key || record.kind == Kind::kRest;
  return tracked ? (is_of_prefix ? packets_to_prefix : packets_to_victim)(*tracked) : kPacketsOfSum;
}

Json entry_for(const AttackRecord& record, std::uint64_t id, Time resumes_by, const Archive& archive, Time now) {
  const auto wall = [&](Time time) { return WallTime(floor<milliseconds>(time.time_since_epoch() + archive.to_wall)); };
  const WallTime began = wall(record.began);
  const WallTime last_over = std::max(began, wall(record.last_over));
  const RateCurve plot = record.is_explained ? RateCurve() : finished_plot(record);
  Alert alert = record.alert;
  alert.id = id;
  alert.peak = highest(alert.peak, record.is_metered ? Rate{} : plot.peak());
  Json json = alert_json(alert, *archive.table, *archive.names);
  json.update(findings_json(record.is_explained ? Findings() : *record.findings));
  json.update({{"started", to_utc(began)},
               {"ended", alert.active() ? Json() : Json(to_utc(last_over))},
               {"victim", record.victim ? Json(record.victim->to_string()) : Json()},
               {"duration_ms", (last_over - began).count()},
               {"actions", Json::array()},
               {"rates", rates_json(plot, archive.to_wall, alert.peak)},
               {"updated", to_utc(wall(now))},
               {kClosed, to_utc(wall(alert.ended.value_or(resumes_by)))}});
  if (record.kind == Kind::kRest) {
    json[kOfRest] = true;
  }
  if (record.is_explained || record.kind == Kind::kRest) {
    json[kExplained] = record.is_explained;
  }
  for (const std::uint16_t ingress : record.missing) {
    const std::vector<std::string>& names = archive.names->replicas;
    const bool is_named = ingress < names.size() && !names[ingress].empty();
    json[kMissing].push_back({{"replica", ingress}, {"name", is_named ? Json(names[ingress]) : Json()}});
    json[kPartial] = true;
  }
  return json;
}

}  // namespace

bool Recorder::flag(const Alert& alert, const std::optional<Prefix>& tracked, const Terms& terms, Time now) {
  const WholeSubject subject = alert.subject();
  const auto known = files_.find(subject);
  const auto size = static_cast<std::size_t>(
      std::clamp(std::log2(std::max(1.0, share_of(alert.peak, alert.limit))), 0.0, kSizes - 1.0));
  if (known == files_.end() && files_.size() >= kAttacksKept + (kFilesForDoubling * size)) {
    return false;
  }
  const bool is_new = known == files_.end() || alert.id != known->second.chronicle.latest_alert().id;
  File& file = (known != files_.end() ? known : files_.emplace(subject, File{{tracked, terms, alert}}).first)->second;
  file.chronicle.flag(alert);
  if (is_new || size > file.size) {
    due_.at(std::exchange(file.size, std::max(file.size, size))).erase({file.due, subject});
    schedule(subject, file, now);
  }
  return true;
}

void Recorder::set_terms(const WholeSubject& subject, const std::optional<Prefix>& tracked, const Terms& terms) {
  if (const auto file = files_.find(subject); file != files_.end()) {
    file->second.chronicle.set_terms(tracked, terms);
  }
}

void Recorder::count(const WholeSubject& subject, const Span& sum) {
  if (const auto file = files_.find(subject); file != files_.end()) {
    file->second.chronicle.count(sum);
  }
}

void Recorder::convict(const WholeSubject& subject, const Prefix& prefix) {
  const auto file = files_.find(subject);
  if (file != files_.end() && file->second.convicted.size() < kMostNoted &&
      file->second.convicted.insert(prefix).second) {
    file->second.chronicle.touch();
    file->second.written = {};
  }
}

void Recorder::schedule(const WholeSubject& subject, File& file, Time due) {
  due_.at(file.size).erase({std::exchange(file.due, due), subject});
  due_.at(file.size).emplace(due, subject);
}

std::optional<Time> Recorder::due() const {
  std::optional<Time> first;
  for (const auto& line : due_) {
    first = line.empty() ? first : std::min(first.value_or(Time::max()), line.begin()->first);
  }
  return first;
}

void Recorder::turn(SampleFeed& feed, const Archive& archive, Time now) {
  for (std::size_t served = 0; served < kFilesInTurn && due().value_or(Time::max()) <= now;) {
    for (const auto& line : due_) {
      if (!line.empty() && line.begin()->first <= now) {
        serve(WholeSubject(line.begin()->second), feed, archive, now);
        ++served;
      }
    }
  }
}

void Recorder::flush(SampleFeed& feed, const Archive& archive, Time now) {
  for (const auto& line : due_) {
    for (const auto& [due, subject] : std::vector(line.begin(), line.end())) {
      files_.at(subject).written = {};
      serve(subject, feed, archive, now);
    }
  }
}

void Recorder::abandon(SampleFeed& feed, const Archive& archive, Time now) {
  flush(feed, archive, now);
  archive.history->interrupt_all();
  files_.clear();
  due_ = {};
}

void Recorder::serve(const WholeSubject& subject, SampleFeed& feed, const Archive& archive, Time now) {
  File& file = files_.at(subject);
  Chronicle& chronicle = file.chronicle;
  chronicle.set_room(std::clamp(kPacketsForAll / files_.size(), kFewestKept, kMostKept));
  feed.give(chronicle.latest_alert(), chronicle, now);
  const int slowing = std::min(1 + static_cast<int>(files_.size() / kFilesInTurn), kMostSlowing);
  const bool is_early = slowing == 1 && now < chronicle.latest_alert().started + kEarlyTurnsLast;
  const bool writes_all = is_early || chronicle.is_over() || now >= file.written + (slowing * kBetweenVersions);
  file.written = writes_all ? now : file.written;
  file.next_version = now + (slowing * (kBetweenVersions + kTurnInterval));
  std::map<std::uint64_t, Json> entries;
  for (const AttackRecord& record : chronicle.take_news(writes_all)) {
    remember(record);
    write(file, record, archive, now, entries);
  }
  archive.history->put(entries);
  if (chronicle.is_over()) {
    due_.at(file.size).erase({file.due, subject});
    files_.erase(subject);
  } else {
    schedule(subject, file, now + (is_early ? kEarlyTurnInterval : slowing * kTurnInterval));
  }
}

void Recorder::write(File& file, const AttackRecord& record, const Archive& archive, Time now,
                     std::map<std::uint64_t, Json>& entries) {
  AttackHistory& history = *archive.history;
  if (file.serials.size() > kEntriesKept) {
    std::erase_if(file.serials, [&](const auto& it) { return !history.would_keep(it.second); });
  }
  for (const std::uint64_t number : {record.alert_number, record.number}) {
    if (!file.serials.contains(number)) {
      file.serials[number] = history.next_serial();
    }
  }
  const std::uint64_t serial = file.serials.at(record.number);
  if (!history.would_keep(serial)) {
    return;
  }
  const std::uint64_t id = (file.serials.at(record.alert_number) % kSerialsInId * kActorsInId) + archive.actor;
  Json entry = entry_for(record, id, file.next_version + file.chronicle.hold(), archive, now);
  const std::optional<Prefix>& tracked = file.chronicle.tracked();
  if (!record.victim && tracked && is_one_address(*tracked) && (record.alert.proof() || !file.convicted.empty())) {
    entry[kProvedVictim] = tracked->address().to_string();
  }
  if (const Group* const group = record.alert.is_sum() ? archive.groups->named(record.alert.rule) : nullptr) {
    file.members.clear();
    std::ranges::transform(group->prefixes | std::views::take(kMostMembers), std::back_inserter(file.members),
                           &Prefix::to_string);
  }
  if (!record.victim && !file.members.empty()) {
    entry[kMembers] = file.members;
  }
  add_actions(entry, file, record, archive, now);
  entries[serial] = std::move(entry);
  if (!record.packets.empty()) {
    history.packets().put(serial, subject_of_packets(record, tracked), to_pcap(record.packets, archive.to_wall));
  }
}

// The alert's entry notes every action from the start, since a short ban may be over before its flood has an entry.
void Recorder::add_actions(Json& entry, const File& file, const AttackRecord& record, const Archive& archive,
                           Time now) {
  const auto is_anothers = [&](const Prefix& banned) {
    return record.victim ? !banned.contains(*record.victim)
                         : record.kind == Kind::kRest && is_one_address(banned) && banned != file.chronicle.tracked();
  };
  const std::uint64_t serial = file.serials.at(record.number);
  entry["actions"] = archive.history->actions_of(serial);
  Json inherited = archive.history->actions_of(file.serials.at(record.alert_number));
  std::erase_if(inherited.get_ref<Json::array_t&>(),
                [&](const Json& action) { return is_anothers(Prefix::parse(action.value("prefix", ""))); });
  add_new_actions(entry, inherited);
  ActionNotes::Convicted convicted{file.convicted, record.alert.is_sum() ? record.alert.rule : ""};
  std::erase_if(convicted.prefixes, is_anothers);
  if (record.victim) {
    convicted = {{Prefix(*record.victim, record.victim->width())}};
  }
  if (!file.convicted.empty()) {
    archive.actions->follow(serial, subject_of_entry(entry), std::move(convicted), now);
  }
}

void Recorder::remember(const AttackRecord& record) {
  if (record.kind != Kind::kAlert) {
    return;
  }
  const std::pair name(record.alert.subject(), record.alert.id);
  const std::scoped_lock lock(mutex_);
  if (described_.insert_or_assign(name, std::pair(Extent(record), Described{record.findings, !record.missing.empty()}))
          .second) {
    described_order_.push_back(name);
  }
  if (described_order_.size() > kMostDescribed) {
    described_.erase(described_order_.front());
    described_order_.pop_front();
  }
}

Recorder::Described Recorder::described(const WholeSubject& subject, Time raised, Time last_over) const {
  const std::scoped_lock lock(mutex_);
  Described best;
  int best_fit = 1;
  for (auto it = described_.lower_bound({subject, 0}); it != described_.end() && it->first.first == subject; ++it) {
    const auto& [extent, described] = it->second;
    if (const int fit = fit_of(extent, raised, last_over); fit >= best_fit && !described.findings->victims.empty()) {
      best = described;
      best_fit = fit;
    }
  }
  return best;
}

}  // namespace tallycast::detector
