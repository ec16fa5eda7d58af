// Carries deeds out: the JSON lines and the script.
#pragma once

#include <cstdint>
#include <string>

#include "detector/act/coordinator.hpp"
#include "detector/act/file.hpp"
#include "detector/act/report.hpp"
#include "detector/act/scripts.hpp"

namespace tallycast::act {

/// No call waits for another process. Failures go to the report. The calling thread must block SIGPIPE.
class Notifier {
 public:
  Notifier(std::uint16_t replica, Report& report);

  /// A script or a file that is taken out of the rules is still told to lift the bans that it was told of.
  void configure(const ActionConfig& config);
  /// False if it must be tried again. Otherwise `note` has been written too, so that a kill repeats nothing.
  bool perform(const Coordinator::Deed& deed, const Write& note, Time now);

  Scripts& scripts() { return scripts_; }

 private:
  [[nodiscard]] std::string line_for(const Coordinator::Deed& deed) const;
  bool append(const std::string& line, const Write& note);

  std::uint16_t replica_;
  Report* report_;
  ScriptConfig script_;
  std::filesystem::path json_lines_;
  Scripts scripts_;
};

}  // namespace tallycast::act
