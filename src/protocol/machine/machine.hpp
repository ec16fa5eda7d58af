// The boundary between the protocol and the world. The runtime and the simulator each implement the world's side.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "protocol/machine/frames.hpp"
#include "protocol/wire/bytes.hpp"
#include "protocol/wire/frame.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

inline constexpr Time kNever = Time::max();
/// Before any real time, and far enough from the limit to do arithmetic on.
inline constexpr Time kLongAgo{-std::chrono::hours(24 * 365)};

/// A machine that asks to be polled this soon has long work in hand, which should give way to others.
inline constexpr Duration kAtLeisure = std::chrono::microseconds(1);

/// Datagrams laid end to end. Each has `segment` bytes, except that the last may have fewer.
struct Train {
  Buffer bytes;
  std::size_t segment = 0;

  [[nodiscard]] std::size_t datagrams() const { return (bytes.size() + segment - 1) / segment; }
  /// The kernel's limits on one send with segmentation offload.
  static std::size_t most_datagrams(std::size_t segment) { return std::min<std::size_t>(64, 65'000 / segment); }
};

/// A switch's egress queues, in the order in which they are served. Frames keep their order only within one.
enum class TrafficClass : std::uint8_t {
  /// Echoes and receipts, or in the fast lane rates. They are few, and someone is waiting for each.
  kPrompt,
  /// Updates and the receipts that go with them, or signals.
  kUpdates,
  /// Rollups, or repeats of rates. They are many, and can wait.
  kBulk,
};

/// Trains that go, in order, to each of some ports.
struct Fanout {
  std::shared_ptr<const std::vector<NodeId>> ports;
  std::vector<Train> trains;
  TrafficClass traffic_class = TrafficClass::kPrompt;
};

/// Sending never blocks, and may lose, repeat or reorder anything.
class Network {
 public:
  virtual void send(NodeId to, Bytes datagram) = 0;
  virtual void multicast(Fanout fanout) = 0;
  virtual ~Network() = default;
};

/// What follows the records that could be read from a file.
enum class Ending : std::uint8_t {
  kClean,
  /// A write that may never have ended.
  kTorn,
  /// A write that was durable, and is no longer whole.
  kDamaged,
  /// More of the same file.
  kMore,
};

/// One write to a log: whole records, then updates that each become one, and more records.
struct LogWrite {
  Buffer first;
  Frames updates;
  Buffer last;
};

/// A witness's folder: one checkpoint, and the segments of log written since. No call waits for the device.
/// When a sync or a checkpoint ends, the machine is polled.
class Disk {
 public:
  /// At start: passes the checkpoint, empty if there is none, and then each segment in order, in pieces of whole
  /// records. Appends go to a new one.
  /// Returns false if the device could not read all of a file, the last segment has been deleted, or the files are
  /// copies.
  virtual bool read(const std::function<void(Bytes file, Ending ending)>& take) = 0;
  /// Appends and syncs. Only while not syncing(). An empty write leaves no log, and only tries the disk and its room.
  virtual void append(LogWrite write) = 0;
  [[nodiscard]] virtual bool syncing() const = 0;
  /// The room that the appends to this segment take, which is more than their records.
  [[nodiscard]] virtual std::size_t segment_bytes() const = 0;
  /// Later appends go to a new segment. Only while not syncing() or checkpointing().
  virtual void next_segment() = 0;
  /// Replaces the checkpoint atomically, and then drops the segments before the current one. The file has `records`,
  /// and then those of the image.
  virtual void checkpoint(Buffer records, std::shared_ptr<const Buffer> image) = 0;
  [[nodiscard]] virtual bool checkpointing() const = 0;
  /// A file has been deleted, replaced or cut short since it was written, so no write that has ended since counts. The
  /// machine is polled when this is found. It holds until next_segment(), which then starts the folder afresh.
  [[nodiscard]] virtual bool has_lost_files() const = 0;
  /// Empty, or what an operator is told once the disk is of no more use. A write that failed stays "syncing" or
  /// "checkpointing" for good.
  [[nodiscard]] virtual std::string failure() const = 0;
  virtual ~Disk() = default;
};

/// One node's protocol, with no socket, thread, file or clock of its own.
class Machine {
 public:
  /// The datagrams of a train are all shown here before the first is received, so that their cache misses overlap.
  virtual void anticipate(Bytes /*train*/, std::size_t /*segment*/) const {}
  /// `now` must have been read after the datagram arrived.
  virtual void receive(NodeId from, Bytes datagram, Time now) = 0;
  /// Call after each batch of datagrams, and by the time that it returns. Waiting input comes before timers, so that
  /// a node that was paused does not take its own absence for another's.
  virtual Time poll(Time now) = 0;
  /// While this holds, frames for which can_wait() is true need not wake it. They must still be received before its
  /// next poll, each with the time at which it came.
  [[nodiscard]] virtual bool dozes() const { return false; }
  [[nodiscard]] virtual NodeStatus status(Time now) const = 0;
  virtual ~Machine() = default;
};

}  // namespace tallycast
