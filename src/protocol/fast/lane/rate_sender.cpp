#include "protocol/fast/lane/rate_sender.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "protocol/fast/rates/frames.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {
namespace {

/// In each queue. It holds a part for every subject that a meter can track.
constexpr std::size_t kMostParts = 4096;
/// They usually fill two frames.
constexpr std::size_t kMostRepeated = 48;
/// Names change this often, so a recorded frame cannot pass for the first copy of a later rise.
constexpr std::uint64_t kNameLastsUs = 250'000;

double size_of(const RatePeak& peak) { return share_of(peak.proven, peak.limit.rate); }

/// Those that will be repeated come first, largest first. The others go by their times and subjects, which packs them.
/// Each meter begins those at another place, so that a replica gets all of a carpet before it has to read any copies.
void put_in_order(std::vector<RatePeak>& peaks, std::ptrdiff_t meter, std::ptrdiff_t meters) {
  struct Ranked {
    double size;
    std::tuple<std::optional<Time>, Time, Subject> place;
    RatePeak* peak;
  };
  std::vector<Ranked> ranked(peaks.size());
  std::ranges::transform(peaks, ranked.begin(), [](RatePeak& one) {
    return Ranked{size_of(one), {one.last_over, one.at, one.subject}, &one};
  });
  const auto others = ranked.begin() + std::min<std::ptrdiff_t>(std::ssize(ranked), kMostRepeated);
  std::ranges::partial_sort(ranked, others, std::greater<>(), &Ranked::size);
  std::ranges::sort(others, ranked.end(), {}, &Ranked::place);
  std::rotate(others, others + ((ranked.end() - others) * meter / std::max(meters, meter + 1)), ranked.end());
  std::vector<RatePeak> ordered;
  ordered.reserve(peaks.size());
  std::ranges::transform(ranked, std::back_inserter(ordered), [](const Ranked& one) { return std::move(*one.peak); });
  peaks.swap(ordered);
}

/// It leaves out the rates, in which meters differ a little. One that has fallen behind differs in its peaks' ages.
Buffer gist_of(const RateReport& report, Time now) {
  std::vector<RatePeak> peaks = report.peaks;
  std::ranges::sort(peaks, {}, &RatePeak::subject);
  Buffer gist;
  Writer write(gist);
  write(report.variable, report.digest);
  for (const RatePeak& peak : peaks) {
    write(peak.subject, peak.name, (now - peak.at) / timers::kRound, peak.limit.window.count(),
          Single::of(peak.limit.rate.bits_per_s), Single::of(peak.limit.rate.packets_per_s));
  }
  return gist;
}

}  // namespace

std::vector<RateSender::Part> RateSender::parts_of(const RateReport& report, std::optional<std::size_t> list_number,
                                                   Time now) {
  std::vector<Part> parts;
  for (Buffer& bytes : rates::encode(report, now)) {
    parts.push_back({std::move(bytes), now, list_number});
  }
  if (parts.size() == 1 && !list_number) {
    parts.front().gist = gist_of(report, now);
  }
  return parts;
}

/// A header is not encrypted, so the key keeps the name from telling who is flooded.
Topic RateSender::name_of(const Part& part, Kind kind, Moment made) const {
  if (part.gist.empty()) {
    return {};
  }
  const std::array<std::uint64_t, 3> scope{raw(kind), made.era, made.time_us / kNameLastsUs};
  return static_cast<Topic>(load<4>(sha256({std::as_bytes(std::span(context_->cluster.key)),
                                            std::as_bytes(std::span(scope)), std::as_bytes(std::span(part.gist))})
                                        .data()));
}

void RateSender::Queue::push(std::vector<Part> more) {
  std::ranges::move(more, std::back_inserter(parts));
  parts.erase(parts.begin(), parts.end() - static_cast<std::ptrdiff_t>(std::min(parts.size(), kMostParts)));
}

void RateSender::send(const RateReport& report, Time now) {
  if (report.present) {
    // They have no name, since one meter's cannot stand in for another's. What is no news waits for a replica's tick.
    std::vector<Part> parts;
    for (Buffer& bytes : rates::encode(report, now)) {
      parts.push_back({std::move(bytes), now});
    }
    if (report.present->is_news && present_news_.spend(1, now)) {
      transmit(parts, Kind::kRates, 0, now);
      transmit(parts, Kind::kRates, 1, now);
    } else {
      transmit(parts, Kind::kRatesLater, ++presents_made_, now);
    }
  } else if (report.coverage || report.survey) {
    lists_.push(parts_of(report, lists_made_[report.variable] += report.coverage ? 1 : 0, now));
  } else if (RateReport& waiting = rises_[report.variable].waiting; waiting.peaks.empty()) {
    waiting = report;
  } else {
    std::ranges::copy(report.peaks, std::back_inserter(waiting.peaks));
  }
}

void RateSender::queue_rises(Rises& rises, Time now) {
  std::vector<RatePeak>& peaks = rises.waiting.peaks;
  if (peaks.empty() || !rises.reports.spend(1, now)) {
    return;
  }
  put_in_order(peaks, index_of(context_->self), std::ssize(context_->cluster.aggregators));
  news_.push(parts_of(rises.waiting, {}, now));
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
  // A rise's last repeat goes to all, for the sake of a replica that has lost nothing before.
  const auto ends = [now](const auto& rise) { return rise.second < now + (timers::kRepeatInterval / 2); };
  for (const bool is_last : {true, false}) {
    RateReport report = rises.waiting;
    report.peaks.clear();
    std::optional<Time> until;
    for (const auto& rise : rises.recent) {
      if (ends(rise) == is_last) {
        report.peaks.push_back(rise.first);
        until = until.value_or(rise.second);
      }
    }
    if (!until) {
      continue;
    }
    std::vector<Part> parts = parts_of(report, {}, now);
    if (Buffer& gist = parts.front().gist; !gist.empty()) {
      Writer{gist}((*until - now + (timers::kRepeatInterval / 2)) / timers::kRepeatInterval);
    }
    transmit(parts, is_last ? Kind::kRates : Kind::kRatesAgain, 0, now);
    transmit(parts, is_last ? Kind::kRatesLater : Kind::kRatesAgain, 1, now);
  }
  std::erase_if(rises.recent, ends);
  repeat_due_ = now + timers::kRepeatInterval;
}

Time RateSender::send_burst(Queue& queue, Time now) {
  if (now >= queue.next && !queue.parts.empty()) {
    std::vector<Part> burst;
    for (; burst.size() < queue.burst && !queue.parts.empty(); queue.parts.pop_front()) {
      burst.push_back(std::move(queue.parts.front()));
    }
    if (burst.front().list_number) {
      for (const Part& part : burst) {
        transmit({&part, 1}, Kind::kRatesLater, part.list_number.value_or(0), now);
      }
    } else {
      transmit(burst, Kind::kRates, 0, now);
      transmit(burst, Kind::kRates, 1, now);
      // The copies that the switches pass come together, and one full queue can drop them all. This one comes later.
      if (!burst.front().gist.empty()) {
        transmit(burst, Kind::kRatesLater, 1, now);
      }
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
  return waits ? std::min(next, news_.next > now ? news_.next : now + news_.pause) : next;
}

void RateSender::transmit(std::span<const Part> parts, Kind kind, std::size_t side, Time now) {
  std::vector<Buffer> frames;
  for (const Part& part : parts) {
    Buffer& frame = frames.emplace_back();
    const Moment made = Moment::of(part.made, link_->common(now));
    Context::begin(frame, name_of(part, kind, made));
    Writer{frame}(RatesFrame{made, part.bytes});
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
