// What a witness tells the aggregators about its disk.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/state/streams.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Numbers the changes of the disk's vector, so that a report need hold only what its asker has not yet seen.
class DiskReports {
 public:
  explicit DiskReports(Context& context) : context_(&context) {}

  void on_synced(const std::vector<Stream*>& streams);
  /// Only while the witness's word counts.
  void serve(NodeId to, const Frame& query, const WitnessLives& lives);

 private:
  struct Change {
    std::uint64_t version = 0;
    Mark mark;
  };

  /// Keeps only each stream's last change.
  void compact();

  Context* context_;
  /// Oldest first.
  std::vector<Change> changes_;
  std::size_t compacted_size_ = 0;
  std::uint64_t version_ = 0;
  // Kept for their memory.
  DiskReport report_;
  Buffer bytes_;
};

}  // namespace tallycast
