// A replica's sources of traffic.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "detector/ingest/source.hpp"
#include "detector/ingest/tally.hpp"
#include "detector/service/settings.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::service {

/// Starts a capture at `start` on every replica that waits for `file`.
void write_start_file(const std::filesystem::path& file, Time start);

/// pull() belongs to the replica's thread, and report() to any. The rest are for one other thread at a time.
class Inputs {
 public:
  /// Opens this replica's sources. Throws Error for one that cannot be opened.
  Inputs(const Settings& settings, std::uint16_t id, const Replica& replica);

  /// Counts by `table` from now on. Nothing is counted before the first call.
  void use(const ingest::PrefixTable& table);
  /// Opens the captures whose start file has appeared, and the interfaces that were deleted and are back.
  void poll();
  void pull(Time now);
  /// Null for a replica with no input. Only after use(), and then for any thread.
  [[nodiscard]] const ingest::Sampler* sampler() const { return tally_ ? &tally_->sampler() : nullptr; }
  /// Adds the counters and problems of the sources. `limit` is the default one, which their samples must be able to
  /// prove.
  void report(NodeStatus& status, const RateLimit& limit) const;

 private:
  struct WaitingReplay {
    std::filesystem::path start_file;
    ingest::ReplayOptions options;
  };

  void reopen_lost_interfaces();

  const Replica* replica_;
  Variable traffic_;
  /// Null for a replica with no input, which then needs no matcher either.
  Adder* adder_ = nullptr;
  std::vector<WaitingReplay> waiting_;
  /// By place in `sources_`.
  std::map<std::size_t, InputSpec> interfaces_;
  Time next_reopening_;
  // These change only inside Replica::exclusively.
  std::vector<std::unique_ptr<ingest::Source>> sources_;
  std::optional<ingest::Tally> tally_;
};

}  // namespace tallycast::service
