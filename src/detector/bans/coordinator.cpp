#include "detector/bans/coordinator.hpp"

#include <algorithm>
#include <utility>

#include "detector/bans/old_orders.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;

constexpr Duration kWaitForOrders = std::chrono::seconds(2);
constexpr Duration kLongestReload = std::chrono::milliseconds(500);

}  // namespace

void Coordinator::configure(Rules rules, Time now) {
  // Actors that only watch do not call each other.
  if (rules_.config.watch_only() && !rules.config.watch_only()) {
    crew_.wake(now);
  }
  if (rules.digest != rules_.digest) {
    vouched_ = {};
    changed_ = !rules_.digest.empty() && rules_.has_read_prefixes ? now : changed_;
  }
  reloaded_ = !rules_.digest.empty() && rules.file_digest != rules_.file_digest ? now : reloaded_;
  rules_ = std::move(rules);
  const bool was_actor = crew_.is_actor();
  crew_.configure(rules_.actors, rules_.config.takeover, now);
  if (crew_.is_actor() && !was_actor) {
    board_.mark_behind();
  }
  const auto learn = [this](const std::filesystem::path& path, const std::string& text) -> std::uint64_t {
    return path.empty() ? 0
                        : outputs_.insert_or_assign(name_of(text.empty() ? path.native() : text), path).first->first;
  };
  script_ = learn(rules_.config.script.path, rules_.config.script_text);
  json_lines_ = learn(rules_.config.json_lines, rules_.config.json_lines_text);
  script_timeout_ = script_ == 0 ? script_timeout_ : rules_.config.script.timeout;
  configured_ = now;
  planned_at_.reset();
  follow_rules(now);
}

void Coordinator::restore(std::vector<Record> records, Outputs outputs, Time now) {
  outputs_.merge(outputs);
  board_.merge(convert_old_orders(records));
  std::set<Subject> unnamed;
  for (Record& record : records) {
    // Releases up to 0.4.0 did not name the output.
    if (record.subject.name == 0) {
      record.subject.name = output_for(record.subject.kind);
      unnamed.insert(record.subject);
    }
    // Release 0.3.0 did not say whether there was a script at all.
    const bool had_no_script =
        record.subject.kind == RecordKind::kScript && record.subject.name == 0 && record.stamp == 1;
    if (!had_no_script) {
      board_.merge(std::move(record));
    }
  }
  board_.prune(now);
  // Nor did 0.4.0 mark the host that holds a ban, which is that of the last run.
  for (const Subject& subject : unnamed) {
    if (const Record* told = board_.find(subject); told != nullptr && told->on && !told->history.empty()) {
      Record held = *told;
      std::ranges::max_element(held.history, {}, [](const auto& run) { return run.second; })->second |= 1U;
      board_.merge(std::move(held));
    }
  }
}

std::uint64_t Coordinator::stamp(Time now) {
  const auto wall = static_cast<std::uint64_t>(crew_.wall(now) / kStampUnit);
  last_stamp_ =
      std::max((std::max(last_stamp_, board_.latest_stamp()) >> kIdBits) + 1, wall) << kIdBits | 2 * std::uint64_t{id_};
  return last_stamp_;
}

void Coordinator::write(Record record, Time now) {
  record.stamp = stamp(now);
  record.since = record.since == 0 ? record.stamp : record.since;
  board_.merge(std::move(record));
}

std::vector<std::string> Coordinator::step(Time now) {
  crew_.step(now);
  board_.prune(now);
  // A former actor follows the orders no more, so it vouches for them only while it hands over.
  if (!crew_.is_actor() && now > configured_ + kGrace) {
    board_.mark_behind();
  }
  has_wishes_left_ = false;
  if (crew_.is_settled(now) && crew_.is_actor()) {
    state_wishes(now);
  }
  settle_restore(now);
  complete_unban_of_all(now);
  follow_rules(now);
  note_lifts(now);
  if (crew_.leads()) {
    tend_wishes(now);
  }
  crew_.note_planned(plan_.routes);
  log_scripts(now);
  extend_backlog(now);
  if (!crew_.leads() || !board_.is_caught_up()) {
    return {};
  }
  drop_old_orders(now);
  follow_lengths(now);
  return lift_forbidden(now);
}

void Coordinator::follow_rules(Time now) {
  crew_.set_rules(rules_.digest, rules_.has_read_prefixes, plan(now).upheld, now);
  if (Crew::Dissent dissent = crew_.dissent(); dissent != dissent_) {
    dissent_ = std::move(dissent);
    planned_at_.reset();
  }
  for (const auto& [actor, upheld] : dissent_) {
    if (upheld && !rules_.has_read_prefixes && crew_.standing_of(actor).has_read_prefixes) {
      planned_at_ = std::exchange(vouched_, *upheld) == *upheld ? planned_at_ : std::nullopt;
      break;
    }
  }
  judged_serial_ = crew_.judged_serial();
  agreed_ = dissent_.empty() ? now : agreed_;
  plan(now);
}

bool Coordinator::may_act(Time now) const {
  const bool waits = lacks_orders() && !rules_.config.watch_only() && now < crew_.awake_since() + kWaitForOrders;
  return !waits && crew_.is_settled(now) && is_judged(board_.caught_up_serial()) &&
         std::ranges::all_of(dissent_, [](const auto& it) { return it.second.has_value(); });
}

std::vector<std::uint16_t> Coordinator::dissenters(Time now) const {
  std::vector<std::uint16_t> ids;
  std::ranges::copy_if(std::views::keys(dissent_), std::back_inserter(ids), [&](std::uint16_t actor) {
    return now - agreed_ > kLongestReload && crew_.standing_of(actor).rules != rules_.digest;
  });
  return ids;
}

bool Coordinator::holds_bans() const {
  return std::ranges::any_of(board_.of(RecordKind::kScript), [this](const Record& it) { return it.is_held_by(id_); });
}

std::optional<Time> Coordinator::time_of(std::uint64_t stamp, Time now) const {
  const Duration wall = kStampUnit * static_cast<Duration::rep>(stamp >> kIdBits);
  return wall == Duration::zero() ? std::nullopt : std::optional(std::min(now, now + (wall - crew_.wall(now))));
}

bool Coordinator::has_work() const {
  return !rules_.config.watch_only() || board_.orders().has_seen_any() ||
         std::ranges::any_of(board_.of(RecordKind::kWish), &Record::stands) ||
         std::ranges::any_of(kNotices,
                             [&](RecordKind kind) { return std::ranges::any_of(board_.of(kind), &Record::is_open); });
}

const Plan& Coordinator::plan(Time now) {
  if (std::exchange(planned_at_, board_.revision()) != planned_at_ || now > plan_.lasts_until) {
    const auto may_ban = [this](const Prefix& prefix, const Handling& handling) {
      return !rules_.veto(prefix, handling) ||
             (vouched_.contains(prefix, handling) && rules_.is_undecided(prefix, handling));
    };
    const Plan::Basis basis{may_ban,
                            rules_.is_undecided,
                            rules_.judge,
                            [this](const Record& wish, const Target& target) { return end_of(wish, target); },
                            rules_.dropping_response,
                            &rules_.config,
                            lacks_orders(),
                            rules_.is_chosen,
                            &board_.orders()};
    plan_ = rules_.config.watch_only() ? Plan::for_watching(board_, now) : Plan::of(board_, basis, dissent_, now);
  }
  return plan_;
}

bool Coordinator::is_accepted(std::uint64_t route, Time now) const {
  return std::ranges::any_of(crew_.standings(now),
                             [&](const ActorState* standing) { return standing->accepted.contains(route); });
}

std::size_t Coordinator::missing_routes(Time now) {
  return plan(now).waiting.size() +
         std::ranges::count_if(plan(now).routes, [&](const auto& route) { return !is_accepted(route.second, now); });
}

std::vector<Ban> Coordinator::bans(Time now) {
  std::vector<Ban> bans;
  for (const auto& [target, item] : plan(now).bans) {
    if (!target.prefix) {
      continue;
    }
    Ban& ban = bans.emplace_back(Ban{*target.prefix, item.ordered.has_value()});
    ban.started = time_of(item.since, now);
    ban.ends = item.ordered && !item.ordered_until
                   ? std::nullopt
                   : std::optional(std::max(item.until - kGrace, item.ordered_until.value_or(now)));
    ban.author = item.ordered ? board_.orders().author_of(*item.ordered) : Author{};
    ban.ordered = item.ordered;
    ban.response = item.handling.response;
    for (auto next = plan_.routes.lower_bound({ban.prefix});
         next != plan_.routes.end() && next->first.prefix == ban.prefix; ++next) {
      if (!next->first.filter) {
        (item.handling.diverts ? ban.diverted : ban.blackholed) = is_accepted(next->second, now);
      } else if (is_accepted(next->second, now)) {
        ban.filters.push_back(*next->first.filter);
      }
    }
  }
  return bans;
}

}  // namespace tallycast::act
