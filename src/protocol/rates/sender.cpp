#include "protocol/rates/sender.hpp"

#include <algorithm>
#include <utility>

#include "protocol/rates/frames.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// After the first sending and after the second. Three aggregators then make nine copies.
constexpr std::array<Duration, 2> kRepeatAfter{4ms, 12ms};
/// A lone flood goes at once. In a storm, this pause lets floods share frames, and keeps bursts within a socket's
/// buffer.
constexpr Duration kUrgentPause = 500us;
constexpr std::size_t kUrgentBurst = 32;
constexpr Duration kRegularPause = 2ms;
constexpr std::size_t kRegularBurst = 8;
/// In each queue. It holds a part for every subject that a meter can track.
constexpr std::size_t kMostParts = 4096;

}  // namespace

void RateSender::send(const RateReport& report, Time now) {
  if (report.coverage || report.survey) {
    lists_ += report.coverage ? 1 : 0;
    for (Buffer& bytes : rates::encode(report, now)) {
      regular_.push_back({std::move(bytes), now, now, lists_ % context_->cluster.switches.size()});
    }
    regular_.erase(regular_.begin(),
                   regular_.end() - static_cast<std::ptrdiff_t>(std::min(regular_.size(), kMostParts)));
  } else if (const auto [waiting, is_first] = risen_.try_emplace(report.variable, report); !is_first) {
    std::ranges::copy(report.peaks, std::back_inserter(waiting->second.peaks));
  }
}

void RateSender::queue_risen(Time now) {
  for (auto& [variable, report] : std::exchange(risen_, {})) {
    std::ranges::sort(report.peaks, std::greater<>(),
                      [](const RatePeak& peak) { return share_of(peak.proven, peak.limit.rate); });
    for (Buffer& bytes : rates::encode(report, now)) {
      urgent_.front().push_back({std::move(bytes), now, now});
    }
  }
}

std::size_t RateSender::send_due(std::size_t nth, std::size_t most, Time now) {
  std::deque<Part>& queue = urgent_.at(nth);
  std::size_t sent = 0;
  for (; sent < most && !queue.empty() && queue.front().due <= now; ++sent, queue.pop_front()) {
    Part& part = queue.front();
    transmit(part, switch_for(nth, now), nth == 0);
    if (nth < kRepeatAfter.size() && urgent_.at(nth + 1).size() < kMostParts) {
      urgent_.at(nth + 1).push_back({std::move(part.bytes), part.made, now + kRepeatAfter.at(nth)});
    }
  }
  return sent;
}

Time RateSender::poll(Time now) {
  if (now >= next_urgent_) {
    // What waits here can still be overtaken by a larger flood.
    if (urgent_.front().empty()) {
      queue_risen(now);
    }
    std::size_t sent = 0;
    for (std::size_t nth = 0; nth < urgent_.size(); ++nth) {
      sent += send_due(nth, kUrgentBurst - sent, now);
    }
    next_urgent_ = sent > 0 ? now + kUrgentPause : next_urgent_;
  }
  if (now >= next_regular_ && !regular_.empty()) {
    for (std::size_t sent = 0; sent < kRegularBurst && !regular_.empty(); ++sent, regular_.pop_front()) {
      transmit(regular_.front(), switch_for(regular_.front().way, now), false);
    }
    next_regular_ = now + kRegularPause;
  }
  Time urgent = risen_.empty() ? kNever : now;
  for (const std::deque<Part>& queue : urgent_) {
    urgent = std::min(urgent, queue.empty() ? kNever : queue.front().due);
  }
  return std::min(std::max(urgent, next_urgent_), regular_.empty() ? kNever : next_regular_);
}

NodeId RateSender::switch_for(std::size_t nth, Time now) const {
  const std::size_t own = context_->id_of(context_->self) % context_->cluster.switches.size();
  NodeId through = node_id(Role::kSwitch, own);
  for (std::size_t step = link_->usable(own, now) ? 1 : 0; step <= nth; ++step) {
    through = link_->after(through, now);
  }
  return through;
}

void RateSender::transmit(const Part& part, NodeId through, bool is_news) {
  rates::RatesFrame frame{.part = part.bytes};
  const std::size_t switches = context_->cluster.switches.size();
  for (std::size_t step = 0; step < switches && frame.anchors.size() < rates::kMostAnchors; ++step) {
    const Stamp latest = link_->latest(node_id(Role::kSwitch, (index_of(through) + step) % switches));
    if (const std::optional<Time> shown = link_->earliest(latest.epoch, latest.time_us)) {
      // A report from before the switch started has no time on its clock.
      if (const Duration time = std::chrono::microseconds(latest.time_us) + (part.made - *shown); time >= Duration{}) {
        frame.anchors.push_back({latest.epoch, static_cast<std::uint64_t>(time / 1us)});
      }
    }
  }
  if (frame.anchors.empty()) {
    return;
  }
  if (is_news) {
    context_->send(through, rates::RatesMessage<Kind::kRates>{frame}, kRatesTopic);
  } else {
    context_->send(through, rates::RatesMessage<Kind::kRateList>{frame}, kRateListTopic);
  }
}

}  // namespace tallycast
