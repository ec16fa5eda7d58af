#include "runtime/api/control_register.hpp"

#include "runtime/threads/driver.hpp"

namespace tallycast {

ControlRegister& register_of(const Node& node, std::uint8_t shard) { return driver_of(node).register_client(shard); }

std::optional<Cell> ControlRegister::update(std::string_view name, const Cell& cached, const Change& change,
                                            Duration limit) {
  const Time deadline = Clock::now() + limit;
  std::optional<Cell> cell = read(name, cached, limit);
  while (cell) {
    std::optional<std::string> value = change(*cell);
    if (!value) {
      break;
    }
    Swap result = swap(name, *cell, std::move(*value), deadline - Clock::now());
    if (result.outcome == Swap::Outcome::kUnknown) {
      return std::nullopt;
    }
    cell = std::move(result.cell);
    if (result.outcome == Swap::Outcome::kDone) {
      break;
    }
  }
  return cell;
}

}  // namespace tallycast
