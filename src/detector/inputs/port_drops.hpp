// Frames that a port loses before any capture can see them, such as those over its MTU.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

namespace tallycast::ingest {

/// One thread looks at the kernel's counters, and the one that reads the capture turns them into losses.
class PortDrops {
 public:
  struct Counters {
    /// Damaged, too long for the card, or missed by it.
    std::uint64_t errors = 0;
    /// These include frames that were captured, and that no protocol of the host then wanted.
    std::uint64_t dropped = 0;
  };
  struct Growth {
    Counters own;
    /// At the ports that pass their frames on to it.
    std::uint64_t below = 0;
  };

  /// `devices` are the captured interface, which has that index, and the ports below it.
  void look(std::uint32_t index, std::span<const std::string> devices);

  /// What the looks since the last call have found. Call it before the capture is emptied, and settle() after, so
  /// that every captured frame that the counters include has been noted.
  std::optional<Growth> take();
  /// For each captured frame that the kernel may count as dropped.
  void note_unwanted() { ++unwanted_; }
  /// The frames that were lost.
  std::uint64_t settle(const Growth& growth);

 private:
  /// By interface, at the last look.
  std::map<std::uint32_t, Counters> last_;
  std::mutex mutex_;
  std::optional<Growth> growth_;
  std::uint64_t unwanted_ = 0;
  /// Some of those that were noted before the last settle() came after its look.
  std::uint64_t unwanted_before_ = 0;
};

}  // namespace tallycast::ingest
