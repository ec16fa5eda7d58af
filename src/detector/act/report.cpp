#include "detector/act/report.hpp"

#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace tallycast::act {
namespace {

constexpr Duration kProblemsLast = std::chrono::minutes(5);

struct Kind {
  std::string_view name;
  std::string_view help;
  std::string_view advice;
};

/// In the order of Event.
constexpr std::array<Kind, 8> kKinds{{
    {"action_bans", "Bans that this replica made."},
    {"action_unbans", "Bans that this replica lifted."},
    {"action_announcements", "Routes that this replica gave to ExaBGP."},
    {"action_withdrawals", "Routes that this replica withdrew."},
    {"action_refusals", "Actions not taken because of a limit.", "Deal with that attack by hand, or change the limit."},
    {"action_line_failures", "JSON lines that could not be written.", "Check the file's folder, owner and disk."},
    {"action_script_failures", "Scripts that did not start, failed or timed out.", "Try the script as this user."},
    {"action_exabgp_failures", "Commands that ExaBGP's pipe did not take.", "Check that ExaBGP runs and reads it."},
}};

}  // namespace

void Report::count(Event event, std::string cause) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(raw(event));
  entry = cause.empty() ? Entry{entry.count + 1, entry.cause, entry.last}
                        : Entry{entry.count + 1, std::move(cause), Clock::now()};
}

void Report::set_in_force(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  in_force_ = count;
}

void Report::set_speaker_trouble(std::string cause) {
  const std::scoped_lock lock(mutex_);
  speaker_trouble_ = std::move(cause);
}

std::vector<Metric> Report::metrics() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Metric> metrics{
      {"actions_in_force", "Bans and routes that this replica owns.", false, in_force_},
      {"actions_exabgp_down", "1 while this actor's ExaBGP is not running or has no BGP session.", false,
       speaker_trouble_.empty() ? 0U : 1U}};
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    metrics.push_back({kKinds.at(i).name, kKinds.at(i).help, true, entries_[i].count});
  }
  return metrics;
}

std::vector<std::string> Report::problems() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> problems;
  if (!speaker_trouble_.empty()) {
    problems.push_back(
        fmt::format("Actions: this actor can announce nothing, as {}. Check that ExaBGP runs and has a BGP session up.",
                    speaker_trouble_));
  }
  for (std::size_t i = 0; i < entries_.size(); ++i) {
    if (!entries_[i].cause.empty() && Clock::now() - entries_[i].last < kProblemsLast) {
      problems.push_back(fmt::format("Actions: {}. {}", entries_[i].cause, kKinds.at(i).advice));
    }
  }
  return problems;
}

}  // namespace tallycast::act
