#include "detector/bans/order_store.hpp"

#include "detector/bans/stored.hpp"

namespace tallycast::detector {
namespace {

struct StoredOrders {
  static constexpr std::uint8_t kVersion = 1;
  /// The history in which it was written. In any other, it has come from a backup.
  ClusterId history{};
  /// An OrderSet, with its times since 1970.
  Bytes orders;
  static void fields(auto& io, auto& self) { io(self.history, self.orders); }
};

StoredOrders stored_in(const Cell& cell) { return decode_stored<StoredOrders>(cell.value, "the witnesses' orders"); }

}  // namespace

std::string moved_orders(const Cell& cell, ClusterId history) {
  if (cell.value.empty()) {
    return {};
  }
  StoredOrders stored = stored_in(cell);
  stored.history = stored.history == cell.history ? history : stored.history;
  return encode_stored(stored);
}

std::optional<OrderSet> OrderStore::exchange(OrderSet own, Time now, Duration wall) {
  const Duration to_wall = wall - now.time_since_epoch();
  own.shift(to_wall, Order::Dating::kFromRegister, Time::max());
  OrderSet held;
  const auto merge = [&](const Cell& cell) -> std::optional<std::string> {
    held = {};
    bool is_restored = false;
    if (!cell.value.empty()) {
      const StoredOrders stored = stored_in(cell);
      held = OrderSet::decode({reinterpret_cast<const char*>(stored.orders.data()), stored.orders.size()});
      is_restored = stored.history != cell.history;
    }
    if (is_restored) {
      const auto by_clock = static_cast<std::uint64_t>(wall / kStampUnit) << kIdBits;
      held.suspend_bans(std::max({by_clock, held.latest_stamp(), own.latest_stamp()}) + 1);
    }
    if (!held.merge(own) && !is_restored) {
      return std::nullopt;
    }
    const std::string bytes = held.encode();
    return encode_stored(
        StoredOrders{cell.history, {reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()}});
  };
  std::optional<Cell> cell = cells_->update(kOrdersCell, cached_, merge, kRegisterLimit);
  if (!cell) {
    return std::nullopt;
  }
  cached_ = std::move(*cell);
  // An order may have been given during the call.
  held.shift(-to_wall, Order::Dating::kFromRegister, now + kRegisterLimit);
  return held;
}

bool OrderStore::read(const std::function<void(OrderSet, bool is_restored)>& take) {
  std::optional<Cell> cell = cells_->read(kOrdersCell, cached_, kRegisterLimit / 2);
  if (!cell || (has_read_ && *cell == cached_)) {
    return cell.has_value();
  }
  if (cell->value.empty()) {
    take({}, false);
  } else {
    const auto [history, orders] = stored_in(*cell);
    take(OrderSet::decode({reinterpret_cast<const char*>(orders.data()), orders.size()}), history != cell->history);
  }
  cached_ = std::move(*cell);
  has_read_ = true;
  return true;
}

}  // namespace tallycast::detector
