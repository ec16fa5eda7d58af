// What a witness tells a block of publishers: the stamps of their latest updates, and how far each disk has them.
#pragma once

#include <array>
#include <span>

#include "protocol/wire/messages.hpp"

namespace tallycast {

/// It rests on no earlier one, so a lost digest needs no repair.
struct BlockDigest {
  static constexpr Kind kKind = Kind::kDigest;
  /// All but `rows`.
  static constexpr std::size_t kOverhead = 30;
  /// What a row says of a witness's disk is the word of the life that is named here.
  WitnessLives lives{};
  /// One bit for each witness that has recovered, and that the sender hears.
  std::uint8_t present = 0;
  /// Updates come faster than the ways to two witnesses carry them.
  bool is_crowded = false;
  Bytes rows;
  static void fields(auto& io, auto& m) { io(m.lives, m.present, m.is_crowded, m.rows); }
};

struct NumberedStamp {
  std::uint64_t number = 0;
  Stamp stamp;
};

/// It concerns the newest life of a publisher that the sender knows. One with many stamps has several rows.
struct DigestRow {
  /// So many fit the smallest datagram, whatever they are.
  static constexpr std::size_t kMaxStamps = 32;
  std::uint16_t publisher = 0;
  Life life{};
  /// By witness: how far its disk had this life while it knew of no later one.
  std::array<std::uint64_t, kWitnesses> disks{};
  /// As a StampWriter leaves them.
  Bytes stamps;

  void append_to(Buffer& rows) const;
  /// Takes the first row off `rows`, or with a `publisher` all up to that one's next. Nothing if there is none, or if
  /// it is malformed.
  static std::optional<DigestRow> take(Bytes& rows, std::optional<std::uint16_t> publisher = {});
};

/// Codes each stamp by how it differs from the one before, which takes two or three bytes within a tick.
class StampWriter {
 public:
  explicit StampWriter(Buffer& out) : out_(&out) {}
  /// The numbers must rise.
  void add(const NumberedStamp& next);

 private:
  Buffer* out_;
  NumberedStamp last_;
};

class StampReader {
 public:
  explicit StampReader(Bytes stamps) : in_(stamps) {}
  /// Nothing at the end, or where the bytes are malformed.
  std::optional<NumberedStamp> next();

 private:
  Reader in_;
  NumberedStamp last_;
};

}  // namespace tallycast
