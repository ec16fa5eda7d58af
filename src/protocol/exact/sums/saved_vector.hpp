// A vector of saved updates: what a witness's totals, or those of a replica that takes sums, consist of.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

class SavedVector {
 public:
  /// Where a vector lies relative to the two of a rollup.
  enum class Fit : std::uint8_t {
    /// Between them, so the rollup applies.
    kWithin,
    /// It lacks part of the first.
    kBehind,
    /// It has something that the second lacks.
    kBeyond,
  };

  /// An earlier state of a vector, kept as what has changed since, so that its size does not grow with past lives.
  struct Earlier {
    /// None stands for the empty vector.
    std::optional<std::uint64_t> digest;
    /// Where each stream that has moved stood then.
    std::map<std::pair<std::uint16_t, Life>, std::uint64_t> moved;
  };

  /// Zero for a stream that it has nothing of.
  [[nodiscard]] std::uint64_t number_of(const UpdateId& stream) const;
  /// Returns where the stream stood before.
  std::uint64_t advance(const UpdateId& to);
  /// This vector as it is now. Its holder must note each stream that moves.
  [[nodiscard]] Earlier remember() const { return {empty() ? std::nullopt : std::optional(digest())}; }

  /// Fills in the streams and the digests of a rollup from `earlier` to this one.
  void describe(const Earlier& earlier, RollupHead& head) const;
  [[nodiscard]] Fit fit(const RollupHead& head) const;

  [[nodiscard]] const VectorName& name() const { return name_; }
  /// False unless the two are near each other, and agree on which lives are the latest and where the others ended.
  [[nodiscard]] bool holds(const VectorName& other) const;

  /// Sorted.
  [[nodiscard]] std::vector<UpdateId> positions() const;
  [[nodiscard]] bool empty() const { return latest_.empty(); }
  /// The sum of weight * number over all streams, with the weights of a receipt's digest.
  [[nodiscard]] std::uint64_t digest() const { return name_.digest; }
  /// The sum of its numbers. A vector that covers another is at least as high.
  [[nodiscard]] std::uint64_t height() const { return height_; }

 private:
  struct Row {
    Life life{};
    std::uint64_t number = 0;
    std::uint64_t weight = 0;
  };

  [[nodiscard]] const Row* find(const UpdateId& stream) const;
  Row& open(const UpdateId& stream);

  /// By publisher: its latest life, if it has one.
  std::vector<Row> latest_;
  std::map<std::pair<std::uint16_t, Life>, Row> past_;
  VectorName name_;
  std::uint64_t height_ = 0;
};

}  // namespace tallycast
