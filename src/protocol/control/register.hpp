// The few things that a cluster must agree on, as named cells that one shard's witnesses hold.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire/frame.hpp"

namespace tallycast {

inline constexpr std::size_t kMaxCellNameBytes = 96;
/// Anything larger goes into cells that are written once, and one more that names them.
inline constexpr std::size_t kMaxCellBytes = std::size_t{4} << 20U;
/// In one shard. A name that has been written counts for good.
inline constexpr std::size_t kMaxCells = 8192;
inline constexpr std::size_t kMaxRegisterBytes = std::size_t{64} << 20U;

struct Cell {
  /// The history of the witnesses that answered. A restore begins another, in which versions may recur.
  ClusterId history{};
  /// Each change adds one. A cell that was never written has version 0 and no value.
  std::uint64_t version = 0;
  std::string value;
  friend bool operator==(const Cell&, const Cell&) = default;
};

struct Swap {
  enum class Outcome : std::uint8_t {
    /// The value is on two disks.
    kDone,
    /// The cell is not the expected one. An attempt that was cut short may be among the changes that led to it.
    kConflict,
    /// Two witnesses did not answer in time. The change may still take effect.
    kUnknown,
  };
  Outcome outcome = Outcome::kUnknown;
  /// The cell as it now is, unless the outcome is unknown.
  Cell cell;
};

/// Each cell is linearizable by itself. A call needs two witnesses and no switch, and blocks for at most `limit`
/// and travel(). Any thread may call, except those that run a node's lanes. A call that would pass a limit
/// throws Error.
class ControlRegister {
 public:
  /// Nothing if two witnesses did not answer. The value does not travel again while the cell equals `cached`, so
  /// every node can afford to poll a few cells.
  [[nodiscard]] virtual std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) = 0;
  /// Many cells, each as read() gives it. Nothing once `limit` has passed with none of them answered.
  [[nodiscard]] virtual std::optional<std::vector<Cell>> read_all(std::span<const std::string> names, Duration limit) {
    std::vector<Cell> cells;
    for (const std::string& name : names) {
      std::optional<Cell> cell = read(name, {}, limit);
      if (!cell) {
        return std::nullopt;
      }
      cells.push_back(*std::move(cell));
    }
    return cells;
  }
  /// Sets the value if the cell still has the history and version of `expected`.
  [[nodiscard]] virtual Swap swap(std::string_view name, const Cell& expected, std::string value, Duration limit) = 0;
  /// What the way to witnesses in other regions may add to one call.
  [[nodiscard]] virtual Duration travel() const { return {}; }
  virtual ~ControlRegister() = default;

  /// Gives the value that a cell should have, or nothing if it is right already.
  using Change = std::function<std::optional<std::string>(const Cell&)>;

  /// Applies `change` until no other caller gets in between, and returns the resulting cell. `change` may be shown its
  /// own earlier work, and must then give nothing. An empty result is an unknown outcome.
  [[nodiscard]] std::optional<Cell> update(std::string_view name, const Cell& cached, const Change& change,
                                           Duration limit);
};

}  // namespace tallycast
