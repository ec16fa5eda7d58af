#include "detector/actor/actions.hpp"

#include <utility>

#include "detector/actor/actor.hpp"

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
Time Actions::exemption_end(const Prefix& prefix) const { return actor_->exemption_end(prefix); }
bool Actions::is_in_touch() const { return actor_->is_in_touch(); }

std::vector<Metric> Actions::metrics() const { return actor_->report().metrics(); }
std::vector<std::string> Actions::problems() const { return actor_->report().problems(); }

}  // namespace tallycast::detector
