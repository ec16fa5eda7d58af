// Where traffic comes from. Each open_ function throws Error with the cause.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "detector/inputs/pulse.hpp"
#include "detector/inputs/router.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/inputs/tunnel_watch.hpp"
#include "detector/inputs/unwrapper.hpp"
#include "detector/packets/capture_way.hpp"
#include "detector/packets/drop_table.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Why a source's traffic is not all counted.
struct InputTrouble {
  /// A constant, for a metric's label. Empty if nothing is lost.
  std::string_view cause;
  std::string sentence;
  /// A flood could pass unseen now, so bans must wait. A fault that is past, or only skews rates, is just reported.
  bool blinds = true;
};

/// The one cause that hides no flood. It may only show one that never was.
inline constexpr std::string_view kLongerHold = "sflow_hold";

/// Turns the kernel's timestamps, which are of the wall clock, into Clock's time. Make one for each pull.
class Stamps {
 public:
  Stamps();
  /// Empty for a time that is yet to come, which shows that the wall clock has been set back.
  std::optional<Time> time_of(Duration stamp);

 private:
  Time epoch_;
  Time now_;
};

struct ExporterOptions;

/// Dates what it counts by when that passed, so it may be pulled at any time. What came before the first pull is
/// skipped. For one thread at a time.
class Source {
 public:
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  Source(Source&&) = delete;
  Source& operator=(Source&&) = delete;
  virtual ~Source() = default;

  /// Counts the traffic up to `now` and flushes the tally. Never waits for traffic, and bad input never throws.
  void pull(Time now, TrafficTally& tally);
  /// These three hold from the next pull. The source keeps what has arrived, and what it knows of its exporters.
  void set_inside(const Mirror& inside) {
    if (inside != unwrapper_.mirror()) {
      unwrapper_ = Unwrapper(inside);
    }
  }
  /// For an interface: how long it may go without tracked traffic.
  void set_silent_after(Duration span) {
    arrivals_.set_patience(span);
    matches_.set_patience(span);
  }
  /// For a listener, whose protocol and address must stay the same.
  virtual void set_options(const ExporterOptions& /*options*/) {}
  /// For an interface that passes between two sources: one counts the frames that the kernel stamped before this time
  /// of the wall clock, and the other all the rest, even those before its first pull. It reports a lapse
  /// unless the handover is seamless.
  virtual void end_at(Duration /*stamp*/) {}
  virtual void begin_at(Duration /*stamp*/, bool /*is_seamless*/) {}
  /// Whether drop() has any effect. If it has none and is given rules, troubles() says why.
  [[nodiscard]] virtual bool can_drop() const { return false; }
  /// For one thread at a time, while another may pull. It makes no system call.
  virtual void drop(const DropTable& /*table*/) {}
  /// Adds the drops among the packets that were pulled since the last call.
  virtual void take_drops(DropCounts& /*counts*/) {}
  /// As of the last pull. Empty while all is well.
  [[nodiscard]] std::vector<InputTrouble> troubles() const;
  /// A pull is worth making when one of these can be read, or at the time that is due.
  [[nodiscard]] virtual std::vector<int> descriptors() const { return {}; }
  [[nodiscard]] virtual Time due() const { return Time::max(); }
  /// Checks settings that take long to ask for. Another thread may pull meanwhile.
  virtual void tend() {}
  /// After its last pull.
  virtual void close(TrafficTally& /*tally*/) {}
  /// True once a file has been read to its end.
  [[nodiscard]] virtual bool finished() const { return false; }
  /// True once an interface has been deleted or renamed. Only a new source can read one that takes its name.
  [[nodiscard]] virtual bool lost() const { return false; }
  /// The most packets that one sample stands for. It holds between samples, however rare they are.
  [[nodiscard]] virtual std::uint32_t sampling() const { return 1; }
  /// How long the intervals of a flood that begins now would be.
  [[nodiscard]] virtual Duration interval(Time /*now*/) const { return {}; }

 protected:
  /// `name` is as in "the interface mirror0".
  Source(std::string name, Mirror inside) : name_(std::move(name)), unwrapper_(std::move(inside)) {}

  virtual void read(Time now, TrafficTally& tally) = 0;
  virtual void add_troubles(Time now, std::vector<InputTrouble>& troubles) const = 0;

  [[nodiscard]] Unwrapper& unwrapper() { return unwrapper_; }
  /// For a source of frames. One of samples judges each exporter by itself.
  void add_if_unreadable(std::vector<InputTrouble>& troubles) const;
  [[nodiscard]] const std::string& name() const { return name_; }
  /// Whether frames or samples have stopped coming, or never began.
  [[nodiscard]] bool silent() const { return arrivals_.overdue(now_); }

 private:
  std::string name_;
  Unwrapper unwrapper_;
  Time now_;
  Legibility legibility_;
  Pulse arrivals_;
  Pulse matches_;
  std::uint64_t unmatched_in_a_row_ = 0;
  TunnelWatch tunnels_;
  Losses dropped_;
  /// Of the packets that have not been judged yet.
  std::uint64_t round_packets_ = 0;
  std::uint64_t round_overstated_ = 0;
  Lately overstated_;
  Lately claimed_;
  Lately hearsay_;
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
  Mirror inside;
};

/// Plays a capture file once, at its recorded pace.
std::unique_ptr<Source> open_replay(const ReplayOptions& options);

/// Captures what an interface receives, in promiscuous mode. Needs CAP_NET_RAW. With CAP_NET_ADMIN it also stops the
/// interface from merging packets, and with CAP_BPF and CAP_PERFMON too it needs no rings. `was_lost` says that it
/// takes the place of a source that had stopped. It is lost at once if it gains a port of which `is_read` holds, before
/// it has counted any frame from there.
std::unique_ptr<Source> open_interface(const std::string& name, const Mirror& inside = {}, bool was_lost = false,
                                       std::function<bool(const std::string&)> is_read = {},
                                       CaptureWay way = CaptureWay::kAuto);

/// The interfaces that one host's replicas read.
struct HostInterfaces {
  std::vector<std::string> names;
  /// The tunnel that an input looks inside, for those that have one.
  std::map<std::string, Mirror> insides;

  /// As overlap_among().
  [[nodiscard]] std::string overlap() const;
};

/// Says which two of these interfaces see the same packets, as a bridge and its port do. Empty if none.
std::string overlap_among(std::span<const std::string> interfaces, const std::map<std::string, Mirror>& insides = {});

struct ExporterOptions {
  ExportProtocol protocol = ExportProtocol::kSflow;
  /// A numeric address and UDP port, as "192.0.2.1:6343" or "[2001:db8::1]:6343".
  std::string listen = "127.0.0.1:6343";
  /// Datagrams from any other are refused.
  std::shared_ptr<const Routers> routers = std::make_shared<const Routers>();
  Mirror inside;
};

/// Receives sFlow version 5.
std::unique_ptr<Source> open_sflow(const ExporterOptions& options);

/// Receives IPFIX and NetFlow 9 and 5, and gives each record the interval in which its packets passed.
std::unique_ptr<Source> open_ipfix(const ExporterOptions& options);

inline std::unique_ptr<Source> open_listener(const ExporterOptions& options) {
  return options.protocol == ExportProtocol::kSflow ? open_sflow(options) : open_ipfix(options);
}

}  // namespace tallycast::detector
