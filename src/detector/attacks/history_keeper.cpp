#include "detector/attacks/history_keeper.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <condition_variable>
#include <ranges>

namespace tallycast::detector {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kTick = milliseconds(250);
/// The waits between tries to catch up double from the first to the last.
constexpr Duration kFirstWait = milliseconds(25);
constexpr Duration kLongestWait = seconds(2);
/// An actor that is paused or cut off for this long may have missed an attack.
constexpr Duration kPause = milliseconds(1500);
constexpr Duration kProbeTimeout = milliseconds(500);
constexpr Duration kPageTimeout = seconds(2);
constexpr std::size_t kEntriesInPage = 500;
constexpr std::size_t kFilesInCall = 16;
constexpr std::size_t kClocksCompared = 5;
constexpr Duration kBetweenComparisons = seconds(2);
/// Entries that are dated this far apart are still joined.
constexpr Duration kHarmlessSkew = milliseconds(50);

Duration own_to_wall() { return std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch(); }

}  // namespace

HistoryKeeper::HistoryKeeper(std::uint16_t id, HttpPeers peers, std::function<std::vector<std::uint16_t>()> actors,
                             const std::filesystem::path& folder)
    : id_(id), peers_(std::move(peers)), actors_(std::move(actors)), history_(folder) {
  for (const NodeName replica : names_of(peers_.roster->get()->cluster, Role::kReplica)) {
    uncopied_.insert(replica.id);
  }
  uncopied_.erase(id_);
  unheard_ = uncopied_;
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Duration HistoryKeeper::to_wall() const { return own_to_wall() + clock_behind_.load(); }

std::set<std::uint16_t> HistoryKeeper::unheard() const {
  const std::scoped_lock lock(mutex_);
  return unheard_;
}

HttpResponse HistoryKeeper::answer(const Request& request) const {
  request.allow_only({"after"});
  Json head{{"clock_us", std::chrono::system_clock::now().time_since_epoch() / microseconds(1)}};
  if (request.query.empty()) {
    return HttpResponse::json(head);
  }
  std::uint64_t after = 0;
  if (!absl::SimpleAtoi(request.query.front().second, &after)) {
    throw HttpError(http_status::kMalformed, "after must be a whole number");
  }
  if (!history_.is_loaded()) {
    throw HttpError(http_status::kUnavailable, "it cannot read its history");
  }
  {
    const std::scoped_lock lock(mutex_);
    head["unheard"] = unheard_;
    was_asked_ = true;
  }
  asked_.notify_one();
  const AttackHistory::Page page = history_.page(after, kEntriesInPage);
  head["last"] = page.last;
  return {http_status::kOk, with_field(head, "attacks", fmt::format("[{}]", fmt::join(page.texts, ",")))};
}

void HistoryKeeper::run(const std::stop_token& stop) {
  Duration wait = kFirstWait;
  Time next_try;
  Time next_comparison;
  for (Time wake = Clock::now(); !stop.stop_requested();) {
    const bool watches = follow_actors(Clock::now() - wake > kPause);
    if (watches && Clock::now() >= next_comparison) {
      compare_clocks();
      next_comparison = Clock::now() + kBetweenComparisons;
    }
    if (!watches || uncopied_.empty()) {
      wait = kFirstWait;
      next_try = Clock::now() + kTick;
    } else if (Clock::now() >= next_try) {
      catch_up(stop);
      next_try = Clock::now() + std::exchange(wait, std::min(2 * wait, kLongestWait));
    }
    copy_packets();
    const Time now = Clock::now();
    wake = std::clamp(next_try, now, now + (lenders_.empty() ? kTick : kFirstWait));
    std::unique_lock lock(mutex_);
    if (asked_.wait_until(lock, stop, wake, [this] { return std::exchange(was_asked_, false); })) {
      wait = kFirstWait;
      next_try = {};
    }
  }
}

bool HistoryKeeper::follow_actors(bool was_paused) {
  const std::vector<std::uint16_t> actors = actors_();
  heard_ = std::ranges::count(peers_.silent_publishers(), id_) == 0 ? Clock::now() : heard_;
  const bool watches = !was_paused && std::ranges::count(actors, id_) != 0 && Clock::now() - heard_ < kPause;
  const auto is_gone = [this, roster = peers_.roster->get()](std::uint16_t id) {
    return id == id_ || id >= roster->cluster.replicas.size() || roster->cluster.replicas[id].retired;
  };
  const std::scoped_lock lock(mutex_);
  std::erase_if(keepers_, [this](std::uint16_t id) { return !unheard_.contains(id); });
  keepers_.insert(actors.begin(), actors.end());
  if (!watches) {
    unheard_.insert(keepers_.begin(), keepers_.end());
    uncopied_.insert(keepers_.begin(), keepers_.end());
  }
  std::erase_if(unheard_, is_gone);
  std::erase_if(uncopied_, is_gone);
  return watches;
}

void HistoryKeeper::catch_up(const std::stop_token& stop) {
  std::vector<NodeName> replicas;
  std::ranges::transform(uncopied_, std::back_inserter(replicas), [](auto id) { return NodeName{Role::kReplica, id}; });
  const std::vector<HttpAnswer> probes = peers_.ask_all(replicas, {.path = kHistoryPath, .timeout = kProbeTimeout});
  for (std::size_t i = 0; i < replicas.size(); ++i) {
    if (probes[i].ok()) {
      copy_from(replicas[i], stop);
    }
  }
  // A replica that is down, and is not known to have been an actor, must not keep every list in doubt.
  const std::scoped_lock lock(mutex_);
  std::erase_if(unheard_, [this](std::uint16_t id) { return !keepers_.contains(id); });
}

void HistoryKeeper::copy_from(NodeName replica, const std::stop_token& stop) try {
  for (std::uint64_t& after = copied_[replica.id]; !stop.stop_requested();) {
    HttpAnswer page = peers_.ask(
        replica, {.path = kHistoryPath, .query = {{"after", std::to_string(after)}}, .timeout = kPageTimeout});
    if (!page.ok()) {
      return;
    }
    auto& entries = page.body.at("attacks").get_ref<Json::array_t&>();
    history_.copy(entries, WallTime(floor<milliseconds>(Clock::now().time_since_epoch() + to_wall())));
    after = page.body.at("last");
    if (entries.size() < kEntriesInPage) {
      uncopied_.erase(replica.id);
      if (after != 0) {
        lenders_.try_emplace(replica.id);
      }
      const auto its_unheard = page.body.at("unheard").get<std::set<std::uint16_t>>();
      const std::scoped_lock lock(mutex_);
      std::erase_if(unheard_, [&](std::uint16_t id) { return !its_unheard.contains(id); });
      return;
    }
  }
} catch (const Json::exception&) {
  return;  // It stays unheard.
}

void HistoryKeeper::copy_packets() {
  for (const Time end = Clock::now() + kTick;
       !lenders_.empty() && history_.packets().keeps_up() && Clock::now() < end;) {
    auto& [lender, after] = *lenders_.begin();
    const std::map<std::uint64_t, std::string> names = history_.lacking_packets(after, kFilesInCall);
    if (names.empty()) {
      lenders_.erase(lenders_.begin());
      continue;
    }
    Call call{.path = kPacketsPath, .timeout = kPageTimeout};
    std::ranges::for_each(std::views::values(names), [&](const auto& name) { call.query.emplace_back("name", name); });
    const HttpAnswer answer = peers_.ask({Role::kReplica, lender}, call);
    if (!answer.ok()) {
      uncopied_.insert(lenders_.extract(lenders_.begin()).key());
      continue;
    }
    for (const auto& [serial, name] : names) {
      const auto text = answer.body.find(name);
      if (std::string file;
          text != answer.body.end() && text->is_string() && absl::Base64Unescape(text->get<std::string>(), &file)) {
        history_.packets().put(serial, "copy", std::move(file));
      }
      after = serial;
    }
  }
}

// Every actor asks the same replicas, so they all go by the same clock, even if that is wrong.
void HistoryKeeper::compare_clocks() {
  std::vector<NodeName> replicas = peers_.heard(names_of(peers_.roster->get()->cluster, Role::kReplica));
  replicas.resize(std::min(replicas.size(), kClocksCompared));
  std::vector<Duration> leads(std::erase_if(replicas, [this](NodeName replica) { return replica.id == id_; }));
  const Time asked = Clock::now();
  for (const HttpAnswer& answer : peers_.ask_all(replicas, {.path = kHistoryPath, .timeout = kProbeTimeout})) {
    if (answer.ok()) {
      const Duration lead = microseconds(answer.body.value("clock_us", std::int64_t{0})) - own_to_wall() -
                            answer.midway.time_since_epoch();
      leads.push_back(abs(lead) > kHarmlessSkew + (answer.midway - asked) ? lead : Duration());
    }
  }
  if (!leads.empty()) {
    std::ranges::sort(leads);
    clock_behind_ = leads[(leads.size() - 1) / 2];
  }
}

}  // namespace tallycast::detector
