// One face for the C++ and the C library, so that the same clients drive both.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tallycast/replica.hpp"

namespace history {

inline constexpr double kLimitPps = 1e6;

/// Adds to a key on one thread.
using Add = std::function<void(tallycast::Key, std::uint64_t packets, std::optional<tallycast::Period>)>;

class Api {
 public:
  virtual std::future<tallycast::PublishResult> publish(std::span<const tallycast::Entry> entries) = 0;
  virtual std::optional<tallycast::Reading> read(std::span<const tallycast::Key> keys, bool local) = 0;
  virtual Add make_adder() = 0;
  virtual bool ready() = 0;
  /// True if all that was added is saved.
  virtual bool stop() = 0;

  virtual ~Api() = default;
};

std::unique_ptr<Api> open_cpp(const std::filesystem::path& file, std::uint16_t id, tallycast::RateCallback on_rates);
/// Its adders take no spans, its publishes wait, and it hears no rates.
std::unique_ptr<Api> open_c(const std::filesystem::path& file, std::uint16_t id);
/// Meters for the replicas until `wait` returns.
void run_aggregator(const std::filesystem::path& file, std::uint16_t id, const std::function<void()>& wait);

}  // namespace history
