#include "detector/inputs/router.hpp"

#include <fmt/format.h>

#include <utility>

namespace tallycast::detector {

std::string Sender::to_string() const {
  return agent ? fmt::format("{} (agent {})", from.to_string(), agent->to_string()) : from.to_string();
}

const Router* Routers::add(Router router) {
  const Router* earlier = named(router.name);
  for (const Sender& sender : router.senders) {
    earlier = earlier != nullptr ? earlier : find(sender);
  }
  if (earlier != nullptr) {
    return earlier;
  }
  for (const Sender& sender : router.senders) {
    by_sender_.emplace(sender, all_.size());
  }
  by_name_.emplace(router.name, all_.size());
  all_.push_back(std::move(router));
  return nullptr;
}

const Router* Routers::find(const Sender& sender) const {
  const Router* found = nullptr;
  each_overlapping(by_sender_, sender, [&](const auto& entry) { found = &all_[entry.second]; });
  return found;
}

const Router* Routers::named(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : &all_[found->second];
}

}  // namespace tallycast::detector
