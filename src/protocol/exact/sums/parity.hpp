// Spare pages, from which a replica rebuilds the pages of a rollup that it has lost. docs/internals/wire.md has the
// code.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "protocol/wire/bytes.hpp"

namespace tallycast {

/// A Reed-Solomon code. Pages are dealt to groups in turn, so a run of losses is spread over all of them. A group can
/// lose as many of its pages and spares as it has spares. The spares are numbered on from the last page.
class Parity {
 public:
  static constexpr std::uint8_t kMostSpares = 192;

  /// `spares` is for each group.
  Parity(std::uint32_t pages, std::uint8_t spares);
  /// With enough spares that hardly any group fails when this share is lost. Zero gives none.
  static Parity for_loss(std::uint32_t pages, double loss);

  [[nodiscard]] std::uint32_t pages() const { return pages_; }
  [[nodiscard]] std::uint8_t spares() const { return spares_; }
  [[nodiscard]] std::uint32_t with_spares() const { return pages_ + (groups_ * spares_); }
  [[nodiscard]] std::uint32_t groups() const { return groups_; }
  /// For a page or a spare.
  [[nodiscard]] std::uint32_t group_of(std::uint32_t index) const {
    return (index < pages_ ? index : index - pages_) % groups_;
  }
  [[nodiscard]] std::uint32_t pages_in(std::uint32_t group) const { return (pages_ + groups_ - 1 - group) / groups_; }

  /// Call once for each page. `spares` has all of them in order, and they start empty.
  void add(std::uint32_t page, Bytes bytes, std::vector<Buffer>& spares) const;
  /// Gives the group's lost pages, with zeros after each. `held` gives a page or a spare, or nothing for one that is
  /// lost. At least pages_in() must be there.
  [[nodiscard]] std::map<std::uint32_t, Buffer> rebuild(std::uint32_t group,
                                                        const std::function<Bytes(std::uint32_t)>& held) const;

 private:
  [[nodiscard]] std::uint8_t factor(std::uint32_t spare, std::uint32_t page) const;

  std::uint32_t pages_;
  std::uint8_t spares_;
  std::uint32_t groups_;
};

}  // namespace tallycast
