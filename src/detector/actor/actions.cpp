#include "detector/actor/actions.hpp"

#include <utility>

#include "detector/actor/actor.hpp"
#include "detector/bans/stored.hpp"
#include "detector/bans/told_orders.hpp"

namespace tallycast::detector {

Actions::Actions(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call)
    : actor_(std::make_unique<Actor>(replica, id, std::move(settings), std::move(call))) {
  actor_->start();
}

Actions::~Actions() = default;

void Actions::reconfigure(ActionSettings settings) {
  actor_->reconfigure(std::move(settings));
  actor_->start();
}

void Actions::take(Sightings sightings) { actor_->take(std::move(sightings)); }
CommandResult Actions::carry_out(const Command& command) { return actor_->carry_out(command); }
std::optional<std::string> Actions::exchange(const std::string& text) { return actor_->exchange(decode(text)); }
std::shared_ptr<const std::vector<Ban>> Actions::bans() const { return actor_->bans(); }
std::optional<BanList> Actions::list() const { return actor_->list(); }
std::string Actions::tell_orders(std::string_view known) const { return actor_->tell_orders(known); }
Time Actions::exemption_end(const Prefix& prefix) const { return actor_->exemption_end(prefix); }
bool Actions::is_in_touch() const { return actor_->is_in_touch(); }

std::vector<Metric> Actions::metrics() const { return actor_->report().metrics(); }
std::vector<std::string> Actions::problems() const { return actor_->report().problems(); }

std::string Actions::Actor::tell_orders(std::string_view known) {
  Lock lock(mutex_);
  const std::uint64_t edition = born_.time_since_epoch().count() + board().orders_serial();
  if (known == std::to_string(edition)) {
    return {};
  }
  const OrderSet orders = board().orders();
  const bool is_current = board().is_caught_up();
  lock.unlock();
  const std::string bytes = orders.encode();
  return encode_stored(ToldOrders{edition,
                                  Clock::now().time_since_epoch().count(),
                                  is_current,
                                  {reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()}});
}

}  // namespace tallycast::detector
