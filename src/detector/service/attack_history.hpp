// One actor's list of attacks, which outlasts its restarts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "detector/service/json.hpp"

namespace tallycast::service {

inline constexpr std::size_t kAttacksKept = 10'000;

/// The file has a line for each change of an attack, and is written anew when most of its lines are outdated.
/// Any thread may call newest() and problem(). The rest is for one.
class AttackHistory {
 public:
  /// With no folder it keeps no file. Attacks that the file leaves active end when they were last written.
  /// Throws Error if the file is a later release's.
  explicit AttackHistory(const std::filesystem::path& folder);

  /// A number for a new attack.
  std::uint64_t next_serial() { return ++last_serial_; }
  /// `attack` has the fields of an alert. It reaches the file at the next flush().
  void put(std::uint64_t serial, const Json& attack);
  void flush();

  /// JSON texts, newest first.
  [[nodiscard]] std::vector<std::string> newest(std::size_t count) const;
  /// Why the file is not up to date, or empty.
  [[nodiscard]] std::string problem() const;

 private:
  void load();
  void rewrite();

  std::filesystem::path file_;
  std::uint64_t last_serial_ = 0;
  std::string unwritten_;
  std::size_t lines_ = 0;
  /// The file may end in half a line, or lack some.
  bool damaged_ = true;

  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::string> attacks_;
  std::string problem_;
};

/// Makes one list, newest first, of several actors' lists. Attacks on one prefix whose times overlap are the same one.
std::vector<Json> merge_attacks(std::vector<Json> attacks);

}  // namespace tallycast::service
