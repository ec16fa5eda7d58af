// The packets of one actor's attacks, as pcap files of a bounded size in all.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// The subjects of attacks' packets.
inline std::string packets_to_victim(const Prefix& victim) { return "victim " + victim.to_string(); }
inline std::string packets_to_prefix(const Prefix& tracked) { return "prefix " + tracked.to_string(); }
inline constexpr const char* kPacketsOfSum = "sum";

struct PacketRoom {
  std::size_t files = 0;
  std::size_t bytes = std::size_t{512} << 20U;
  /// Of the files that the disk has yet to take.
  std::size_t bytes_in_memory = std::size_t{32} << 20U;
};

/// The oldest attacks' files give way. A thread of its own writes them, so that a slow disk delays no ban, and writes
/// those of a long attack ever more rarely. The destructor waits for it to catch up. Any thread may use it.
class PacketStore {
 public:
  /// Of the files in `folder`, it keeps those whose serial `has_record`. With no folder it has only its memory.
  PacketStore(std::filesystem::path folder, const PacketRoom& room,
              const std::function<bool(std::uint64_t)>& has_record);

  /// Replaces the packets of the attack with this serial. Its `subject` never changes.
  void put(std::uint64_t serial, const std::string& subject, std::string pcap);

  /// A name that no other attack's packets have at any actor, or an empty text.
  [[nodiscard]] std::string name_of(std::uint64_t serial) const;
  /// Empty if it has none of that name.
  [[nodiscard]] std::string read(const std::string& name) const;
  /// Whether the disk has taken enough for more files to be put at leisure.
  [[nodiscard]] bool keeps_up() const;
  /// Why the files are not up to date, or empty.
  [[nodiscard]] std::string problem() const;

 private:
  struct File {
    /// As in "17-5f0c2a9e-victim_192.0.2.7_32".
    std::string name;
    std::size_t bytes = 0;
    /// How long the next change waits for later ones.
    Duration wait = std::chrono::seconds(1);
  };
  struct Unwritten {
    std::shared_ptr<const std::string> pcap;
    Time due;
  };

  [[nodiscard]] std::filesystem::path path_of(const std::string& name) const { return folder_ / (name + ".pcap"); }
  void forget_unwritten(std::uint64_t serial);
  void make_room();
  void keep_folder(const std::stop_token& stop);
  /// It unlocks while it uses the disk. Throws what the file system does.
  void write_due(std::unique_lock<std::mutex>& lock, Time now);

  std::filesystem::path folder_;
  PacketRoom room_;
  std::uint32_t run_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  /// Both are by serial.
  std::map<std::uint64_t, File> files_;
  std::map<std::uint64_t, Unwritten> unwritten_;
  std::size_t bytes_ = 0;
  std::size_t bytes_in_memory_ = 0;
  std::string problem_;
  /// The writer's own: the names that are on the disk.
  std::map<std::uint64_t, std::string> written_;
  std::jthread writer_;
};

}  // namespace tallycast::detector
