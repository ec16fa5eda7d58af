#include "detector/attacks/attack_parts.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

/// Actors learn of a start or an end up to about one of the meters' lists apart.
constexpr milliseconds kActorsApart(250);
constexpr std::size_t kMostIngresses = 5;
constexpr std::size_t kMostFindings = 16;

WallTime to_wall(Time time) { return WallTime(floor<milliseconds>(time.time_since_epoch())); }

std::vector<Span> plot_of(const Json& report) {
  return report.contains("rates") ? steps_in(report.at("rates")) : std::vector<Span>();
}

std::vector<Span> plot_within(const Json& report, const Stretch& stretch) {
  std::vector<Span> steps;
  for (const auto& [begin, end, load] : plot_of(report)) {
    const Time from = std::max(begin, Time(stretch.from.time_since_epoch()));
    const Time to = std::min(end, Time(stretch.to.time_since_epoch()));
    if (const double share = Seconds(to - from) / (end - begin); share > 0) {
      steps.push_back({from, to, SampledLoad::exactly(share * load.packets.sum, share * load.bits.sum)});
    }
  }
  return steps;
}

double packets_in(std::span<const Span> steps) {
  double packets = 0;
  for (const Span& step : steps) {
    packets += step.load.packets.sum;
  }
  return packets;
}

/// What the parts leave of the stretch, without the slivers by which actors differ.
std::vector<Stretch> gaps_in(const Stretch& stretch, std::vector<AttackPart> parts) {
  std::ranges::sort(parts, {}, [](const AttackPart& part) { return part.stretch.from; });
  std::vector gaps{stretch};
  for (const AttackPart& part : parts) {
    if (const Stretch last = gaps.back(); part.stretch.from <= last.to && part.stretch.to >= last.from) {
      gaps.back().to = std::max(part.stretch.from, last.from);
      gaps.push_back({std::min(part.stretch.to, last.to), last.to});
    }
  }
  std::erase_if(gaps, [&](const Stretch& gap) {
    return std::ranges::any_of(parts, [&](const AttackPart& part) { return part.stretch.covers(gap); });
  });
  return gaps;
}

/// One of the lists whose items have a share.
Json joined_list(std::span<const AttackPart> parts, const char* name, std::size_t most) {
  std::map<Json, double> shares;
  double known = 0;
  for (const AttackPart& part : parts) {
    Json list = part.report->value(name, Json::array());
    known += list.empty() || !list.front().contains("share") ? 0 : part.share;
    for (Json& item : list) {
      const double share = item.value("share", 0.0);
      item.erase("share");
      shares[item] += share * part.share;
    }
  }
  std::vector<std::pair<Json, double>> largest(shares.begin(), shares.end());
  std::ranges::stable_sort(largest, std::greater(), &std::pair<Json, double>::second);
  Json list = Json::array();
  for (auto& [item, share] : std::views::take(largest, static_cast<std::ptrdiff_t>(most))) {
    if (share > 0) {
      item["share"] = std::round(1000 * share / known) / 1000;
    }
    list.push_back(std::move(item));
  }
  return list;
}

Json joined_rates(std::span<const AttackPart> parts) {
  RateCurve curve;
  for (const AttackPart& part : parts) {
    for (const Span& step : &part == parts.data() ? plot_of(*part.report) : plot_within(*part.report, part.stretch)) {
      curve.add(step);
    }
  }
  return rates_json(curve, {});
}

/// Up to version 4, each actor went by its own clock, and an open attack's length ran on through the hold.
WallTime end_by_earlier_release(const Json& report, std::span<const Json> reports) {
  Stretch stretch = Stretch::of(report);
  for (const Json& whole : reports) {
    if (report.contains(kInterrupted) && whole.at("active") == false && !whole.contains(kInterrupted) &&
        wall_time_in(report.at("ended")) <= wall_time_in(whole.at("ended")) + kActorsApart) {
      stretch.to = std::clamp(Stretch::of(whole).to, stretch.from, stretch.to);
    }
  }
  return reports.front().contains(kInterrupted) ? stretch.to
                                                : Stretch::of(reports.front()).from + (stretch.to - stretch.from);
}

void absorb(Json& record, const Json& report) {
  for (const char* unit : {"bits_per_s", "packets_per_s"}) {
    record["peak"][unit] = std::max(record["peak"][unit], report.at("peak").at(unit));
  }
  record["active"] = record["active"] == true || report.at("active") == true;
  record["ended"] = record["active"] == true ? Json() : std::max(record["ended"], report.at("ended"));
  add_new_actions(record, report.at("actions"));
  for (const char* field : {"victims", "kinds", "sources", "ingresses", "sample"}) {
    if (report.contains(field) && record[field].empty()) {
      record[field] = report.at(field);
    }
  }
  if (report.contains(kProvedVictim)) {
    record.update(
        {{"victim", report.at(kProvedVictim)}, {"victims", {{{"address", report.at(kProvedVictim)}, {"share", 1.0}}}}});
  }
}

}  // namespace

Stretch Stretch::of(const Json& entry) {
  const WallTime from = wall_time_in(entry.at("started"));
  const Json& length = entry.at("duration_ms");
  return {from, from + milliseconds(length.is_number() ? std::max(length.get<std::int64_t>(), std::int64_t{0}) : 0)};
}

bool Stretch::covers(const Stretch& other) const {
  return from - kActorsApart <= other.from && other.to <= to + kActorsApart;
}

std::vector<AttackPart> parts_of(std::span<const Json> reports) {
  std::vector<AttackPart> fullest;
  for (const Json& report : reports) {
    const std::vector<Span> plot = plot_of(report);
    Stretch& stretch = fullest.emplace_back(AttackPart{&report, Stretch::of(report), packets_in(plot)}).stretch;
    // The plot of an open attack lacks its last steps.
    stretch.to = plot.empty() ? stretch.to : std::clamp(to_wall(plot.back().end), stretch.from, stretch.to);
  }
  std::ranges::stable_sort(fullest, std::greater(), [](const AttackPart& it) {
    return std::tuple(it.share, it.stretch.to - it.stretch.from, !it.report->contains(kMissing));
  });
  std::vector<AttackPart> parts;
  for (const auto& [report, stretch, packets] : fullest) {
    for (const Stretch& gap : gaps_in(stretch, parts)) {
      parts.push_back({report, gap, parts.empty() ? packets : packets_in(plot_within(*report, gap))});
    }
  }
  const bool has_plots = !parts.empty() && parts.front().share > 0;
  double total = 0;
  for (AttackPart& part : parts) {
    part.share =
        std::max(has_plots ? part.share : static_cast<double>((part.stretch.to - part.stretch.from).count()), 1.0);
    total += part.share;
  }
  for (AttackPart& part : parts) {
    part.share /= total;
  }
  return parts;
}

Json record_of(std::span<const Json> reports) {
  const std::vector<AttackPart> parts = parts_of(reports);
  Json record = reports.front();
  for (const auto& [list, most] : {std::pair("victims", kMostFindings),
                                   {"kinds", kMostFindings},
                                   {"sources", kMostFindings},
                                   {"ingresses", kMostIngresses}}) {
    record[list] = parts.size() > 1 ? joined_list(parts, list, most) : parts.front().report->value(list, Json::array());
  }
  // The records of earlier releases have none.
  if (!reports.front().contains("sources") && record["sources"].empty()) {
    record.erase("sources");
  }
  record["rates"] = parts.size() > 1 ? joined_rates(parts) : parts.front().report->value("rates", Json());
  std::set<Json> regions;
  for (const Json& report : reports) {
    std::ranges::copy(report.value("regions", Json::array()), std::inserter(regions, regions.end()));
  }
  if (!regions.empty()) {
    record["regions"] = regions;
  }
  std::set<Json> missing;
  for (const AttackPart& part : parts) {
    std::ranges::copy(part.report->value(kMissing, Json::array()), std::inserter(missing, missing.end()));
  }
  record.erase(kMissing);
  if (!missing.empty()) {
    record[kMissing] = missing;
  }
  Stretch whole = Stretch::of(record);
  whole.to = whole.from;
  for (const Json& report : reports) {
    absorb(record, report);
    whole.to =
        std::max(whole.to, report.contains(kClosed) ? Stretch::of(report).to : end_by_earlier_release(report, reports));
  }
  record["duration_ms"] = (whole.to - whole.from).count();
  for (const char* field : kFieldsOfNodes) {
    record.erase(field);
  }
  return record;
}

}  // namespace tallycast::detector
