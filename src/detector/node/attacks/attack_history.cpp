#include "detector/node/attacks/attack_history.hpp"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <ranges>
#include <system_error>
#include <utility>

#include "detector/actor/alert_json.hpp"
#include "detector/node/attacks/rate_curve.hpp"

namespace tallycast::service {
namespace {

constexpr std::size_t kMostLines = 3 * kEntriesKept;
constexpr Duration kBetweenWrites = std::chrono::milliseconds(20);
constexpr Duration kAfterFailure = std::chrono::seconds(1);
/// Each try may fill the disk for a moment, and lines can be added meanwhile.
constexpr Duration kAfterFailedRewrite = std::chrono::minutes(10);
constexpr Duration kStalled = std::chrono::seconds(5);
constexpr Duration kDamageShown = std::chrono::minutes(10);
/// A report that is shorter than this share of another describes only a part of the attack.
constexpr double kPartOfAttack = 0.9;
/// Actors learn of an end from the meters' lists, and so up to about one list apart.
constexpr std::int64_t kEndsApartMs = 250;
/// Marks an attack whose end is only that of the actor's life.
constexpr const char* kInterrupted = "interrupted";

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

/// Throws a Json::exception for damage to a line that has no checksum.
void check_fields(const Json& attack) {
  for (const char* field : {"/prefix", "/rule", "/sum", "/started", "/ended", "/duration_ms", "/victims", "/kinds",
                            "/actions", "/peak/bits_per_s", "/peak/packets_per_s"}) {
    attack.at(Json::json_pointer(field));
  }
  packets_in(attack.at("rates"));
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

AttackHistory::AttackHistory(const std::filesystem::path& folder) : file_(folder / "attacks") {
  const bool is_loaded = folder.empty() || load();
  last_serial_ = attacks_.empty() ? 0 : attacks_.rbegin()->first;
  if (!is_loaded) {
    // No earlier run can have counted this far.
    last_serial_ = std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }
  packets_ =
      std::make_unique<PacketStore>(folder.empty() ? folder : folder / "packets", PacketRoom{kEntriesKept},
                                    [&](std::uint64_t serial) { return !is_loaded || attacks_.contains(serial); });
  if (!folder.empty()) {
    writer_ = std::jthread([this, is_loaded](const std::stop_token& stop) { keep_file(stop, is_loaded); });
  }
}

bool AttackHistory::load() try {
  const std::size_t damaged = file_.read([this](std::uint64_t serial, Json& attack) {
    attack.emplace("victim", nullptr);
    attack.emplace("rates", nullptr);
    if (attack.at("active") == true) {
      attack.update({{"active", false}, {"ended", attack.at("updated")}, {kInterrupted, true}});
    }
    check_fields(attack);
    Entry entry(attack);
    const std::scoped_lock lock(mutex_);
    keep(serial, std::move(entry));
  });
  const std::scoped_lock lock(mutex_);
  problem_.clear();
  damage_found_ = damaged == 0 ? std::nullopt : std::optional(Clock::now());
  return true;
} catch (const std::system_error& error) {
  const std::scoped_lock lock(mutex_);
  problem_ = fmt::format("This actor lacks its earlier attacks, and stores no new ones, until it can read {}: {}.",
                         file_.path().string(), error.code().message());
  return false;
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

void AttackHistory::keep_file(const std::stop_token& stop, bool is_loaded) {
  std::unique_lock lock(mutex_);
  for (bool is_last = false;
       !is_last && changed_.wait(lock, stop, [&] { return !is_loaded || !unwritten_.empty(); });) {
    is_last = stop.stop_requested();
    std::set<std::uint64_t> serials = std::exchange(unwritten_, {});
    busy_since_ = Clock::now();
    lock.unlock();
    std::string problem;
    try {
      is_loaded = is_loaded || load();
      if (is_loaded) {
        write(serials);
        serials.clear();
      }
    } catch (const Error& error) {
      problem = fmt::format("The history of attacks will not outlast a restart: {}.", error.what());
    }
    lock.lock();
    busy_since_.reset();
    problem_ = is_loaded || !problem.empty() ? problem : problem_;
    std::erase_if(serials, [this](std::uint64_t serial) { return !attacks_.contains(serial); });
    unwritten_.merge(serials);
    // Changes that come meanwhile share a write.
    changed_.wait_for(lock, stop, problem_.empty() ? kBetweenWrites : kAfterFailure, [] { return false; });
  }
}

void AttackHistory::write(const std::set<std::uint64_t>& serials) {
  const auto lines_for = [this](const auto& chosen) {
    const std::scoped_lock lock(mutex_);
    std::string text;
    for (const std::uint64_t serial : chosen) {
      if (const auto found = attacks_.find(serial); found != attacks_.end()) {
        text += HistoryFile::line_for(serial, found->second.text);
      }
    }
    return text;
  };
  const auto rewrite = [&] { file_.replace(lines_for(std::views::keys(attacks_))); };
  try {
    file_.append(lines_for(serials));
  } catch (const Error&) {
    if (!file_.wants_replacing(kMostLines)) {
      throw;
    }
    rewrite();
  }
  if (file_.wants_replacing(kMostLines) && Clock::now() >= next_rewrite_) {
    try {
      rewrite();
    } catch (const Error&) {
      next_rewrite_ = Clock::now() + kAfterFailedRewrite;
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
  if (busy_since_ && Clock::now() - *busy_since_ > kStalled) {
    return fmt::format("The history of attacks will not outlast a restart: the disk of {} is stalled.",
                       file_.path().string());
  }
  std::string problem = problem_.empty() ? packets_->problem() : problem_;
  if (problem.empty() && damage_found_ && Clock::now() - *damage_found_ < kDamageShown) {
    return fmt::format("Damaged lines of {} were skipped, so only the other actors have those attacks.",
                       file_.path().string());
  }
  return problem;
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
