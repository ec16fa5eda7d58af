// One actor's list of attacks, which outlasts its restarts.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "detector/attacks/attack_parts.hpp"
#include "detector/attacks/attack_search.hpp"
#include "detector/attacks/history_file.hpp"
#include "detector/attacks/packet_store.hpp"

namespace tallycast::detector {

/// Each alert has an entry, and so has each of its victims.
inline constexpr std::size_t kEntriesKept = 2 * kAttacksKept;

/// The file has a line for each change of an attack, and is written anew when most of its lines are outdated.
/// A thread of its own writes it, so that a slow disk delays no ban. The destructor waits for that thread to catch up.
/// Any thread may use it.
class AttackHistory {
 public:
  /// With no folder it keeps no file. Attacks that the file leaves active end when they were last written.
  /// A file that cannot be read is left alone until it can. Throws Error if it is a later release's.
  explicit AttackHistory(const std::filesystem::path& folder);

  /// A number for a new attack.
  std::uint64_t next_serial() { return ++last_serial_; }
  /// `attack` has the fields of an alert.
  void put(std::uint64_t serial, const Json& attack) { put({{serial, attack}}); }
  /// By serial. They reach readers and the file together, since one may hide another that it explains.
  void put(const std::map<std::uint64_t, Json>& attacks);
  /// False once later attacks have taken its place.
  [[nodiscard]] bool would_keep(std::uint64_t serial) const;
  /// The field "actions" of an entry, which is empty if there is no such entry.
  [[nodiscard]] Json actions_of(std::uint64_t serial) const;
  void add_actions(std::uint64_t serial, const Json& actions);
  /// Cuts the active attacks short, as a restart does.
  void interrupt_all();
  /// Adds those of another replica's entries that say more than its own. Any that are active end at `now`.
  void copy(std::span<Json> entries, WallTime now);

  /// By the same serials.
  [[nodiscard]] PacketStore& packets() const { return *packets_; }
  /// The packets of this name, which may be a copy of another replica's. Empty if it has none.
  [[nodiscard]] std::string packets_named(const std::string& name) const;
  /// By serial, the names of the packets that it lacks of the first so many copied entries after a serial.
  [[nodiscard]] std::map<std::uint64_t, std::string> lacking_packets(std::uint64_t after, std::size_t most) const;

  /// JSON texts, newest first. Beyond the count come their explained alerts, and their other parts around restarts.
  [[nodiscard]] std::vector<std::string> newest(const AttackSearch& search) const;
  struct Page {
    std::vector<std::string> texts;
    /// The serial of the last.
    std::uint64_t last = 0;
  };
  /// The entries that follow a serial. If it has yet to give that one out, as after a lost folder, the first entries.
  [[nodiscard]] Page page(std::uint64_t after, std::size_t most) const;
  /// False while its file cannot be read.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  /// Why the files are not up to date, or empty.
  [[nodiscard]] std::string problem() const;

 private:
  struct Entry {
    explicit Entry(const Json& attack);

    std::string text;
    AttackPlace place;
    Stretch stretch;
    std::uint64_t id = 0;
    std::string actions;
    /// Only a copy has this. It is empty if the original has no packets.
    std::optional<std::string> sample;
    bool is_interrupted = false;
    bool is_explained = false;
  };

  /// False if the file cannot be read.
  bool load();
  void keep(std::uint64_t serial, Entry entry);
  [[nodiscard]] std::string sample_of(std::uint64_t serial, const Entry& entry) const;
  [[nodiscard]] std::string text_of(std::uint64_t serial) const;
  /// Adds the entries that the merging of these needs.
  void add_related(std::set<std::uint64_t>& serials) const;
  void keep_file(const std::stop_token& stop);
  /// Throws Error unless these attacks are now in the file.
  void write(const std::set<std::uint64_t>& serials);

  HistoryFile file_;
  std::atomic<bool> is_loaded_ = false;
  Time next_rewrite_;
  std::atomic<std::uint64_t> last_serial_ = 0;
  std::unique_ptr<PacketStore> packets_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::uint64_t, Entry> attacks_;
  /// The same by their starts. The oldest gives way.
  std::map<std::pair<WallTime, std::uint64_t>, const Entry*> by_start_;
  std::set<std::uint64_t> unwritten_;
  std::string problem_;
  std::optional<Time> busy_since_;
  std::optional<Time> damage_found_;
  std::jthread writer_;
};

}  // namespace tallycast::detector
