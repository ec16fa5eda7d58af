// Checksummed records, for a witness's files. docs/internals/wire.md has the layout.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/history.hpp"
#include "protocol/wire/identity.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {

inline constexpr std::uint32_t kDiskVersion = 9;

enum class RecordType : std::uint8_t {
  /// Starts every file.
  kFormat = 1,
  kUpdate,
  kPublisherLife,
  kWitnessLives,
  /// The vector up to which bodies may be dropped.
  kTrim,
  /// An image, or its last part.
  kImage,
  kImagePart,
  /// Ends each write to a log.
  kSynced,
  /// One cell of the register.
  kCell,
  /// Starts each write to a log. See witness/log_file.hpp.
  kWrite,
  /// A Fence. The folder holds all that was saved with the help of any earlier life of that witness.
  kSeal,
};

/// A life that two witnesses have given the third. See witness/seal.hpp.
struct Fence {
  std::uint8_t witness = 0;
  Life life{};
  bool operator==(const Fence&) const = default;
  static void fields(auto& io, auto& m) { io(m.witness, m.life); }
};

struct Format {
  std::uint32_t version = 0;
  Digest layout{};
  /// None in version 1.
  ClusterId cluster{};
  /// Cluster::name. None before version 4.
  std::vector<char> name;
  /// A folder's logs count up from 1, and a checkpoint has the number of the first that follows it. Zero before
  /// version 4.
  std::uint64_t log = 0;
  /// Empty before version 5.
  History history;
  /// As in Tuning. Not recorded before version 8.
  std::uint64_t counters_start = 0;
  [[nodiscard]] bool has_start() const { return version > 7; }
  static void fields(auto& io, auto& m) {
    io(m.version, m.layout);
    if (m.version > 1) {
      io(m.cluster);
    }
    if (m.version > 3) {
      io(m.name, m.log);
    }
    if (m.version > 4) {
      io(m.history);
    }
    if (m.has_start()) {
      io(m.counters_start);
    }
  }
};

/// What was durable before this record was written.
struct Synced {
  /// Of this file, in versions 2 to 4. It tells damage to saved data from a write that a crash tore. Later it is zero,
  /// since a file may hold such records of an earlier log.
  std::uint64_t bytes = 0;
  /// Whether the folder has had a checkpoint. Only its own witness's flag is read.
  WitnessSet checkpointed{};
  static void fields(auto& io, auto& m) { io(m.bytes, m.checkpointed); }
};

struct Record {
  static constexpr std::size_t kOverhead = 9;
  RecordType type{};
  Bytes payload;
};

/// `room` has exactly its size.
void put_record(std::span<std::uint8_t> room, RecordType type, Bytes payload);
void append_record(Buffer& out, RecordType type, Bytes payload);
/// Takes as many records as it needs, since a record's length has only 32 bits.
void append_image(Buffer& out, Bytes image);
/// The same, but passes each record to `write`.
void write_image(Bytes image, const std::function<void(Bytes record)>& write);

/// Takes the next record off `file`. At a torn or corrupt one, or at the end, returns nothing and leaves `file` alone.
std::optional<Record> take_record(Bytes& file);

/// The last whole kSynced record in bytes that follow damage, where the bounds of records are unknown.
std::optional<Synced> find_last_synced(Bytes damaged);

}  // namespace tallycast
