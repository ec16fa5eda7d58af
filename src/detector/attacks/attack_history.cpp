#include "detector/attacks/attack_history.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <system_error>
#include <unordered_map>
#include <unordered_set>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostLines = 3 * kEntriesKept;
constexpr Duration kBetweenWrites = std::chrono::milliseconds(20);
constexpr Duration kAfterFailure = std::chrono::seconds(1);
/// Each try may fill the disk for a moment, and lines can be added meanwhile.
constexpr Duration kAfterFailedRewrite = std::chrono::minutes(10);
constexpr Duration kStalled = std::chrono::seconds(5);
constexpr Duration kDamageShown = std::chrono::minutes(10);
/// An actor that has just begun to watch flags an attack that goes on within this time.
constexpr std::chrono::seconds kTimeToFlag(1);

}  // namespace

AttackHistory::Entry::Entry(const Json& attack)
    : text(to_text(attack)),
      place(AttackPlace::of(attack)),
      stretch(Stretch::of(attack)),
      id(attack.value("id", std::uint64_t{0})),
      actions(to_text(attack.at("actions"))),
      is_interrupted(attack.contains(kInterrupted)),
      is_explained(attack.value(kExplained, false)) {
  if (const auto name = attack.find("sample"); name != attack.end()) {
    sample = name->is_string() ? name->get<std::string>() : "";
  }
}

AttackHistory::AttackHistory(const std::filesystem::path& folder) : file_(folder / "attacks") {
  is_loaded_ = folder.empty() || load();
  last_serial_ = attacks_.empty() ? 0 : attacks_.rbegin()->first;
  if (!is_loaded_) {
    // No earlier run can have counted this far.
    last_serial_ = std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }
  packets_ =
      std::make_unique<PacketStore>(folder.empty() ? folder : folder / "packets", PacketRoom{kEntriesKept},
                                    [&](std::uint64_t serial) { return !is_loaded_ || attacks_.contains(serial); });
  if (!folder.empty()) {
    writer_ = std::jthread([this](const std::stop_token& stop) { keep_file(stop); });
  }
}

bool AttackHistory::load() try {
  const std::size_t damaged = file_.read([this](std::uint64_t serial, Json& attack) {
    attack.emplace("victim", nullptr);
    attack.emplace("rates", nullptr);
    interrupt(attack, wall_time_in(attack.value("updated", Json())));
    mend_shares(attack);
    check_entry(attack);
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
  if (const auto earlier = attacks_.find(serial); earlier != attacks_.end()) {
    by_start_.erase({earlier->second.stretch.from, serial});
  }
  const Entry& kept = attacks_.insert_or_assign(serial, std::move(entry)).first->second;
  by_start_[{kept.stretch.from, serial}] = &kept;
  if (attacks_.size() > kEntriesKept) {
    const std::uint64_t oldest = by_start_.extract(by_start_.begin()).key().second;
    attacks_.erase(oldest);
    unwritten_.erase(oldest);
  }
}

bool AttackHistory::would_keep(std::uint64_t serial) const {
  const std::scoped_lock lock(mutex_);
  return last_serial_ - serial < kEntriesKept || attacks_.contains(serial);
}

Json AttackHistory::actions_of(std::uint64_t serial) const {
  const std::scoped_lock lock(mutex_);
  const auto found = attacks_.find(serial);
  return found == attacks_.end() ? Json::array() : Json::parse(found->second.actions);
}

void AttackHistory::add_actions(std::uint64_t serial, const Json& actions) {
  std::unique_lock lock(mutex_);
  if (const auto found = attacks_.find(serial); found != attacks_.end()) {
    Json attack = Json::parse(found->second.text);
    lock.unlock();
    add_new_actions(attack, actions);
    put(serial, attack);
  }
}

void AttackHistory::interrupt_all() {
  std::map<std::uint64_t, Json> active;
  std::unique_lock lock(mutex_);
  for (const auto& [serial, entry] : attacks_) {
    if (!entry.place.ended) {
      Json& attack = active[serial] = Json::parse(entry.text);
      interrupt(attack, wall_time_in(attack.at("updated")));
    }
  }
  lock.unlock();
  put(active);
}

void AttackHistory::copy(std::span<Json> entries, WallTime now) {
  std::multimap<std::pair<std::string, bool>, Stretch> known;
  if (const std::scoped_lock lock(mutex_); !entries.empty()) {
    for (const Entry& own : std::views::values(attacks_)) {
      known.emplace(std::pair(own.place.subject, own.is_explained),
                    Stretch{own.stretch.from, own.place.ended ? own.stretch.to : now});
    }
  }
  for (Json& attack : entries) {
    interrupt(attack, now + kTimeToFlag);
    mend_shares(attack);
    check_entry(attack);
    const std::pair kind(subject_of_entry(attack), attack.value(kExplained, false));
    const Stretch stretch = Stretch::of(attack);
    const auto [first, last] = known.equal_range(kind);
    if (std::none_of(first, last, [&](const auto& own) { return own.second.covers(stretch); })) {
      known.emplace(kind, stretch);
      put(next_serial(), attack);
    }
  }
}

void AttackHistory::put(const std::map<std::uint64_t, Json>& attacks) {
  std::map<std::uint64_t, Entry> entries;
  for (const auto& [serial, attack] : attacks) {
    entries.try_emplace(serial, attack);
  }
  const std::scoped_lock lock(mutex_);
  for (auto& [serial, entry] : entries) {
    unwritten_.insert(serial);
    keep(serial, std::move(entry));
    changed_.notify_one();
  }
}

void AttackHistory::keep_file(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (bool is_last = false;
       !is_last && changed_.wait(lock, stop, [&] { return !is_loaded_ || !unwritten_.empty(); });) {
    is_last = stop.stop_requested();
    std::set<std::uint64_t> serials = std::exchange(unwritten_, {});
    busy_since_ = Clock::now();
    lock.unlock();
    std::string problem;
    try {
      is_loaded_ = is_loaded_ || load();
      if (is_loaded_) {
        write(serials);
        serials.clear();
      }
    } catch (const Error& error) {
      problem = fmt::format("The history of attacks will not outlast a restart: {}.", error.what());
    }
    lock.lock();
    busy_since_.reset();
    problem_ = is_loaded_ || !problem.empty() ? problem : problem_;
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

std::string AttackHistory::sample_of(std::uint64_t serial, const Entry& entry) const {
  return entry.sample ? *entry.sample : packets_->name_of(serial);
}

std::string AttackHistory::packets_named(const std::string& name) const {
  std::string file = packets_->read(name);
  std::unique_lock lock(mutex_);
  const auto holds_it = [&](const auto& it) {
    return it.second.sample == name && !packets_->name_of(it.first).empty();
  };
  const auto copy = file.empty() ? std::ranges::find_if(attacks_, holds_it) : attacks_.end();
  if (copy == attacks_.end()) {
    return file;
  }
  const std::string own_name = packets_->name_of(copy->first);
  lock.unlock();
  return packets_->read(own_name);
}

std::map<std::uint64_t, std::string> AttackHistory::lacking_packets(std::uint64_t after, std::size_t most) const {
  const std::scoped_lock lock(mutex_);
  std::map<std::uint64_t, std::string> names;
  for (auto next = attacks_.upper_bound(after); next != attacks_.end() && names.size() < most; ++next) {
    if (const auto& [serial, entry] = *next;
        entry.sample && !entry.sample->empty() && packets_->name_of(serial).empty()) {
      names[serial] = *entry.sample;
    }
  }
  return names;
}

std::string AttackHistory::text_of(std::uint64_t serial) const {
  const Entry& entry = attacks_.at(serial);
  if (entry.sample) {
    return entry.text;
  }
  const std::string name = packets_->name_of(serial);
  return fmt::format(R"({},"sample":{}}})", std::string_view(entry.text).substr(0, entry.text.size() - 1),
                     to_text(name.empty() ? Json() : Json(name)));
}

void AttackHistory::add_related(std::set<std::uint64_t>& serials) const {
  std::set<std::uint64_t> ids;
  for (const std::uint64_t serial : serials) {
    ids.insert(attacks_.at(serial).id);
  }
  for (const auto& [serial, entry] : attacks_) {
    if (entry.is_explained && ids.contains(entry.id)) {
      serials.insert(serial);
    }
  }
  // A run is the entries of one subject up to the first that was not cut short.
  std::map<std::string_view, std::vector<std::uint64_t>> runs;
  for (const std::uint64_t serial : serials) {
    runs.try_emplace(attacks_.at(serial).place.subject);
  }
  const auto finish = [&](std::vector<std::uint64_t>& run) {
    if (std::ranges::any_of(run, [&](std::uint64_t serial) { return serials.contains(serial); })) {
      serials.insert(run.begin(), run.end());
    }
    run.clear();
  };
  for (const auto& [order, entry] : by_start_) {
    if (const auto run = runs.find(entry->place.subject); run != runs.end()) {
      run->second.push_back(order.second);
      if (!entry->is_interrupted) {
        finish(run->second);
      }
    }
  }
  std::ranges::for_each(std::views::values(runs), finish);
}

std::vector<std::string> AttackHistory::newest(const AttackSearch& search) const {
  const std::scoped_lock lock(mutex_);
  // Entries that a reader may join count as one, at the first of them, and as none if it may hide them.
  struct Joined {
    const Entry* first = nullptr;
    WallTime until = WallTime::min();
  };
  std::unordered_map<std::string_view, Joined> latest;
  std::unordered_set<const Entry*> uncounted;
  for (const Entry* entry : std::views::values(by_start_)) {
    Joined& joined = latest[entry->place.subject];
    if (entry->stretch.from > joined.until) {
      joined.first = entry;
    } else {
      uncounted.insert(entry);
    }
    if (entry->is_explained && !search.counts_all()) {
      uncounted.insert(joined.first);
    }
    const WallTime known = joined.until == WallTime::max() ? WallTime::min() : joined.until;
    joined.until = entry->is_interrupted || !entry->place.ended ? WallTime::max() : std::max(known, entry->stretch.to);
  }
  std::set<std::uint64_t> serials;
  std::size_t count = search.count();
  for (auto next = by_start_.rbegin(); next != by_start_.rend() && count != 0; ++next) {
    const auto& [order, entry] = *next;
    if (search.finds(entry->place) && (!search.sample() || sample_of(order.second, *entry) == search.sample())) {
      count -= uncounted.contains(entry) ? 0 : 1;
      serials.insert(order.second);
    }
  }
  add_related(serials);
  std::vector<std::string> texts;
  for (const auto& [start, serial] : by_start_ | std::views::keys | std::views::reverse) {
    if (serials.contains(serial)) {
      texts.push_back(text_of(serial));
    }
  }
  return texts;
}

AttackHistory::Page AttackHistory::page(std::uint64_t after, std::size_t most) const {
  const std::scoped_lock lock(mutex_);
  Page page{.last = after > last_serial_ ? 0 : after};
  for (auto next = attacks_.upper_bound(page.last); next != attacks_.end() && page.texts.size() < most; ++next) {
    page.last = next->first;
    page.texts.push_back(text_of(page.last));
  }
  return page;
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

}  // namespace tallycast::detector
