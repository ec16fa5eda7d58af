// Keeps an actor's history whole, and dated like those of the other actors.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <thread>
#include <vector>

#include "detector/attacks/attack_history.hpp"
#include "detector/http/peers.hpp"

namespace tallycast::detector {

inline constexpr const char* kHistoryPath = "/v1/peer/history";
inline constexpr const char* kPacketsPath = "/v1/peer/sample";

/// An actor that starts, is newly chosen, or has been paused or cut off, copies what it lacks from the other replicas.
/// Every replica has one, since it may have been an actor. It has a thread of its own, and any thread may use it.
class HistoryKeeper {
 public:
  /// Throws as AttackHistory does.
  HistoryKeeper(std::uint16_t id, HttpPeers peers, std::function<std::vector<std::uint16_t>()> actors,
                const std::filesystem::path& folder);

  [[nodiscard]] std::uint16_t id() const { return id_; }
  AttackHistory& history() { return history_; }
  [[nodiscard]] const AttackHistory& history() const { return history_; }
  /// Turns a time of this node into one of the wall clock on which the first replicas agree.
  [[nodiscard]] Duration to_wall() const;
  /// The replicas that may have attacks which this one lacks.
  [[nodiscard]] std::set<std::uint16_t> unheard() const;
  /// For kHistoryPath: this node's clock, and with the parameter `after` the entries that follow that serial.
  [[nodiscard]] HttpResponse answer(const Request& request) const;

 private:
  void run(const std::stop_token& stop);
  /// Returns whether this replica now records every attack.
  bool follow_actors(bool was_paused);
  void catch_up(const std::stop_token& stop);
  void copy_from(NodeName replica, const std::stop_token& stop);
  /// Fetches the packets of copied entries, for about as long as a tick.
  void copy_packets();
  void compare_clocks();

  std::uint16_t id_;
  HttpPeers peers_;
  std::function<std::vector<std::uint16_t>()> actors_;
  AttackHistory history_;
  std::atomic<Duration> clock_behind_{};

  // The thread's own.
  /// The replicas to copy from. Beside the unheard ones, those may have been actors before this one started.
  std::set<std::uint16_t> uncopied_;
  /// By replica, the last serial that was copied.
  std::map<std::uint16_t, std::uint64_t> copied_;
  /// The replicas that may have packets of copied entries, each with the last own serial for which it was asked.
  std::map<std::uint16_t, std::uint64_t> lenders_;
  /// The actors, and former ones that are unheard.
  std::set<std::uint16_t> keepers_;
  /// When this replica last heard the switches.
  Time heard_ = Clock::now();

  mutable std::mutex mutex_;
  std::set<std::uint16_t> unheard_;
  /// A replica has asked for entries, so it may be one that has just come back.
  mutable bool was_asked_ = false;
  mutable std::condition_variable_any asked_;
  std::jthread thread_;
};

}  // namespace tallycast::detector
