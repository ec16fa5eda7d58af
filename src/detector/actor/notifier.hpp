// Carries notifications out: the JSON lines and the script.
#pragma once

#include <cstdint>
#include <string>

#include "detector/actor/scripts.hpp"
#include "detector/bans/coordinator.hpp"
#include "detector/bans/file.hpp"
#include "detector/bans/report.hpp"

namespace tallycast::detector {

/// No call waits for another process. Failures go to the report. The calling thread must block SIGPIPE.
class Notifier {
 public:
  Notifier(std::uint16_t replica, Report& report);

  /// False if the script has not started or the line is not written. Otherwise `note` has been written too, so that a
  /// kill repeats nothing. One thread may start scripts while another writes lines.
  bool perform(const Notification& notification, const Write& note, Time now);

  Scripts& scripts() { return scripts_; }

 private:
  [[nodiscard]] std::string line_for(const Notification& notification) const;
  bool append(const Notification& notification, const Write& note);

  std::uint16_t replica_;
  Report* report_;
  Scripts scripts_;
};

}  // namespace tallycast::detector
