// Where traffic comes from. Each open_ function throws Error with the cause.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "detector/ingest/prefix.hpp"
#include "detector/ingest/tally.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// A source has no thread. It is pulled from Observer::on_tick, so its counts land in the tick whose span holds
/// their time, even after a pause. What came before the first pull belongs to no tick, and is skipped.
class Source {
 public:
  Source() = default;
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  Source(Source&&) = delete;
  Source& operator=(Source&&) = delete;
  virtual ~Source() = default;

  /// Counts the traffic up to `now` and flushes the tally. Never waits for traffic, and bad input never throws.
  virtual void pull(Time now, Tally& tally) = 0;
  /// True once a file has been read to its end.
  [[nodiscard]] virtual bool finished() const { return false; }
  /// What is wrong, such as a damaged file or a lost interface. Empty while all is well.
  [[nodiscard]] virtual std::string problem() const { return {}; }
};

struct ReplayOptions {
  /// pcap or pcapng.
  std::filesystem::path file;
  /// When the file's first frame passes. Absent: at the first pull. Clock is shared by a machine's processes.
  std::optional<Time> start;
  /// What to do if the first pull comes after `start`. True: skip the frames whose time has passed, as a restarted
  /// replica must, or it would count them twice. False: play the whole file from that pull.
  bool skip_missed = true;
  /// Keeps share number `share` of `shares`, by a hash of the source address. Frames without one go to share 0.
  std::uint32_t share = 0;
  std::uint32_t shares = 1;
};

/// Plays a capture file once, at its recorded pace.
std::unique_ptr<Source> open_replay(const ReplayOptions& options);

/// Captures what an interface receives, in promiscuous mode. Needs CAP_NET_RAW.
std::unique_ptr<Source> open_interface(const std::string& name);

struct SflowOptions {
  /// A numeric address and UDP port, as "192.0.2.1:6343" or "[2001:db8::1]:6343".
  std::string listen = "127.0.0.1:6343";
  /// Datagrams from other addresses are refused, since sFlow has no authentication. Empty: loopback only.
  std::vector<Prefix> exporters;
};

/// Receives sFlow version 5, and scales each flow sample by its own rate.
std::unique_ptr<Source> open_sflow(const SflowOptions& options);

}  // namespace tallycast::ingest
