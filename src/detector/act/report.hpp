// Counts of what actions did, and their latest troubles.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "tallycast/node.hpp"

namespace tallycast::act {

enum class Event : std::uint8_t {
  kBan,
  kUnban,
  kAnnounce,
  kWithdraw,
  kRefusal,
  kLineFailure,
  kScriptFailure,
  kExabgpFailure,
};

/// Any thread may use it.
class Report {
 public:
  /// `cause` is for a refusal or failure.
  void count(Event event, std::string cause = {});
  void set_in_force(std::size_t count);
  /// Why ExaBGP cannot take routes at present, or empty.
  void set_speaker_trouble(std::string cause);

  [[nodiscard]] std::vector<Metric> metrics() const;
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  struct Entry {
    std::uint64_t count = 0;
    std::string cause;
    Time last;
  };

  mutable std::mutex mutex_;
  std::array<Entry, raw(Event::kExabgpFailure) + 1> entries_;
  std::size_t in_force_ = 0;
  std::string speaker_trouble_;
};

}  // namespace tallycast::act
