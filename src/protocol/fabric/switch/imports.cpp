#include "protocol/fabric/switch/imports.hpp"

#include <algorithm>

namespace tallycast {

Imports::Imports(Context& context) : context_(&context) {
  for (std::size_t index = 0; index < context.cluster.switches.size(); ++index) {
    if (const NodeId other = node_id(Role::kSwitch, index); is_source(other)) {
      sources_.emplace_back(context, context.random(), other);
    }
  }
}

bool Imports::is_source(NodeId node) const {
  return role_of(node) == Role::kSwitch && !context_->places.same_region(context_->self, node);
}

void Imports::on_welcome(NodeId from, const Welcome& welcome, Time now) {
  if (const auto source = std::ranges::find(sources_, from, &Contact::node); source != sources_.end()) {
    source->on_welcome(welcome, now);
  }
}

Time Imports::poll(const Subscription& wanted, Time now) {
  Time next = kNever;
  for (Contact& source : sources_) {
    source.subscribe(wanted);
    next = std::min(next, source.poll(timers::kHelloInterval, now));
  }
  return next;
}

}  // namespace tallycast
