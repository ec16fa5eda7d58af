#include "detector/bans/report.hpp"

#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr Duration kProblemsLast = std::chrono::minutes(5);
constexpr Duration kConditionLasts = std::chrono::seconds(5);

struct Kind {
  std::string_view name;
  std::string_view help;
  std::string_view advice;
};

/// In the order of Event.
constexpr std::array<Kind, 9> kKinds{{
    {"action_bans", "Bans that this replica made."},
    {"action_unbans", "Bans that this replica lifted."},
    {"action_announcements", "Routes that this replica gave to ExaBGP."},
    {"action_withdrawals", "Routes that this replica withdrew."},
    {"action_refusals", "Bans by hand that new rules lifted.", "Ban it again if the rules were wrong."},
    {"action_line_failures", "JSON lines that could not be written.", "Check the file's folder, owner and disk."},
    {"action_script_failures", "Scripts that did not start, failed or timed out.", "Try the script as this user."},
    {"action_sync_failures", "Times that the file of bans could not be synced, or was damaged.",
     "The file is written anew. Check its disk."},
    {"action_exabgp_failures", "Routes that ExaBGP refused."},
}};

}  // namespace

void Report::count(Event event, std::string cause) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(raw(event));
  entry = cause.empty() ? Entry{entry.count + 1, entry.cause, entry.last}
                        : Entry{entry.count + 1, std::move(cause), Clock::now()};
}

void Report::set(Condition condition) {
  const std::scoped_lock lock(mutex_);
  condition_ = std::move(condition);
}

bool Report::is_outdated() const { return condition_.time && Clock::now() - *condition_.time > kConditionLasts; }

std::vector<Metric> Report::metrics() const {
  const std::scoped_lock lock(mutex_);
  const auto flag = [](bool is_set) { return is_set ? 1U : 0U; };
  std::vector<Metric> metrics{
      {"actions_in_force", "Bans in force, at the actor that leads.", false, condition_.in_force},
      {"actions_backed_up", "Bans by hand that the witnesses hold, at the actor that leads.", false,
       condition_.backed_up},
      {"actions_routes_missing", "Routes that bans call for and no ExaBGP has.", false, condition_.routes_missing},
      {"actions_overdue", "Scripts, JSON lines and steps that this actor has owed for over 5 s.", false,
       condition_.overdue + flag(is_outdated())},
      {"actions_exabgp_wanted", "1 if the rules name an ExaBGP pipe.", false, flag(condition_.exabgp_wanted)},
      {"actions_exabgp_up", "1 on an actor whose ExaBGP has a BGP session.", false,
       flag(condition_.exabgp_up && !is_outdated())},
      {"actions_exabgp_down", "1 while this actor's ExaBGP is not running or has no BGP session.", false,
       flag(condition_.exabgp_down)}};
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    metrics.push_back({kKinds.at(i).name, kKinds.at(i).help, true, entries_[i].count});
  }
  return metrics;
}

std::vector<std::string> Report::problems() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> problems = condition_.problems;
  if (is_outdated()) {
    problems = {"Actions: this actor has stalled, and renews no routes. Check the disk of its pipe, and its cores."};
  }
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    if (!entries_[i].cause.empty() && Clock::now() - entries_[i].last < kProblemsLast) {
      problems.push_back(fmt::format("Actions: {}. {}", entries_[i].cause, kKinds.at(i).advice));
    }
  }
  return problems;
}

}  // namespace tallycast::detector
