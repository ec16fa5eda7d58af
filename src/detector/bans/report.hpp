// Counts of what actions did, and their latest troubles.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "tallycast/node.hpp"

namespace tallycast::detector {

enum class Event : std::uint8_t {
  kBan,
  kUnban,
  kAnnounce,
  kWithdraw,
  kRefusal,
  kLineFailure,
  kScriptFailure,
  kSyncFailure,
  kExabgpFailure,
};

/// How things stand at present.
struct Condition {
  std::size_t in_force = 0;
  std::size_t backed_up = 0;
  std::size_t routes_missing = 0;
  /// Scripts and lines that are owed for some seconds, and threads that have stalled.
  std::size_t overdue = 0;
  bool exabgp_wanted = false;
  /// Neither holds on a replica that is no actor.
  bool exabgp_up = false;
  bool exabgp_down = false;
  std::vector<std::string> problems;
  /// When it was so. Empty where nobody acts, and so nobody keeps it up to date.
  std::optional<Time> time;
};

/// Any thread may use it.
class Report {
 public:
  /// `cause` is for a refusal or failure.
  void count(Event event, std::string cause = {});
  void set(Condition condition);

  [[nodiscard]] std::vector<Metric> metrics() const;
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  struct Entry {
    std::uint64_t count = 0;
    std::string cause;
    Time last;
  };

  [[nodiscard]] bool is_outdated() const;

  mutable std::mutex mutex_;
  std::array<Entry, raw(Event::kExabgpFailure) + 1> entries_;
  Condition condition_;
};

}  // namespace tallycast::detector
