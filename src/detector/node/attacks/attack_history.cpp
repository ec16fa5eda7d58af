#include "detector/node/attacks/attack_history.hpp"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <optional>
#include <ranges>
#include <utility>

#include "detector/actor/alert_json.hpp"
#include "detector/bans/json_input.hpp"
#include "detector/node/attacks/rate_curve.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::service {
namespace {

/// Version 1 has entries for alerts alone, and version 2 has no rates.
constexpr unsigned kVersion = 3;
constexpr Duration kBetweenWrites = std::chrono::milliseconds(20);
constexpr Duration kAfterFailure = std::chrono::seconds(1);
/// A report that is shorter than this share of another describes only a part of the attack.
constexpr double kPartOfAttack = 0.9;
/// Actors learn of an end from the meters' lists, and so up to about one list apart.
constexpr std::int64_t kEndsApartMs = 250;
/// Marks an attack whose end is only that of the actor's life.
constexpr const char* kInterrupted = "interrupted";

std::string line_for(std::uint64_t serial, std::string_view attack) {
  return with_field({{"version", kVersion}, {"serial", serial}}, "attack", attack);
}

Json subject_of(const Json& attack) {
  return Json::array({attack.at(attack.at("sum") == true ? "rule" : "prefix"), attack.value("victim", Json()),
                      attack.value("host", Json(false)), attack.value("match", Json())});
}

/// Zero if either cannot be read.
std::int64_t milliseconds_between(const Json& earlier, const Json& later) {
  const auto read = [](const Json& text, absl::Time& time) {
    return text.is_string() && absl::ParseTime(absl::RFC3339_full, text.get<std::string>(), &time, nullptr);
  };
  absl::Time from;
  absl::Time to;
  return read(earlier, from) && read(later, to) ? absl::ToInt64Milliseconds(to - from) : 0;
}

/// Adds what another actor knows of the same attack, which began there no earlier.
void absorb(Json& attack, const Json& other) {
  for (const char* unit : {"bits_per_s", "packets_per_s"}) {
    attack["peak"][unit] = std::max(attack["peak"][unit], other["peak"][unit]);
  }
  const bool saw_more =
      other["duration_ms"].is_number() && attack["duration_ms"] < kPartOfAttack * other["duration_ms"].get<double>();
  const bool saw_less =
      attack["duration_ms"].is_number() && other["duration_ms"] < kPartOfAttack * attack["duration_ms"].get<double>();
  // The actors' clocks may differ, so they count only where the first report cannot have the whole length.
  const std::int64_t late = milliseconds_between(attack["started"], other["started"]);
  const bool came_late = attack.contains(kInterrupted) && other["duration_ms"].is_number_integer();
  attack["duration_ms"] = std::max(
      attack["duration_ms"], came_late ? Json(late + other["duration_ms"].get<std::int64_t>()) : other["duration_ms"]);
  attack["active"] = attack["active"] == true || other["active"] == true;
  attack["ended"] = attack["active"] == true ? Json() : std::max(attack["ended"], other["ended"]);
  for (const char* list : {"victims", "kinds", "ingresses"}) {
    const Json theirs = other.value(list, Json::array());
    if (attack[list].empty() || (saw_more ? !theirs.empty() : !saw_less && theirs.size() > attack[list].size())) {
      attack[list] = theirs;
    }
  }
  if (packets_in(other.value("rates", Json())) > packets_in(attack.value("rates", Json()))) {
    attack["rates"] = other["rates"];
  }
  if (other.value("sample", Json()).is_string() && (saw_more || !attack["sample"].is_string())) {
    attack["sample"] = other["sample"];
  }
  attack["actions"] = other["actions"].size() > attack["actions"].size() ? other["actions"] : attack["actions"];
  if (other.contains(kExplained)) {
    attack[kExplained] = other[kExplained] == true && attack.value(kExplained, true);
  }
}

bool has_every_field(const Json& attack) {
  return std::ranges::all_of(
             std::array{"prefix", "rule", "sum", "started", "ended", "duration_ms", "victims", "kinds", "actions"},
             [&](const char* field) { return attack.contains(field); }) &&
         attack.at("peak").contains("bits_per_s") && attack.at("peak").contains("packets_per_s");
}

/// Takes out of `reports` the attack that they tell of, if it was over before `next` began. Those that outlast it, by
/// an actor that heard nothing for a while, are dropped. One that a restart cut short says nothing either way.
std::optional<std::vector<Json>> take_if_over(std::vector<Json>& reports, const Json& next) {
  const auto outlasts = [&](const Json& report) {
    return report.at("active") == true || next.at("started") < report.at("ended");
  };
  const auto saw_end = [&](const Json& report) { return !outlasts(report) && !report.contains(kInterrupted); };
  if (std::ranges::count_if(reports, saw_end) < std::ranges::count_if(reports, outlasts)) {
    return std::nullopt;
  }
  std::erase_if(reports, outlasts);
  return std::exchange(reports, {});
}

/// An open attack's length runs on through the hold after its flood. So a report that a restart cut short, no later
/// than another saw the end, is no longer than that one says.
void leave_out_holds(std::vector<Json>& reports) {
  const auto is_whole = [](const Json& report) {
    return report.at("active") == false && !report.contains(kInterrupted) && report.at("duration_ms").is_number();
  };
  const auto is_cut_short = [](const Json& report) { return report.contains(kInterrupted); };
  for (Json& cut : reports | std::views::filter(is_cut_short)) {
    for (const Json& whole : reports | std::views::filter(is_whole)) {
      if (milliseconds_between(whole.at("ended"), cut.at("ended")) <= kEndsApartMs) {
        const std::int64_t late = milliseconds_between(cut.at("started"), whole.at("started"));
        const Json longest = std::max<std::int64_t>(late + whole.at("duration_ms").get<std::int64_t>(), 0);
        cut["duration_ms"] = std::min(cut.at("duration_ms"), longest);
      }
    }
  }
}

Json merged(std::vector<Json> reports) {
  // An actor that has proved no victim describes the victims' floods as the alert's.
  const auto knows_victims = [](const Json& report) { return report.contains(kExplained); };
  if (std::ranges::any_of(reports, knows_victims)) {
    std::erase_if(reports, std::not_fn(knows_victims));
  }
  leave_out_holds(reports);
  for (const Json& other : std::views::drop(reports, 1)) {
    absorb(reports.front(), other);
  }
  reports.front().erase(kInterrupted);
  return std::move(reports.front());
}

}  // namespace

AttackHistory::Entry::Entry(const Json& attack)
    : text(to_text(attack)),
      subject(to_text(subject_of(attack))),
      place(AttackPlace::of(attack)),
      is_interrupted(attack.contains(kInterrupted)),
      is_explained(attack.value(kExplained, false)) {}

AttackHistory::AttackHistory(const std::filesystem::path& folder)
    : file_(folder.empty() ? folder : folder / "attacks") {
  load();
  packets_ = std::make_unique<PacketStore>(folder.empty() ? folder : folder / "packets", PacketRoom{kEntriesKept},
                                           [this](std::uint64_t serial) { return attacks_.contains(serial); });
  if (!file_.empty()) {
    writer_ = std::jthread([this](const std::stop_token& stop) { keep_file(stop); });
  }
}

void AttackHistory::load() {
  std::ifstream in(file_);
  for (std::string text; std::getline(in, text);) {
    try {
      Json line = act::parse_json<Json>(text);
      if (line.at("version") > kVersion || line.at("version") < 1) {
        throw Error(fmt::format("cannot read {}: it has version {}, and this release reads up to {}", file_.string(),
                                line.at("version").dump(), kVersion));
      }
      Json& attack = line.at("attack");
      attack.emplace("victim", nullptr);
      attack.emplace("rates", nullptr);
      if (attack.at("active") == true) {
        attack.update({{"active", false}, {"ended", attack.at("updated")}, {kInterrupted, true}});
      }
      last_serial_ = std::max(last_serial_, line.at("serial").get<std::uint64_t>());
      if (has_every_field(attack)) {
        keep(line.at("serial"), Entry(attack));
      }
    } catch (const Json::exception&) {
      continue;  // A crash can leave half a line.
    }
  }
}

void AttackHistory::keep(std::uint64_t serial, Entry entry) {
  attacks_.insert_or_assign(serial, std::move(entry));
  if (attacks_.size() > kEntriesKept) {
    unwritten_.erase(attacks_.extract(attacks_.begin()).key());
  }
}

void AttackHistory::put(std::uint64_t serial, const Json& attack) {
  Entry entry(attack);
  const std::scoped_lock lock(mutex_);
  unwritten_.insert(serial);
  keep(serial, std::move(entry));
  changed_.notify_one();
}

void AttackHistory::keep_file(const std::stop_token& stop) {
  std::size_t lines = 0;
  // The file may end in half a line, or lack some.
  bool is_damaged = true;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !unwritten_.empty(); })) {
    const bool rewrites = is_damaged || lines > 3 * kEntriesKept;
    if (rewrites) {
      std::ranges::copy(std::views::keys(attacks_), std::inserter(unwritten_, unwritten_.end()));
    }
    lines = (rewrites ? 0 : lines) + unwritten_.size();
    std::string text;
    for (const std::uint64_t serial : unwritten_) {
      text += line_for(serial, attacks_.at(serial).text);
    }
    unwritten_.clear();
    lock.unlock();
    std::string problem;
    try {
      is_damaged = !rewrites && !(std::ofstream(file_, std::ios::app) << text << std::flush);
      if (rewrites) {
        replace_file(file_, text);
      }
    } catch (const Error& error) {
      is_damaged = true;
      problem = fmt::format("The history of attacks will not outlast a restart: {}.", error.what());
    }
    lock.lock();
    problem_ = problem;
    // Each failure costs a rewrite, and changes that come meanwhile share a write.
    changed_.wait_for(lock, stop, problem.empty() ? kBetweenWrites : kAfterFailure, [] { return false; });
    if (is_damaged && (!rewrites || !stop.stop_requested())) {
      unwritten_.insert(attacks_.rbegin()->first);
    }
  }
}

std::vector<std::string> AttackHistory::newest(const AttackSearch& search) const {
  std::vector<std::pair<std::uint64_t, std::string>> found;
  std::set<std::string_view> subjects;
  std::size_t count = search.count();
  std::unique_lock lock(mutex_);
  for (const auto& [serial, entry] : std::views::reverse(attacks_)) {
    if (entry.is_interrupted && subjects.contains(entry.subject)) {
      found.emplace_back(serial, entry.text);
    } else if (count != 0 && search.finds(entry.place)) {
      count -= entry.is_explained ? 0 : 1;
      subjects.insert(entry.subject);
      found.emplace_back(serial, entry.text);
    }
  }
  lock.unlock();
  std::vector<std::string> texts;
  texts.reserve(found.size());
  for (auto& [serial, text] : found) {
    const std::string name = packets_->name_of(serial);
    texts.push_back(
        std::move(text.insert(text.size() - 1, ",\"sample\":" + to_text(name.empty() ? Json() : Json(name)))));
  }
  return texts;
}

std::string AttackHistory::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_.empty() ? packets_->problem() : problem_;
}

std::vector<Json> merge_attacks(std::vector<Json> attacks) {
  // Times in UTC sort as text.
  const auto started = [](const Json& attack) -> const Json& { return attack.at("started"); };
  std::ranges::stable_sort(attacks, {}, started);
  std::vector<Json> list;
  std::map<Json, std::vector<Json>> latest;
  for (Json& attack : attacks) {
    std::vector<Json>& reports = latest[subject_of(attack)];
    if (std::optional<std::vector<Json>> over = reports.empty() ? std::nullopt : take_if_over(reports, attack)) {
      list.push_back(merged(std::move(*over)));
    }
    reports.push_back(std::move(attack));
  }
  for (std::vector<Json>& reports : std::views::values(latest)) {
    list.push_back(merged(std::move(reports)));
  }
  std::erase_if(list, [](const Json& attack) { return attack.value(kExplained, false); });
  for (Json& attack : list) {
    attack.erase(kExplained);
  }
  std::ranges::stable_sort(list, std::greater(), started);
  return list;
}

}  // namespace tallycast::service
