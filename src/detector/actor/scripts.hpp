// Runs notify scripts without ever waiting for one.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "detector/bans/board.hpp"
#include "detector/bans/file.hpp"
#include "detector/policy/config.hpp"

namespace tallycast::detector {

struct ScriptRun {
  ScriptConfig script;
  BanSubject subject;
  std::uint32_t packets_per_s = 0;
  bool ban = false;
  /// Its standard input. It need not read it.
  std::string input;
  /// Written as it starts. If this process is killed meanwhile, both happen or neither.
  Write note;
  /// The same for each run of one action. The script gets it as TALLYCAST_ACTION_ID.
  std::string id;
};

class Scripts {
 public:
  /// `on_failure` gets the cause when a script cannot start, fails or times out.
  explicit Scripts(std::function<void(const std::string&)> on_failure);
  Scripts(const Scripts&) = delete;
  Scripts& operator=(const Scripts&) = delete;
  Scripts(Scripts&&) = delete;
  Scripts& operator=(Scripts&&) = delete;
  /// Kills those that still run.
  ~Scripts();

  /// False if it cannot start.
  bool start(ScriptRun run, Time now);
  /// Kills the scripts that are overdue. Returns those that have ended, each with whether it exited with 0.
  std::vector<std::pair<BanSubject, bool>> reap(Time now);
  /// For a stop. Unbans keep their whole timeout.
  void hurry_bans(Time deadline);

  /// The lines that the scripts which have ended since the last call have printed.
  std::vector<std::string> take_output() { return std::exchange(output_, {}); }

  [[nodiscard]] std::set<BanSubject> running() const;

 private:
  struct Running {
    ScriptRun run;
    pid_t pid = 0;
    pid_t watchdog = 0;
    Time deadline;
    Descriptor output;
  };

  void report(const std::string& cause) const;

  std::function<void(const std::string&)> on_failure_;
  std::vector<Running> running_;
  std::vector<std::string> output_;
};

}  // namespace tallycast::detector
