// How the actor makes an order safe: with most of the actors' disks, or with the backup while some do not answer.
#include <algorithm>
#include <utility>

#include "detector/act/actor.hpp"

namespace tallycast::act {
namespace {

/// With the other waits of an order, these stay under the time after which a caller asks the next actor.
constexpr Duration kCatchUpPatience = std::chrono::milliseconds(900);
constexpr Duration kRoutePatience = std::chrono::seconds(1);
/// An older copy says that the cluster saves nothing at present, or that this replica does not hear of it.
constexpr Duration kOldestCopy = std::chrono::seconds(1);
/// How often the leader reads the backup unasked: while another actor may write it too, and otherwise.
constexpr Duration kContestedVisits = std::chrono::seconds(1);
constexpr Duration kVisits = std::chrono::seconds(10);

}  // namespace

OrderResult Actions::Actor::order(const Order& order) {
  using enum OrderResult::Outcome;
  Lock lock(mutex_);
  const auto is_deaf = [this] { return crew().is_deaf(Clock::now()) || !crew().is_actor(); };
  if (!changed_.wait_for(lock, kPatience, [&] { return is_deaf() || may_act(); }) || is_deaf()) {
    return {kUnavailable, "it has yet to hear from the other actors"};
  }
  // Actors that only watch do not call each other.
  const bool has_work = coordinator_.has_work();
  if (has_work && (!catch_up(lock) || is_deaf())) {
    return {kUnavailable, "it reaches neither most of the actors nor the cluster's backup"};
  }
  OrderResult result;
  try {
    result.cause = order.ban ? coordinator_.ban(*order.prefix, order.request, Clock::now())
                             : coordinator_.unban(order.prefix, order.request, Clock::now());
  } catch (const Error& error) {
    result = {order.ban || coordinator_.is_carried_out(order.ban, order.prefix, order.request) ? kRefused : kNotBanned,
              error.what()};
  }
  const bool is_saved = !has_work || save(lock, order.prefix);
  if (result.outcome == kSaved && !is_saved) {
    return {kNotYetSaved, "one actor has the order, but it is not yet safe on a second disk; see `tallycast status`"};
  }
  if (result.outcome == kSaved && result.cause.empty() && order.prefix) {
    result.cause = shortfall(lock, order);
  }
  return result;
}

bool Actions::Actor::is_in_touch() {
  const std::optional<Duration> age = replica_->freshness().age;
  const Lock lock(mutex_);
  const Time now = Clock::now();
  if (!coordinator_.has_work()) {
    // Actors that only watch neither call each other nor read the backup.
    return crew().actors().size() == 1 || (age && *age < kOldestCopy);
  }
  return crew().hears_most(now) || now - backup_time_ < kContestedVisits + kOldestCopy;
}

bool Actions::Actor::catch_up(Lock& lock) {
  const Time arrival = Clock::now();
  board().touch();
  const std::uint64_t serial = board().serial();
  changed_.notify_all();
  // An actor that does not answer may have confirmed orders through the backup.
  const auto has_all = [&] { return crew().in_step(serial) == crew().actors().size() || !has_backup_; };
  changed_.wait_until(lock, arrival + kCatchUpPatience / 3 * 2,
                      [&] { return crew().all_in_step(serial, Clock::now()); });
  if (!has_all()) {
    ++waiting_for_backup_;
    changed_.notify_all();
    changed_.wait_for(lock, crew().is_majority(crew().in_step(serial)) ? kCatchUpPatience / 3 : kCatchUpPatience, [&] {
      return has_all() || backup_time_ >= arrival || (backup_tried_ >= arrival && !backup_works_);
    });
    --waiting_for_backup_;
  }
  return has_all() || crew().is_majority(crew().in_step(serial)) || backup_time_ >= arrival;
}

bool Actions::Actor::save(Lock& lock, const std::optional<ingest::Prefix>& prefix) {
  const std::uint64_t serial = board().serial();
  const std::uint64_t stamp = stamp_in_backup(board().ordered_at(prefix));
  const Time deadline = Clock::now() + kPatience;
  const auto is_backed_up = [&] { return backed_up_ && backed_up_->ordered_at(prefix) >= stamp; };
  const auto is_on_disks = [&] {
    const std::size_t keepers = crew().keepers(serial);
    return crew().is_majority(keepers) && (keepers > 1 || !has_backup_);
  };
  const auto all_have_it = [&] { return crew().shared_serial(Clock::now()) >= serial; };
  ask_for_step();
  if (crew().actors().size() > 1 && crew().all_answer(Clock::now())) {
    changed_.wait_for(lock, kPatience / 2, [&] { return all_have_it() && is_on_disks(); });
  }
  // An actor that does not answer may still read the backup, and take orders.
  const auto is_told = [&] { return crew().all_answer(Clock::now()) || !backup_works_; };
  const auto is_over = [&] {
    const bool is_written =
        crew().keepers(serial) != 0 || !troubles_.disk.empty() || keeper_.is_away_for(kPatience, Clock::now());
    return all_have_it() && ((is_backed_up() && is_written) || (is_on_disks() && is_told()));
  };
  if (!is_over()) {
    ++waiting_for_backup_;
    changed_.notify_all();
    changed_.wait_until(lock, deadline, is_over);
    --waiting_for_backup_;
  }
  return is_on_disks() || is_backed_up();
}

std::string Actions::Actor::shortfall(Lock& lock, const Order& order) {
  std::optional<std::string> cause;
  changed_.wait_for(lock, kRoutePatience, [&] {
    cause = coordinator_.shortfall(*order.prefix, order.ban, Clock::now());
    return cause || std::ranges::none_of(crew().standings(Clock::now()), &Standing::speaks);
  });
  if (!cause) {
    return route_trouble_.empty() ? "ExaBGP has yet to confirm its route" : "it has no route: " + route_trouble_;
  }
  return cause->empty() && order.ban ? troubles_.script : *cause;
}

bool Actions::Actor::writes_backup() {
  return crew().leads() || std::ranges::none_of(crew().standings(Clock::now()), &Standing::leads);
}

void Actions::Actor::keep_backup() {
  if (!has_backup_) {
    return;
  }
  Backup backup(replica_->variable(claims_variable().name), id_);
  Lock lock(mutex_);
  const auto is_due = [this] {
    const Time now = Clock::now();
    const Duration rest = now - backup_tried_;
    if (!writes_backup()) {
      backed_up_serial_.reset();
    }
    const bool is_behind = writes_backup() && backed_up_serial_ != board().orders_serial();
    return crew().is_actor() && rest >= kShortStep &&
           (waiting_for_backup_ != 0 ||
            (!backed_up_ && rest >= (now - born_ < kPatience ? kShortStep : kLongestStep)) ||
            (is_behind && rest >= (backup_works_ ? kLongestStep : kContestedVisits)) ||
            (writes_backup() && rest >= (crew().all_answer(now) ? kVisits : kContestedVisits))) &&
           coordinator_.has_work();
  };
  while (!stopping_) {
    const bool hurries = waiting_for_backup_ != 0 || (!backed_up_ && Clock::now() - born_ < kPatience);
    changed_.wait_for(lock, hurries ? kShortStep : kLongestStep,
                      [&] { return stopping_ || (!hurries && waiting_for_backup_ != 0); });
    if (!stopping_ && is_due()) {
      visit(lock, backup);
      changed_.notify_all();
    }
  }
}

// What the backup holds is merged before it is written, so an actor with an old board overrules nothing.
void Actions::Actor::visit(Lock& lock, Backup& backup) {
  const auto settings = settings_;
  const bool is_first = !backed_up_;
  const Duration wall_offset = crew().wall({});
  // This actor's notes follow the banks of the backup.
  std::vector<std::uint16_t> owners = crew().actors();
  owners.resize(kMaxActors + 1, id_);
  lock.unlock();
  const std::optional<Backup::Copy> copy = backup.read();
  std::vector<Record> records;
  Board held;
  if (copy) {
    std::vector<Counts> counters = copy->counters;
    // Renumbering brings the backup up to date, but not the notes on the actors' hosts.
    const bool is_renumbered = ingest::numbering_of(settings->table->schema()) != 0;
    std::ranges::copy_if(is_first ? read_old_notes(folder_) : std::vector<Counts>(), std::back_inserter(counters),
                         [&](const Counts& note) { return !is_renumbered || !key_named_by(note); });
    const Time now = Clock::now();
    records =
        decode_backup(counters, settings->policy, *settings->table, now, now.time_since_epoch() + wall_offset, owners);
    std::ranges::for_each(records, [&](const Record& record) { held.merge(record); });
  }
  lock.lock();
  backup_tried_ = Clock::now();
  backup_works_ = copy && backup_tried_ - copy->time < kOldestCopy;
  if (!copy) {
    return;
  }
  const std::uint64_t before = board().serial();
  if (is_first && crew().actors().size() == 1) {
    coordinator_.restore(forgotten_unbans(copy->counters, board()), {}, Clock::now());
  }
  coordinator_.restore(std::move(records), {}, Clock::now());
  if (backup.is_saved(*copy)) {
    backed_up_ = std::move(held);
  }
  backup_time_ = std::max(backup_time_, copy->time);
  if (is_first || board().serial() != before) {
    ask_for_step();
  }
  if (is_first) {
    take_over_old_records(lock);
  } else if (backup.may_write(*copy) && writes_backup() && crew().is_settled(Clock::now())) {
    const std::uint64_t serial = board().orders_serial();
    std::vector<Record> orders = board().orders();
    const std::size_t bans = std::ranges::count_if(orders, &Record::on);
    const bool is_contested = !crew().all_answer(Clock::now()) || !crew().leads();
    lock.unlock();
    const bool is_kept = backup.keep(std::move(orders), *copy, is_contested);
    lock.lock();
    backed_up_serial_ = is_kept ? std::optional(serial) : std::nullopt;
    bans_backed_up_ = is_kept ? bans : 0;
  }
}

// The backup and the notes of release 0.3.0 also say what the outputs were told, which only the actors' files keep now.
void Actions::Actor::take_over_old_records(Lock& lock) {
  const std::uint64_t serial = board().serial();
  const auto is_kept = [&] { return crew().keepers(serial) != 0; };
  if (changed_.wait_for(lock, kPatience, [&] { return is_kept() || stopping_; }) && is_kept()) {
    lock.unlock();
    std::error_code absent;
    std::filesystem::remove(old_notes_in(folder_), absent);
    lock.lock();
  }
}

}  // namespace tallycast::act
