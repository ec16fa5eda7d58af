// What one sender's measurements suggest for its declaration. Nothing is ever counted by it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/inputs/ipfix/ipfix_record.hpp"
#include "detector/inputs/measuring.hpp"

namespace tallycast::detector {

/// The value of a key that could not be found out. No cluster file with it is accepted.
inline constexpr std::string_view kUntold = R"("?")";

struct RouterProposal {
  /// The keys of an [[exporter]], each with its value in TOML.
  std::map<std::string, std::string> keys;
  /// Whole sentences, on what was not sure.
  std::vector<std::string> notes;
  /// By border port, the lowest hashes of its flows. Two ports that see the same traffic tend to share some.
  std::map<std::uint32_t, std::set<std::uint32_t>> flows;
};

class Habits {
 public:
  /// Of the traffic of a measurement.
  enum class Course : std::uint8_t { kToTracked, kFromTracked, kOther };

  /// `ports_left` is how many more ports all senders together may have.
  void add(const Measurement& measured, Course course, std::size_t& ports_left);
  /// Each is for one that has been added, and gives what only its protocol has.
  void note_frame(std::uint32_t bytes) { largest_frame_ = std::max(largest_frame_, bytes); }
  void note_record(const FlowRecord& record);
  void note_unread() { has_unread_ = true; }

  [[nodiscard]] std::uint64_t measurements() const { return measurements_; }
  [[nodiscard]] RouterProposal propose(bool is_sflow) const;

 private:
  struct Port {
    /// Of the traffic to tracked prefixes, by MeasuredWay.
    std::array<std::uint64_t, 4> ways{};
    bool lacks_outputs = false;
    std::uint64_t to_tracked = 0;
    std::uint64_t from_tracked = 0;
    std::set<std::uint32_t> flows;
  };

  /// Gives the ports that it has chosen.
  std::vector<std::uint32_t> propose_border(RouterProposal& proposal) const;
  void propose_samples(const std::vector<std::uint32_t>& border, RouterProposal& proposal) const;
  void propose_sampling(bool has_flows, RouterProposal& proposal) const;
  void propose_timeout(RouterProposal& proposal) const;

  std::uint64_t measurements_ = 0;
  std::map<std::uint32_t, Port> ports_;
  bool lacks_ports_ = false;
  StatedRate rate_;
  std::uint32_t largest_frame_ = 0;
  bool has_flows_ = false;
  bool has_unread_ = false;
  bool has_surplus_ = false;
  Duration oldest_{};
  /// The greatest common divisor of its flows' packets, and how often those have differed from the last.
  std::uint64_t factor_ = 0;
  std::uint64_t changes_ = 0;
  std::uint64_t last_count_ = 0;
};

}  // namespace tallycast::detector
