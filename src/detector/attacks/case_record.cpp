#include "detector/attacks/case_record.hpp"

#include <algorithm>
#include <ranges>

#include "detector/actor/alert_json.hpp"
#include "detector/attacks/pcap_file.hpp"

namespace tallycast::service {
namespace {

using ingest::Prefix;
using std::chrono::milliseconds;

/// An id has the serial of its alert's entry, and then the actor in four digits. It stays exact in a double.
constexpr std::uint64_t kActorsInId = 10'000;
constexpr std::uint64_t kSerialsInId = 100'000'000'000;
static_assert(kMaxReplicas <= kActorsInId);
constexpr std::size_t kMostMembers = 64;
/// The last steps of a flood that goes on may yet grow.
constexpr int kUnfinishedSteps = 2;
/// By how much an alert may end after it was due to.
constexpr Duration kLateEnd = std::chrono::seconds(1);
/// The rest of an alert's traffic is judged this much later than it passes.
constexpr Duration kRestLags = std::chrono::seconds(5);

bool is_one_address(const Prefix& prefix) { return prefix.length() == prefix.address().width(); }

bool is_on_one_address(const CaseState& attack) {
  return attack.inquiry && attack.inquiry->tracked() && is_one_address(*attack.inquiry->tracked());
}

act::Course metered_in(const CaseState& attack) {
  act::Course course{attack.rates};
  course.ingresses.add(attack.alert.ingresses, 1);
  return course;
}

/// What is proved of the alert, less the addresses that have entries of their own.
ActionNotes::Convicted convicted_in(const CaseState& attack, bool has_victims) {
  ActionNotes::Convicted convicted{attack.convicted,
                                   attack.alert.is_sum() && !attack.convicted.empty() ? attack.alert.rule : ""};
  std::erase_if(convicted.prefixes, [&](const Prefix& prefix) { return has_victims && is_one_address(prefix); });
  return convicted;
}

act::RateCurve plot_of(const act::Figures& figures, bool goes_on, Time now) {
  const act::RateCurve plot =
      figures.course.rates.between(Time::min(), figures.last_over + act::RateCurve::kShortestStep).smoothed();
  const act::RateCurve finished = plot.between(Time::min(), now - kUnfinishedSteps * plot.step());
  return goes_on && !finished.empty() ? finished : plot;
}

std::vector<std::string> members_of(const act::Group& group) {
  std::vector<std::string> members;
  for (const Prefix& prefix : group.prefixes | std::views::take(kMostMembers)) {
    members.push_back(prefix.to_string());
  }
  return members;
}

}  // namespace

void CaseState::meter(const act::Span& sum) {
  rates.add(sum);
  if (sum.load.surprise(alert.limit, sum.end - sum.begin) > 0) {
    metered_over = std::max(metered_over, sum.end);
  }
}

bool CaseRecord::examine(CaseState& attack, const Archive& archive) {
  const std::span<const ingest::Sample> packets = attack.inquiry->examine();
  if (!packets.empty()) {
    const std::optional<Prefix>& prefix = attack.inquiry->tracked();
    archive.history->packets().put(
        attack.serial, prefix ? (attack.alert.key ? packets_to_prefix : packets_to_victim)(*prefix) : kPacketsOfSum,
        to_pcap(packets, archive.to_wall));
  }
  return !packets.empty();
}

bool CaseRecord::take_victims(CaseState& attack, const Archive& archive, Time now) {
  const std::size_t before = floods_;
  for (const auto& [address, flood] : attack.inquiry->records()) {
    if (flood.described != now && !attack.closed) {
      continue;
    }
    const Prefix prefix(address, address.width());
    Victim& victim = victims_[prefix];
    if (victim.serial == 0 || victim.proved != flood.proved) {
      // The earlier flood's entry may have followed the alert's, and so have no end yet.
      if (victim.serial != 0) {
        write_victim(prefix, victim, attack, archive, now);
      }
      victim = {{.serial = archive.history->next_serial(), .passed = {attack.alert.rule, flood.limit}}, flood.proved};
      ++floods_;
    }
    if (attack.inquiry->has_held_samples()) {
      attack.alert.peak = highest(attack.alert.peak, flood.peak);
    }
    if (flood.last_over > victim.figures.last_over && exceeds(flood.peak, attack.alert.limit)) {
      victim.passed = {attack.alert.rule, attack.alert.limit};
    }
    victim.figures = flood;
    victim.alert = flood.applied_to(attack.alert);
    victim.alert.last_over = flood.reported;
    victim.alert.ended.reset();
    if (flood.is_over || attack.closed) {
      victim.alert.ended = std::clamp(now, flood.reported, flood.reported + attack.inquiry->terms().hold);
    }
    has_news_ = victim.has_changed = true;
    if (const std::span<const ingest::Sample> packets = flood.trace.packets(); !packets.empty()) {
      archive.history->packets().put(victim.serial, packets_to_victim(prefix), to_pcap(packets, archive.to_wall));
    }
  }
  return floods_ != before;
}

bool CaseRecord::has_one_flood(const CaseState& attack) const {
  return floods_ == 1 && (is_on_one_address(attack) || (!has_rest_ && attack.inquiry->has_only_victims()));
}

const detect::Alert& CaseRecord::alert_for(const Prefix& banned, const CaseState& attack) const {
  const auto victim = victims_.find(banned);
  return victim == victims_.end() || has_one_flood(attack) ? attack.alert : victim->second.alert;
}

CaseRecord::Entry CaseRecord::whole_of(const CaseState& attack) const {
  const detect::Alert& alert = attack.alert;
  Entry whole{
      attack.serial, alert, {alert.started, alert.last_over.value_or(alert.started), {}, metered_in(attack)}, passed_};
  if (attack.inquiry) {
    whole.figures = attack.inquiry->whole(whole.figures.course);
  }
  whole.figures.peak = alert.peak;
  if (!attack.closed) {
    whole.alert.ended.reset();
    whole.figures.last_over = std::max(whole.figures.last_over, attack.metered_over);
  } else if (alert.ended && attack.inquiry) {
    // An actor that heard nothing for a while learns of the end late.
    const Time due = whole.figures.last_over + attack.inquiry->terms().hold + attack.inquiry->terms().window;
    whole.alert.ended = *alert.ended > due + kLateEnd ? due : std::max(*alert.ended, whole.figures.last_over);
  }
  return whole;
}

void CaseRecord::write(const CaseState& attack, const Archive& archive, Time now) {
  has_news_ = false;
  if (passed_.rule.empty() || exceeds(attack.rates.peak(), attack.alert.limit)) {
    passed_ = {attack.alert.rule, attack.alert.limit};
  }
  Entry whole = whole_of(attack);
  if (floods_ == 0) {
    const bool is_proved = is_on_one_address(attack) && (attack.alert.proof() || !attack.convicted.empty());
    put(whole, is_proved ? Json{{kProved, attack.inquiry->tracked()->address().to_string()}} : Json::object(),
        convicted_in(attack, false), attack, archive, now);
    return;
  }
  write_rest(whole, attack, archive, now);
  const bool is_alone = has_one_flood(attack);
  for (auto& [address, victim] : victims_) {
    // The meters see an only victim's peak more finely than samples do. For a host they have all of its figures.
    if (std::exchange(victim.has_changed, is_alone) || is_alone) {
      Entry entry = is_alone && is_on_one_address(attack) ? whole : victim;
      entry.serial = victim.serial;
      entry.figures.findings = victim.figures.findings;
      entry.figures.peak = is_alone ? highest(whole.figures.peak, victim.figures.peak) : victim.figures.peak;
      write_victim(address, entry, attack, archive, now);
    }
  }
  std::erase_if(victims_, [&](const auto& it) { return floods_ > 1 && it.second.alert.ended && !attack.closed; });
  whole.figures = {whole.figures.began, whole.figures.last_over, whole.figures.peak};
  put(whole, {{kExplained, true}}, {}, attack, archive, now);
}

void CaseRecord::write_victim(const Prefix& address, const Entry& entry, const CaseState& attack,
                              const Archive& archive, Time now) {
  put(entry, {{"victim", address.address().to_string()}},
      attack.convicted.empty() ? ActionNotes::Convicted{} : ActionNotes::Convicted{{address}}, attack, archive, now);
}

void CaseRecord::write_rest(const Entry& whole, const CaseState& attack, const Archive& archive, Time now) {
  const act::Inquiry& inquiry = *attack.inquiry;
  // In a crowd, only some of a host's ingresses are asked for samples.
  const std::optional<act::Figures> rest =
      inquiry.rest(attack.alert.is_host() || is_on_one_address(attack) ? act::Course{} : metered_in(attack));
  if (!std::exchange(has_rest_, rest.has_value()) && !rest) {
    return;
  }
  rest_serial_ = rest_serial_ == 0 ? archive.history->next_serial() : rest_serial_;
  Entry entry{rest_serial_, whole.alert, rest.value_or(whole.figures), whole.passed};
  if (const Time closed = entry.figures.last_over + inquiry.terms().hold; attack.closed || now > closed + kRestLags) {
    entry.alert.ended = closed;
  }
  entry.alert.rate = entry.figures.course.rates.total().rate_over(
      std::max(entry.figures.last_over - entry.figures.began, act::RateCurve::kShortestStep));
  // A flood with no packets is taken back if those come after all.
  put(entry, {{kRest, true}, {kExplained, !rest}}, convicted_in(attack, true), attack, archive, now);
  const std::span<const ingest::Sample> packets = inquiry.packets_of_rest();
  if (!packets.empty() && std::exchange(rest_stored_, packets.back().time) != packets.back().time) {
    archive.history->packets().put(rest_serial_,
                                   inquiry.tracked() ? packets_to_prefix(*inquiry.tracked()) : kPacketsOfSum,
                                   to_pcap(packets, archive.to_wall));
  }
}

void CaseRecord::put(const Entry& entry, const Json& fields, ActionNotes::Convicted convicted, const CaseState& attack,
                     const Archive& archive, Time now) {
  if (!archive.history->would_keep(entry.serial)) {
    return;
  }
  const auto wall = [&](Time time) { return WallTime(floor<milliseconds>(time.time_since_epoch() + archive.to_wall)); };
  const act::Figures& figures = entry.figures;
  const WallTime began = wall(figures.began);
  const WallTime last_over = std::max(began, wall(figures.last_over));
  const bool goes_on = entry.alert.active();
  const act::RateCurve plot = plot_of(figures, goes_on, now);
  detect::Alert alert = entry.alert;
  alert.id = (attack.serial % kSerialsInId * kActorsInId) + archive.actor;
  alert.rule = entry.passed.rule;
  alert.limit = entry.passed.limit;
  alert.peak = highest(figures.peak, plot.highest_step());
  alert.ingresses = figures.course.ingresses.shares();
  Json json = act::alert_json(alert, *archive.table, *archive.names);
  json.update(act::findings_json(*figures.findings));
  json.update({{"started", to_utc(began)},
               {"ended", goes_on ? Json() : Json(to_utc(last_over))},
               {"victim", nullptr},
               {"duration_ms", (last_over - began).count()},
               {"actions", archive.history->actions_of(entry.serial)},
               {"rates", rates_json(plot, archive.to_wall)},
               {"updated", to_utc(wall(now))},
               {kClosed, goes_on ? Json() : Json(to_utc(wall(*alert.ended)))}});
  json.update(fields);
  if (attack.is_partial) {
    json[kPartial] = true;
  }
  if (const act::Group* group =
          alert.is_sum() && json["victim"].is_null() ? archive.groups->named(alert.rule) : nullptr) {
    members_ = members_of(*group);
  }
  if (!members_.empty() && json["victim"].is_null()) {
    json[kMembers] = members_;
  }
  if (!convicted.prefixes.empty() || !convicted.sum.empty()) {
    archive.actions->follow(entry.serial, subject_of_entry(json), std::move(convicted), now);
  }
  archive.history->put(entry.serial, json);
}

}  // namespace tallycast::service
