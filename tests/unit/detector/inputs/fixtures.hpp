// Inputs that the ingest tests generate, and a tally whose totals they can read.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "detector/inputs/source.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/prefixes/prefix_table.hpp"

namespace tallycast {
inline std::ostream& operator<<(std::ostream& out, const Counts& counts) {
  return out << counts.bytes << " bytes in " << counts.packets << " packets";
}
}  // namespace tallycast

namespace tallycast::detector {

inline std::ostream& operator<<(std::ostream& out, const Prefix& prefix) { return out << prefix.to_string(); }

inline auto refuses(const std::string& cause) { return testing::ThrowsMessage<Error>(testing::HasSubstr(cause)); }

using Buffer = std::vector<std::uint8_t>;

Buffer join(std::initializer_list<Buffer> parts);
/// Big-endian.
Buffer halves(std::initializer_list<std::uint16_t> values);
Buffer words(std::initializer_list<std::uint32_t> values);
Address address(std::string_view text);
/// Only the header, of the destination's family, stating `ip_bytes`.
Buffer ip_header(std::string_view destination, std::uint16_t ip_bytes, std::uint32_t source = 0xC6336401);
/// A whole IP packet of that protocol.
Buffer carrying(std::string_view destination, std::uint8_t protocol, const Buffer& load);
Buffer ethernet(std::uint16_t type, const Buffer& payload);
/// As long as its header states.
Buffer ipv4_frame(std::string_view destination, std::uint16_t ip_bytes, std::uint32_t source = 0xC6336401);

/// Reads the text as a prefix file named "list".
PrefixList list_of(std::string_view text);
PrefixTable table_of(std::string_view text, std::uint32_t spare_keys = 0);
PrefixChange adding(std::string_view prefix);
PrefixChange retiring(std::string_view prefix);

/// The source's troubles, as "cause: sentence".
std::vector<std::string> troubles_of(const Source& source);

/// Polls for up to 30 s.
bool eventually(const std::function<bool()>& condition);
/// Empty if the program is not installed.
std::string find_program(std::string_view name);

struct RecordedFrame {
  Duration timestamp;
  Buffer bytes;
};

/// A folder that is removed at the end of the test.
class Scratch {
 public:
  Scratch();
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  Scratch(Scratch&&) = delete;
  Scratch& operator=(Scratch&&) = delete;
  ~Scratch();

  [[nodiscard]] std::filesystem::path path(std::string_view name) const { return folder_ / name; }
  [[nodiscard]] std::filesystem::path write(std::string_view name, std::string_view contents) const;
  [[nodiscard]] std::filesystem::path write_capture(const std::vector<RecordedFrame>& frames, int link_type = 1) const;

 private:
  std::filesystem::path folder_;
};

class Meter {
 public:
  explicit Meter(const PrefixTable& table)
      : table_(table), adder_(table.keys(), 1U << 16U), tally_(Matcher(table), adder_) {}

  TrafficTally& tally() { return tally_; }
  [[nodiscard]] const TrafficCounters& counters() const { return tally_.counters(); }
  /// Everything counted for the prefix so far.
  Counts total(std::string_view prefix);
  /// When each entry that total() has collected passed, and its packets.
  [[nodiscard]] const std::vector<std::pair<Period, std::uint64_t>>& passed() const { return passed_; }
  /// Pulls at the real time until the condition holds.
  bool pull_until(Source& source, const std::function<bool()>& condition);

 private:
  PrefixTable table_;
  Adder adder_;
  TrafficTally tally_;
  std::map<Key, Counts> totals_;
  std::vector<std::pair<Period, std::uint64_t>> passed_;
};

}  // namespace tallycast::detector
