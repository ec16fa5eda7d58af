#include "runtime/escrow.hpp"

#include <algorithm>
#include <ranges>

#include "runtime/replica_driver.hpp"

namespace tallycast {
namespace {

void empty_adders(ReplicaDriver& driver) {
  driver.ticks().end_tick();
  driver.collect();
}

}  // namespace

void Escrow::hold(std::span<const Key> keys) const {
  const auto held = driver_->lock();
  for (const Key key : keys) {
    driver_->escrowed().try_emplace({variable_, key});
  }
}

void Escrow::release(std::span<const Key> keys) const {
  const auto held = driver_->lock();
  for (const Key key : keys) {
    if (const auto kept = driver_->escrowed().extract({variable_, key}); kept && kept.mapped() != Counts{}) {
      const Entry entry{key, kept.mapped()};
      driver_->machine().add(variable_, std::span(&entry, 1));
    }
  }
}

void Escrow::discard(std::span<const Key> keys) const {
  if (keys.empty()) {
    return;
  }
  const auto held = driver_->lock();
  empty_adders(*driver_);
  for (const Key key : keys) {
    driver_->escrowed().erase({variable_, key});
  }
}

bool Escrow::has_counts() const {
  const bool is_stopping = driver_->is_stopping();
  const auto held = driver_->lock();
  const auto has_some = [this] {
    return std::ranges::any_of(driver_->escrowed() | std::views::values,
                               [](const Counts& counts) { return counts != Counts{}; });
  };
  if (!is_stopping && !driver_->escrowed().empty() && !has_some()) {
    empty_adders(*driver_);
  }
  return has_some();
}

}  // namespace tallycast
