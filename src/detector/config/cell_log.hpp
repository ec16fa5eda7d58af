// Bytes in a register that only grow at their end, and of which a reader fetches only what is new.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/control/register.hpp"

namespace tallycast::detector {

using PieceId = std::array<std::uint8_t, 12>;

/// One node's copy of such a log. Copies share their memory.
///
/// The *head* cell holds the last few kilobytes, and the digests of the *pieces* before them. A piece lies in a cell
/// that is named after its place, and is written before a head names it. So one swap appends any amount. The cells
/// after the last piece belong to whoever has last changed the head, who overwrites what failed attempts left there.
class CellLog {
 public:
  using Cells = std::vector<std::pair<std::string, Cell>>;

  explicit CellLog(std::string name) : name_(std::move(name)) {}
  /// The inverse of cells(). Throws Error unless they are a whole log.
  explicit CellLog(const Cells& cells);

  [[nodiscard]] const Cell& head() const { return head_; }
  [[nodiscard]] Buffer bytes() const;
  /// The pieces, and last the head, even if that was never written.
  [[nodiscard]] Cells cells() const;

  /// Becomes what the register has, in whatever history. Each call to the register may take `limit`. If one is not
  /// answered, it returns false and stays as it was. Throws Error for a log that it cannot understand.
  [[nodiscard]] bool refresh(ControlRegister& from, Duration limit);
  /// Has the next refresh fetch the head whatever its version. Versions recur if folders are put back by hand.
  void forget_head() { head_ = {}; }
  /// The version that appending so many bytes would give the head.
  [[nodiscard]] std::uint64_t version_after(std::size_t more) const;
  /// Changes this copy only if the outcome is kDone. Throws Error if the register is full.
  [[nodiscard]] Swap::Outcome append(ControlRegister& to, Bytes more, Duration limit);

 private:
  struct Piece {
    std::string name;
    PieceId id;
    std::shared_ptr<const std::string> value;
  };
  using Fetch = std::function<std::optional<std::vector<Cell>>(std::span<const std::string> names)>;

  bool become(Cell head, const Fetch& fetch);
  Swap claim(ControlRegister& to, std::size_t pieces, Duration limit) const;
  Swap write_piece(ControlRegister& to, const Cell& claim, const std::string& name, Bytes piece, Duration limit) const;

  std::string name_;
  Cell head_;
  std::vector<Piece> pieces_;
};

inline Bytes bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string text_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace tallycast::detector
