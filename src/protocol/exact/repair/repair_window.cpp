#include "protocol/exact/repair/repair_window.hpp"

#include <algorithm>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Updates on their way over one link.
constexpr std::uint64_t kLeastWindow = 32;
constexpr std::uint64_t kUsualWindow = 512;
constexpr std::uint64_t kMostWindow = 1024;
/// Publishers slow down for witnesses, which leaves room on their links. So these shrink less far for a
/// queue, and not at all for loss: at 15%, a smaller window repairs more slowly than the holes come.
constexpr std::uint64_t kLeastAtService = 256;
constexpr std::size_t kSamples = 8;
constexpr std::size_t kMostUntimed = 256;
constexpr Duration kLeastMargin = 1ms;

bool lacks_much(const RepairWindow::Request& request) { return 4 * request.arrived < 3 * request.updates; }

}  // namespace

RepairWindow::RepairWindow(const Context& context, const SwitchLink& link)
    : context_(&context), link_(&link), size_(kUsualWindow), carried_(kUsualWindow) {}

/// One slow peer says little about the next, so the slowest quarter of the answers is left out. Answers are too rare to
/// show that a slow spell has ended, but the switch's are not.
Duration RepairWindow::timeout() const {
  const Duration of_link = link_->timeout();
  const Duration usual = sorted_.empty() || context_->backlogged
                             ? of_link
                             : std::min((sorted_[sorted_.size() * 3 / 4] * 3 / 2) + kLeastMargin, 3 * of_link);
  return std::clamp(timers::kMostBackoff, usual, usual * (1U << std::min(strikes_ / 2, 6U)));
}

/// The answers may date from a slow spell that is over, which the switch's timeout has forgotten.
Duration RepairWindow::disorder() const {
  const Duration spread = sorted_.empty() ? Duration{} : sorted_[sorted_.size() / 2] - sorted_.front();
  return std::min({spread + (kLeastMargin / 2), timeout(), link_->timeout()});
}

void RepairWindow::add(const Request& request) {
  if (!recent_.empty() && request.sent - sampled_at_ > timers::kRepairPathRemembered) {
    recent_.clear();
    sorted_.clear();
    size_ = carried_ = kUsualWindow;
  }
  open_.push_back(request);
  awaited_ += request.updates;
}

std::optional<RepairWindow::Request> RepairWindow::on_update(NodeId from, Time now) {
  const auto request = std::ranges::find(open_, from, &Request::to);
  const auto lacks_it = [&](const Short& one) {
    return one.request.to == from && (request == open_.end() || request->sent >= one.ended);
  };
  if (const auto ended = std::ranges::find_if(short_, lacks_it); ended != short_.end()) {
    ++ended->request.arrived;
    if (!lacks_much(ended->request)) {
      grow(ended->request.updates);
      short_.erase(ended);
    }
    return std::nullopt;
  }
  if (request == open_.end()) {
    return std::nullopt;
  }
  request->heard = now;
  if (++request->arrived < request->updates) {
    return std::nullopt;
  }
  await_end(*request);
  return close(request, request->updates, now);
}

std::optional<RepairWindow::Request> RepairWindow::on_gone(NodeId from, Time now) {
  const auto request = std::ranges::find(open_, from, &Request::to);
  if (request == open_.end()) {
    return std::nullopt;
  }
  await_end(*request);
  return close(request, request->arrived, now);
}

std::optional<RepairWindow::Request> RepairWindow::on_answered(const Answered& answer, Time now) {
  if (const auto late = std::ranges::find(untimed_, answer.tag, &Request::tag); late != untimed_.end()) {
    sample(*late, now);
    untimed_.erase(late);
    return std::nullopt;
  }
  const auto found = std::ranges::find(open_, answer.tag, &Request::tag);
  if (found == open_.end()) {
    return std::nullopt;
  }
  sample(*found, now);
  return close(found, answer.sent, now);
}

void RepairWindow::await_end(const Request& request) {
  if (untimed_.size() == kMostUntimed) {
    untimed_.pop_front();
  }
  untimed_.push_back(request);
}

RepairWindow::Request RepairWindow::close(const std::deque<Request>::iterator& found, std::uint64_t sent, Time now) {
  const Request request = *found;
  open_.erase(found);
  strikes_ = 0;
  // Answers that wait in this node's own socket say nothing about the path.
  const bool queued = !context_->backlogged && !sorted_.empty() &&
                      sorted_[(sorted_.size() - 1) / 2] > (2 * quickest_.least()) + timers::kMostQueueing;
  Request served = request;
  served.updates = sent;
  if (queued) {
    shrink(request, true, now);
  } else if (lacks_much(served)) {
    short_.push_back({served, now, now + std::min((now - request.sent) / 2, timers::kMostQueueing)});
  } else {
    grow(request.arrived);
  }
  awaited_ -= request.updates;
  return request;
}

/// A replica in another region lies some way beyond its switches.
Time RepairWindow::overdue_at(const Request& request, Duration timeout) const {
  const Duration distance = link_->distance(request.to);
  return std::max(request.heard, request.sent + distance + (distance / 4)) + timeout;
}

void RepairWindow::sample(const Request& request, Time now) {
  const Duration round_trip = std::max(now - request.sent - link_->distance(request.to), Duration{});
  if (recent_.size() == kSamples) {
    recent_.pop_front();
  }
  recent_.push_back(round_trip);
  sorted_.assign(recent_.begin(), recent_.end());
  std::ranges::sort(sorted_);
  quickest_.observe(round_trip, now);
  sampled_at_ = now;
}

void RepairWindow::grow(std::uint64_t arrived) {
  if (size_ < carried_) {
    size_ = std::min(size_ + arrived, carried_);
  } else if (size_ < kUsualWindow || 2 * awaited_ > size_ * depth_) {
    size_ = std::min(size_ + ((arrived + 3) / 4), kMostWindow);
  }
}

/// Once for all requests that were on their way together.
void RepairWindow::shrink(const Request& request, bool queued, Time now) {
  if (request.sent >= shrunk_at_) {
    if (size_ > kLeastWindow && (queued || request.arrived > 0)) {
      carried_ = std::min(carried_, size_ / 2);
    }
    const std::uint64_t at_service = queued ? kLeastAtService : size_;
    size_ = std::max(size_ / 2, role_of(context_->self) == Role::kReplica ? kLeastWindow : at_service);
    shrunk_at_ = now;
  }
}

std::vector<RepairWindow::Request> RepairWindow::expire(Time now, Duration queue) {
  std::erase_if(short_, [&](const Short& one) {
    if (now >= one.until && lacks_much(one.request)) {
      shrink(one.request, false, now);
    }
    return now >= one.until;
  });
  std::vector<Request> ended;
  if (open_.empty()) {
    return ended;
  }
  const auto overdue = [&, wait = timeout() + queue](const Request& request) {
    return overdue_at(request, wait) <= now;
  };
  std::ranges::copy_if(open_, std::back_inserter(ended), overdue);
  std::erase_if(open_, overdue);
  for (const Request& request : ended) {
    strikes_ += request.sent >= shrunk_at_ ? 1 : 0;
    shrink(request, false, now);
    awaited_ -= request.updates;
    await_end(request);
  }
  return ended;
}

Time RepairWindow::due(Duration queue) const {
  const Duration wait = open_.empty() ? Duration{} : timeout() + queue;
  Time first = kNever;
  for (const Request& request : open_) {
    first = std::min(first, overdue_at(request, wait));
  }
  return first;
}

}  // namespace tallycast
