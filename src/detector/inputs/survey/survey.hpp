// Listens to every sender, declared or not, so that declarations can be drafted. It has no I/O and no clock.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/inputs/ipfix/ipfix_decoder.hpp"
#include "detector/inputs/router.hpp"
#include "detector/inputs/survey/habits.hpp"

namespace tallycast::detector {

inline constexpr Duration kLongestSurvey = std::chrono::hours(1);

/// Anyone can send to a listener, so all that it keeps is bounded: about 70 MiB at most.
class RouterSurvey {
 public:
  static constexpr std::size_t kMostSenders = 4096;

  struct Datagram {
    ExportProtocol protocol{};
    Address from;
    std::uint16_t port = 0;
    Bytes bytes;
    bool is_declared = false;
  };
  struct Finding {
    ExportProtocol protocol{};
    /// Under sFlow it has the agent address, even if that is all zeros.
    Sender sender;
    std::uint64_t measurements = 0;
    /// Only sFlow gives it. It wraps after 49 days.
    std::optional<std::uint32_t> uptime_ms;
    RouterProposal proposal;
  };

  /// Forgets what it has found. Between surveys it only learns templates and options, which may come rarely.
  void begin(Time now, Duration length);
  void hear(const Datagram& datagram, Time now, absl::FunctionRef<bool(const Address&)> is_tracked);

  [[nodiscard]] std::vector<Finding> findings(Time now) const;
  /// Some sender has found no room since the survey began.
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }

 private:
  struct Heard {
    Time last;
    std::optional<std::uint32_t> uptime_ms;
    Habits habits;
    std::optional<FlowDecoder> decoder;
  };

  /// Null if there is no room.
  Heard* place_for(ExportProtocol protocol, const Sender& sender, Time now);
  void add(Heard& heard, const Measurement& measured, absl::FunctionRef<bool(const Address&)> is_tracked);

  static constexpr std::size_t kMostPorts = 65'536;

  Time until_;
  Measuring undeclared_;
  QuotaPool bytes_left_{.left = std::size_t{16} << 20U};
  QuotaPool sessions_left_{.left = 16'384};
  std::size_t ports_left_ = kMostPorts;
  std::map<std::pair<ExportProtocol, Sender>, Heard> heard_;
  Time next_clearing_;
  bool is_crowded_ = false;
};

}  // namespace tallycast::detector
