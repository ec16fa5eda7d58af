#include "detector/proof/spread.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <span>

namespace tallycast::act {
namespace {

using ingest::Prefix;
using Seconds = std::chrono::duration<double>;

/// Bursts on up to this many hosts are their own. On more, they are a flood that sweeps the prefix.
constexpr std::size_t kFewHosts = 4;
/// A host at its limit passes for one under it once in a thousand tries, and then only for a moment's traffic.
constexpr double kSurelyLight = 7;
/// A burst gets ahead of the limit by this share of a period, and by this many samples or else packets.
constexpr double kLeastBurst = 0.05;
constexpr double kSamplesOfBurst = 10;
constexpr double kPacketsOfBurst = 1.5;
/// Sampling noise would cut a flood near the limit into many small bursts, so samples are held to a level that is lower
/// by two deviations of a period's, and at most by this much.
constexpr double kMostMargin = 0.15;
/// Round trips and rounding stretch a short burst, so that it may seem to be under the limit.
constexpr double kLevelOfShortBurst = 0.5;
/// Ingresses sum their samples up in slices, of which a period has more than this many.
constexpr int kSlices = 6;

struct Piece {
  Span span;
  /// A span may say that it began long before its traffic did, and would then hide a burst.
  Time likely_begin;
  bool is_burst = false;
};

/// One host's traffic, in order of arrival.
struct Course {
  const Prefix* host = nullptr;
  const Allowance* allowance = nullptr;
  double weight = 0;
  std::vector<Piece> pieces;
  /// In seconds at the limit.
  double in_bursts = 0;
  /// One of its bursts may have passed the allowance.
  bool may_be_victim = false;
};

// A bucket leaks at `level` times the limit. A burst fills it past `least`, and lasts from when it was last empty until
// it is empty again. One that rises for longer than `longest` is steady traffic.
void find_bursts(Course& course, double level, double least, Duration longest) {
  const detect::Rate& limit = course.allowance->limit;
  const double period = Seconds(course.allowance->period).count();
  for (auto first = course.pieces.begin(), next = first; first != course.pieces.end(); first = next) {
    Load load;
    const auto ahead_at = [&](Time time) {
      return load.seconds_at(limit) - level * Seconds(time - first->likely_begin).count();
    };
    double most = 0;
    Span rise;
    for (; next != course.pieces.end() && (next == first || ahead_at(next->likely_begin) > 0); ++next) {
      load += next->span.load;
      if (const double ahead = ahead_at(next->span.end); ahead > most) {
        most = ahead;
        rise = {first->likely_begin, next->span.end, load};
      }
    }
    if (most > least && rise.end - rise.begin <= longest) {
      std::for_each(first, next, [](Piece& piece) { piece.is_burst = true; });
      course.may_be_victim =
          course.may_be_victim || (rise.load.seconds_at(limit) > period &&
                                   rise.load.lightness(limit, rise.end - rise.begin, course.weight) < kSurelyLight);
    }
  }
}

Course course_of(const Prefix& name, const Spread::Host& host, Time heard_until) {
  const auto& [limit, period, kind] = host.allowance;
  const Load total = host.traffic.total();
  Course course{&name, &host.allowance, total.weight(limit)};
  Time arrival = Time::min();
  Time arrival_before = arrival;
  for (const Span& span : host.traffic.spans()) {
    arrival_before = span.end > arrival ? std::exchange(arrival, span.end) : arrival_before;
    const bool is_of_flow = span.end - span.begin > kLongestHold;
    const Time begin = is_of_flow ? span.begin : std::min(arrival_before, span.end - period / kSlices);
    if (span.begin >= host.flooded_until) {
      // An ingress that has not answered may have the rest of a burst.
      course.pieces.push_back({span, std::max(span.begin, begin), span.begin > heard_until});
    }
  }
  const double packet = total.seconds_at(limit) / std::max(total.packets.sum, 1.0);
  const double allowed = Seconds(period).count();
  const double least = std::max({kLeastBurst * allowed, kSamplesOfBurst * course.weight, kPacketsOfBurst * packet});
  find_bursts(course, 1 - std::min(2 * std::sqrt(course.weight / allowed), kMostMargin), least, Duration::max());
  find_bursts(course, kLevelOfShortBurst, least, 2 * period);
  for (const Piece& piece : course.pieces) {
    course.in_bursts += piece.is_burst ? piece.span.load.seconds_at(limit) : 0;
  }
  return course;
}

bool has_several_samples(const Load& load) {
  const auto [sum, variance] = load.packets;
  return sum * sum > kPacketsOfBurst * (variance + sum);
}

}  // namespace

Spread::Spread(const std::map<Prefix, Host>& hosts, const Evidence& nameless, std::size_t names, const Times& times) {
  std::vector<Course> courses;
  for (const auto& [name, host] : hosts) {
    courses.push_back(course_of(name, host, times.heard_until));
    left_out_[name].push_back({Time::min(), host.flooded_until});
  }
  std::ranges::sort(courses, std::greater(), [](const Course& it) { return it.may_be_victim ? 0 : it.in_bursts; });
  std::size_t heavy = 0;
  for (std::size_t rank = 0; const Course& course : courses) {
    const detect::Rate& limit = course.allowance->limit;
    const bool has_own_bursts = rank++ < kFewHosts;
    bool is_heavy = true;
    // A piece may be the start of a flood, until the traffic since then shows that it was not.
    Load since;
    for (const auto& [span, begin, is_burst] : std::views::reverse(course.pieces)) {
      since += span.load;
      if (course.may_be_victim || (is_burst && has_own_bursts) ||
          since.lightness(limit, std::max(times.now, span.end) - begin, 0) == 0) {
        left_out_[*course.host].push_back(span);
        continue;
      }
      is_heavy = false;
      likely_.add(span);
      if (since.lightness(limit, times.now - times.hold - begin, course.weight) >= kSurelyLight) {
        sure_.add(span);
      }
    }
    heavy += is_heavy && has_several_samples(since) ? 1 : 0;
  }
  sure_.forget_after(times.now - times.hold);
  // Nameless addresses are known to be light only by the hosts that are heavier.
  if (2 * heavy < std::min(names, hosts.size())) {
    likely_.add(nameless);
    const std::vector<Span> named = sure_.spans();
    sure_.add(nameless);
    sure_.forget_after(named.empty() ? Time::min() : named.back().end);
  }
}

bool Spread::counts(const Prefix& host, Time time) const {
  const auto found = left_out_.find(host);
  return found == left_out_.end() ||
         std::ranges::none_of(found->second, [time](const Span& it) { return it.begin <= time && time <= it.end; });
}

}  // namespace tallycast::act
