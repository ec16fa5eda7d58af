// Checksummed records, for a witness's files and a replica's spool. docs/wire.md has the layout.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/wire/bytes.hpp"
#include "protocol/wire/signer.hpp"

namespace tallycast {

inline constexpr std::uint32_t kDiskVersion = 1;

enum class RecordType : std::uint8_t {
  /// Starts every file: the disk version and the layout's digest.
  kFormat = 1,
  kUpdate,
  kPublisherLife,
  kWitnessLives,
  /// The vector up to which bodies may be dropped.
  kTrim,
  kImage,
};

struct Format {
  std::uint32_t version = 0;
  Digest layout{};
  static void fields(auto& io, auto& m) { io(m.version, m.layout); }
};

struct Record {
  static constexpr std::size_t kOverhead = 9;
  RecordType type{};
  Bytes payload;
};

void append_record(Buffer& out, RecordType type, Bytes payload);

/// Takes the next record off `file`. At a torn or corrupt one, or at the end, returns nothing and leaves `file` alone.
std::optional<Record> take_record(Bytes& file);

}  // namespace tallycast
