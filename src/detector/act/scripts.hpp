// Runs notify scripts without ever waiting for one.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "detector/act/config.hpp"
#include "detector/ingest/prefix.hpp"

namespace tallycast::act {

struct ScriptRun {
  ScriptConfig script;
  ingest::Prefix prefix;
  std::uint32_t packets_per_s = 0;
  bool ban = false;
  /// Its standard input. It need not read it.
  std::string input;
};

class Scripts {
 public:
  /// `on_failure` gets the cause when a script cannot start, fails or times out.
  explicit Scripts(std::function<void(const std::string&)> on_failure) : on_failure_(std::move(on_failure)) {}
  Scripts(const Scripts&) = delete;
  Scripts& operator=(const Scripts&) = delete;
  Scripts(Scripts&&) = delete;
  Scripts& operator=(Scripts&&) = delete;
  /// Kills those that still run.
  ~Scripts();

  /// False if it cannot start.
  bool start(ScriptRun run, Time now);
  /// Kills the scripts that are overdue. Returns the prefixes of those that have ended, leaving out an unban that
  /// something else killed.
  std::vector<ingest::Prefix> reap(Time now);
  /// For a stop. Unbans keep their whole timeout.
  void hurry_bans(Time deadline);

  [[nodiscard]] std::set<ingest::Prefix> running() const;

 private:
  struct Running {
    ScriptRun run;
    pid_t pid = 0;
    Time deadline;
  };

  void report(const std::string& cause) const;

  std::function<void(const std::string&)> on_failure_;
  std::vector<Running> running_;
};

}  // namespace tallycast::act
