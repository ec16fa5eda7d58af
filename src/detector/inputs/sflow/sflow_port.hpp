// What the samples of one sFlow data source show of the samples that never came.
#pragma once

#include <cstdint>
#include <optional>

#include "detector/inputs/pulse.hpp"
#include "detector/inputs/sflow.hpp"

namespace tallycast::detector {

/// A port may have a sampler for each direction. They may differ in their rates, and may or may not share their
/// numbers, their pool and their count of drops.
class SflowPort {
 public:
  /// Drops from before a port's first sample may be months old.
  explicit SflowPort(const FlowSample& first) : drops_(first.drops) {}

  struct News {
    /// The port numbers its samples, so this one's bytes are like no other's of this run.
    bool is_numbered = false;
    std::uint32_t drops = 0;
    /// How many of the port's samples have not come before this one.
    std::uint32_t skipped = 0;
  };
  News add(const FlowSample& sample, bool is_overtaken, Time now);
  /// Its samples have lately stood for fewer packets than its pool has counted.
  [[nodiscard]] const Lately& capped() const { return capped_; }
  /// Or for far more.
  [[nodiscard]] const Lately& exceeds() const { return exceeds_; }

  /// For the caller: how many gaps its datagrams' numbers had had by the port's last sample.
  std::uint64_t gaps = 0;

 private:
  /// A time in which the pool is compared with the packets that the samples stand for.
  struct Round {
    std::uint32_t first_pool = 0;
    Time may_end;
    std::uint64_t packets = 0;
  };

  void follow_pool(const FlowSample& sample, Time now);

  std::optional<std::uint32_t> sequence_;
  /// The same, but for samples that were overtaken.
  std::optional<std::uint32_t> in_order_;
  /// The highest count of drops, and when a sample last had it.
  std::uint32_t drops_;
  Lately drops_stated_;
  /// The largest rate, and when a sample last had it.
  std::uint32_t sparsest_ = 0;
  Time sparsest_seen_;
  std::uint32_t pool_ = 0;
  /// Where the pool was when it last stepped back. That may be the other sampler's.
  std::optional<std::uint32_t> higher_pool_;
  std::optional<Round> round_;
  Lately capped_;
  Lately exceeds_;
};

}  // namespace tallycast::detector
