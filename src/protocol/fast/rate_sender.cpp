#include "protocol/fast/rate_sender.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/rates/frames.hpp"

namespace tallycast {
namespace {

/// In each queue. It holds a part for every subject that a meter can track.
constexpr std::size_t kMostParts = 4096;
/// They usually fill two frames.
constexpr std::size_t kMostRepeated = 48;

double size_of(const RatePeak& peak) { return share_of(peak.proven, peak.limit.rate); }

}  // namespace

void RateSender::Queue::push(const RateReport& report, std::optional<std::size_t> list_number, Time now) {
  for (Buffer& bytes : rates::encode(report, now)) {
    parts.push_back({std::move(bytes), now, list_number});
  }
  parts.erase(parts.begin(), parts.end() - static_cast<std::ptrdiff_t>(std::min(parts.size(), kMostParts)));
}

void RateSender::send(const RateReport& report, Time now) {
  if (report.coverage || report.survey) {
    lists_made_ += report.coverage ? 1 : 0;
    lists_.push(report, lists_made_, now);
  } else if (RateReport& waiting = rises_[report.variable].waiting; waiting.peaks.empty()) {
    waiting = report;
  } else {
    std::ranges::copy(report.peaks, std::back_inserter(waiting.peaks));
  }
}

void RateSender::queue_rises(Rises& rises, Time now) {
  std::vector<RatePeak>& peaks = rises.waiting.peaks;
  if (peaks.empty()) {
    return;
  }
  std::ranges::sort(peaks, std::greater<>(), size_of);
  news_.push(rises.waiting, {}, now);
  for (RatePeak& peak : peaks | std::views::take(kMostRepeated)) {
    // The next list brings them, and twice as many rises fit a frame without.
    peak.ingresses.resize(peaks.size() > 1 ? 0 : peak.ingresses.size());
    rises.recent.emplace_back(std::move(peak), now + timers::kRepeatedFor);
  }
  peaks.clear();
  repeat_due_ = std::min(repeat_due_, now + timers::kRepeatInterval);
}

void RateSender::repeat(Rises& rises, Time now) {
  if (rises.recent.empty()) {
    return;
  }
  std::ranges::stable_sort(rises.recent, std::greater<>(), [](const auto& rise) { return size_of(rise.first); });
  rises.recent.resize(std::min(rises.recent.size(), kMostRepeated));
  RateReport report = rises.waiting;
  report.peaks.clear();
  for (const auto& [peak, until] : rises.recent) {
    report.peaks.push_back(peak);
  }
  std::vector<Part> parts;
  for (Buffer& bytes : rates::encode(report, now)) {
    parts.push_back({std::move(bytes), now});
  }
  transmit(parts, Kind::kRatesAgain, 0, now);
  transmit(parts, Kind::kRatesAgain, 1, now);
  // The last repeat goes to all, for the sake of a replica that has lost nothing before.
  const auto ends = [now](const auto& rise) { return rise.second < now + (timers::kRepeatInterval / 2); };
  if (std::erase_if(rises.recent, ends) > 0) {
    const std::size_t own = index_of(context_->self);
    transmit(parts, own == 0 ? Kind::kRates : Kind::kRatesLater, own, now);
  }
  repeat_due_ = now + timers::kRepeatInterval;
}

Time RateSender::send_burst(Queue& queue, Time now) {
  if (now >= queue.next && !queue.parts.empty()) {
    std::vector<Part> burst;
    for (; burst.size() < queue.burst && !queue.parts.empty(); queue.parts.pop_front()) {
      burst.push_back(std::move(queue.parts.front()));
    }
    if (const std::optional<std::size_t> list_number = burst.front().list_number) {
      transmit(burst, Kind::kRatesLater, *list_number, now);
    } else {
      // Any two of three aggregators wake a replica through both of its switches.
      const std::size_t own = index_of(context_->self);
      const bool wakes_twice = context_->cluster.aggregators.size() < 3 || own % 3 == 2;
      transmit(burst, Kind::kRates, own, now);
      transmit(burst, wakes_twice ? Kind::kRates : Kind::kRatesLater, own + 1, now);
    }
    queue.next = now + queue.pause;
  }
  return queue.parts.empty() ? kNever : queue.next;
}

Time RateSender::poll(Time now) {
  const bool repeats = now >= repeat_due_;
  repeat_due_ = repeats ? kNever : repeat_due_;
  const bool has_room = news_.parts.empty() && now >= news_.next;
  bool waits = false;
  for (auto& [variable, rises] : rises_) {
    if (repeats) {
      repeat(rises, now);
    }
    if (has_room) {
      queue_rises(rises, now);
    }
    waits = waits || !rises.waiting.peaks.empty();
  }
  const Time next = std::min({send_burst(news_, now), send_burst(lists_, now), repeat_due_});
  return waits ? std::min(next, news_.next) : next;
}

void RateSender::transmit(std::span<const Part> parts, Kind kind, std::size_t side, Time now) {
  std::vector<Buffer> frames;
  for (const Part& part : parts) {
    Buffer& frame = frames.emplace_back();
    Context::begin(frame, {});
    Writer{frame}(RatesFrame{Moment::of(part.made, link_->common(now)), part.bytes});
    context_->finish(frame, kind);
    context_->encrypt(frame);
  }
  for (const NodeId through : link_->alternate_switches(side, now)) {
    for (const Buffer& frame : frames) {
      context_->network.send(through, frame);
    }
  }
}

}  // namespace tallycast
