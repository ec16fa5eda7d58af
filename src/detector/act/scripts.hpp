// Runs notify scripts without ever waiting for one.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "detector/act/config.hpp"

namespace tallycast::act {

struct ScriptRun {
  ScriptConfig script;
  /// Passed as they are, with no shell. Runs with the same first argument take place in order.
  std::vector<std::string> arguments;
  /// Its standard input. It need not read it.
  std::string input;
};

class Scripts {
 public:
  static constexpr std::size_t kMostAtOnce = 8;
  static constexpr std::size_t kMostWaiting = 8192;

  /// `on_failure` gets the cause when a script cannot start, fails or times out. It is not run again.
  explicit Scripts(std::function<void(const std::string&)> on_failure) : on_failure_(std::move(on_failure)) {}
  Scripts(const Scripts&) = delete;
  Scripts& operator=(const Scripts&) = delete;
  Scripts(Scripts&&) = delete;
  Scripts& operator=(Scripts&&) = delete;
  /// Kills those that still run.
  ~Scripts();

  /// Throws Error if too many are waiting.
  void queue(ScriptRun run);
  /// Reaps, kills and starts scripts. Call it often until idle().
  void turn(Time now);
  /// Only starts scripts, so any number of calls start at most kMostAtOnce.
  void start_waiting(Time now);
  /// By their first argument: whether a run is waiting, and whether a new one would have to.
  [[nodiscard]] bool is_waiting(const std::string& argument) const { return waiting_for_.contains(argument); }
  [[nodiscard]] bool would_wait(const std::string& argument) const;
  [[nodiscard]] bool idle() const { return waiting_.empty() && running_.empty(); }

 private:
  struct Running {
    ScriptRun run;
    pid_t pid = 0;
    Time deadline;
  };

  [[nodiscard]] bool is_running(const std::string& argument) const;
  void report(const std::string& cause) const;
  bool finished(const Running& running, Time now) const;

  std::function<void(const std::string&)> on_failure_;
  std::deque<ScriptRun> waiting_;
  std::multiset<std::string> waiting_for_;
  std::vector<Running> running_;
};

}  // namespace tallycast::act
