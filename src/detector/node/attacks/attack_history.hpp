// One actor's list of attacks, which outlasts its restarts.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/node/attacks/attack_search.hpp"
#include "detector/node/attacks/history_file.hpp"
#include "detector/node/attacks/packet_store.hpp"

namespace tallycast::service {

/// Each alert has an entry, and so has each of its victims.
inline constexpr std::size_t kEntriesKept = 2 * kAttacksKept;
/// A field of the entry of an alert that has victims. If it is true, their entries say all, and the alert's is not
/// shown.
inline constexpr const char* kExplained = "explained";

/// The file has a line for each change of an attack, and is written anew when most of its lines are outdated.
/// A thread of its own writes it, so that a slow disk delays no ban. The destructor waits for that thread to catch up.
/// Any thread may call packets(), newest() and problem(). The rest is for one.
class AttackHistory {
 public:
  /// With no folder it keeps no file. Attacks that the file leaves active end when they were last written.
  /// A file that cannot be read is left alone until it can. Throws Error if it is a later release's.
  explicit AttackHistory(const std::filesystem::path& folder);

  /// A number for a new attack.
  std::uint64_t next_serial() { return ++last_serial_; }
  /// `attack` has the fields of an alert.
  void put(std::uint64_t serial, const Json& attack);
  /// False once later attacks have taken its place.
  [[nodiscard]] bool would_keep(std::uint64_t serial) const { return last_serial_ - serial < kEntriesKept; }

  /// By the same serials.
  [[nodiscard]] PacketStore& packets() const { return *packets_; }

  /// JSON texts, newest first. Beyond the count come their explained alerts, and earlier parts that restarts cut short.
  [[nodiscard]] std::vector<std::string> newest(const AttackSearch& search) const;
  /// Why the files are not up to date, or empty.
  [[nodiscard]] std::string problem() const;

 private:
  struct Entry {
    explicit Entry(const Json& attack);

    std::string text;
    /// Its prefix, or the name of its sum, and its victim.
    std::string subject;
    AttackPlace place;
    bool is_interrupted = false;
    bool is_explained = false;
  };

  /// False if the file cannot be read.
  bool load();
  void keep(std::uint64_t serial, Entry entry);
  void keep_file(const std::stop_token& stop, bool is_loaded);
  /// Throws Error unless these attacks are now in the file.
  void write(const std::set<std::uint64_t>& serials);

  HistoryFile file_;
  Time next_rewrite_;
  std::uint64_t last_serial_ = 0;
  std::unique_ptr<PacketStore> packets_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::uint64_t, Entry> attacks_;
  std::set<std::uint64_t> unwritten_;
  std::string problem_;
  std::optional<Time> busy_since_;
  std::optional<Time> damage_found_;
  std::jthread writer_;
};

/// Makes one list, newest first, of several actors' lists. Attacks on one prefix and victim whose times overlap are the
/// same one, unless most actors saw the first of them end in between.
std::vector<Json> merge_attacks(std::vector<Json> attacks);

}  // namespace tallycast::service
