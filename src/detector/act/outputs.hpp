// Carries actions out: JSON lines, the script and ExaBGP.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "detector/act/actions.hpp"
#include "detector/act/coordinator.hpp"
#include "detector/act/file.hpp"
#include "detector/act/report.hpp"
#include "detector/act/scripts.hpp"

namespace tallycast::act {

/// No call waits for another process. Failures go to the report. The calling thread must block SIGPIPE.
class Outputs {
 public:
  Outputs(std::uint16_t replica, Report& report);

  void configure(ActionSettings settings) { settings_ = std::move(settings); }
  /// What the settings call for. Nothing until there are findings, if the alert needs them, and nothing for a key whose
  /// prefix this replica does not track.
  [[nodiscard]] std::vector<Demand> demands_for(const detect::Alert& alert,
                                                const std::shared_ptr<const Findings>& findings) const;
  /// Why an operator may not ban the prefix, if so.
  [[nodiscard]] std::optional<std::string> why_no_ban(const ingest::Prefix& prefix) const;
  /// Restates the records of release 0.2.0, which name keys.
  void name_prefixes(View& view) const;

  /// As in Effects. The note is written together with the action, if that is done.
  bool ready(const Subject& subject);
  bool start(const Subject& subject, const Demand& demand, const Write& note = {});
  bool stop(const Record& record, const Write& note = {});
  void refuse(const Subject& subject, Refusal refusal);
  Speaker speaker();
  [[nodiscard]] bool script_waits(const Target& target, bool is_queued) const;

  Scripts& scripts() { return scripts_; }

 private:
  Speaker probe_pipe();
  [[nodiscard]] bool wants_filters(const detect::Alert& alert) const;
  [[nodiscard]] std::optional<std::string> why_no_route(const Target& target) const;
  [[nodiscard]] std::string line(std::string_view action, const Target& target, const Demand* demand) const;
  /// False if the script's queue is full, or if there is only the file and it cannot be written.
  bool notify(std::string_view action, const Target& target, double packets_per_s, const Demand* demand,
              const Write& note);
  bool command(std::string_view action, const Target& target, const std::string& text, const Write& note);
  /// Writes the command if there is one, the line and the note. False, with nothing written, if the line is vital and
  /// fails. Throws Error if the command does.
  bool write_all(const Write& command, const std::string& line, bool line_is_vital, const Write& note);

  std::uint16_t replica_;
  Report& report_;
  ActionSettings settings_;
  Scripts scripts_;
};

}  // namespace tallycast::act
