// Leaves out the records of keys that are too light in their region to matter to the world's sum.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/fast/meter/reception.hpp"
#include "protocol/fast/meter/sum_keys.hpp"

namespace tallycast::rates {

/// Half of a signal's records are of such keys. Each would take a row and a cell, in memory that no cache holds.
/// Here a key has a byte for each span of four bins, and a record is left out only if all its spans have room for it.
/// Keys that share a bucket only pass sooner. A heavy key keeps its bucket full, and so loses nothing.
class Trickles {
 public:
  /// No window of any key lacks more than this part of a region's share of the limit. It is what signals' cuts leave of
  /// the margin of the weakest flood that is promised a flag.
  static constexpr float kCutPart = 0.018F;

  explicit Trickles(Touch touch) : pages_(kPagesKept * kBuckets, touch) {}

  /// Both must outlive their use.
  void set_table(const Table& table, const SumKeys& sum_keys);
  /// These keys pass however light they are.
  void show(std::span<const Key> keys);
  /// The common clock has started anew.
  void forget() { numbers_ = {}; }

  /// The records that count, valid until the next call.
  Bytes pass(const Piece& piece);

 private:
  static constexpr unsigned kBucketBits = 15;
  static constexpr std::size_t kBuckets = std::size_t{1} << kBucketBits;
  /// A page has eight spans of each bucket. These cover all the dates that a meter accepts.
  static constexpr std::size_t kPagesKept = 26;

  static std::uint32_t bucket_of(Key key) { return (raw(key) * 0x9E37'79B1U) >> (32 - kBucketBits); }
  /// Null if a later page has its place.
  std::uint64_t* open(std::uint64_t number);
  /// Fills in `loads_`.
  void weigh(const Slice& slice, float share);

  const Table* table_ = nullptr;
  const SumKeys* sum_keys_ = nullptr;
  /// By Table::windows: the part of a full bucket that a whole window's limit is, in a region that has all replicas.
  std::array<float, kMaxWindows> fullness_{};
  std::bitset<kBuckets> shown_;
  /// By number, modulo their count.
  std::array<std::uint64_t, kPagesKept> numbers_{};
  Pages<std::uint64_t> pages_;
  /// For each record in hand. A load has a byte for each span that it reaches, or is zero if it must pass.
  std::vector<float> units_;
  std::vector<std::uint64_t> loads_;
  /// The positions of those that have a load.
  std::vector<std::uint32_t> light_;
  Buffer passed_;
};

}  // namespace tallycast::rates
