// The actor's threads that may wait for a disk: for its file, the scripts and the JSON lines.
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "detector/actor/actor.hpp"
#include "migrations/bans/old_orders.hpp"

namespace tallycast::detector {
namespace {

/// How long a stop waits for a ban script.
constexpr Duration kScriptGrace = std::chrono::seconds(5);

}  // namespace

void Actions::Actor::block_sigpipe() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void Actions::Actor::unlocked(Lock& lock, Hand& hand, const std::function<void()>& work) {
  hand.away_since = Clock::now();
  lock.unlock();
  work();
  lock.lock();
  hand.away_since.reset();
}

void Actions::Actor::keep_file_and_scripts() {
  block_sigpipe();
  Scripts& scripts = notifier_.scripts();
  Lock lock(mutex_);
  std::optional<Time> stop_time;
  for (std::uint64_t seen = 0; !stop_time || !scripts.running().empty();) {
    changed_.wait_for(lock, scripts.running().empty() ? kLongestStep : kShortStep, [&] { return steps_ != seen; });
    // Only a step tells the coordinator that it has resigned.
    const bool has_stepped = std::exchange(seen, steps_) != steps_;
    if (stopping_ && !stop_time && !crew().leads()) {
      stop_time = Clock::now();
      scripts.hurry_bans(*stop_time + kScriptGrace);
    }
    const auto ended = scripts.reap(Clock::now());
    for (const auto& [subject, has_succeeded] : ended) {
      coordinator_.script_ended(subject, has_succeeded, Clock::now());
    }
    if (!has_stepped && ended.empty()) {
      continue;
    }
    if (must_read_notes_) {
      read_notes_of_others(lock);
    }
    const auto settings = settings_;
    std::string trouble;
    unlocked(lock, keeper_, [&] {
      trouble = settings->config.script_trouble();
      std::ranges::for_each(scripts.take_output(), settings->log);
    });
    if (const std::size_t lost = coordinator_.take_lost_lines(); lost != 0) {
      report_.count(Event::kLineFailure, fmt::format("{} JSON lines could not be written in time, and are lost", lost));
    }
    troubles_.script = std::move(trouble);
    write_board(lock);
    if (may_do_notifications()) {
      perform(lock, keeper_, coordinator_.scripts(scripts.running(), Clock::now()));
    }
    changed_.notify_all();
  }
  ask_for_step();
  changed_.wait_for(lock, kPatience, [this, seen = steps_] {
    return stopped_ || (steps_ != seen && !coordinator_.lessor().is_behind());
  });
  changed_.wait(lock, [this] { return writer_.has_stopped; });
  write_board(lock);
  keeper_.has_stopped = true;
  ask_for_step();
}

void Actions::Actor::keep_lines() {
  block_sigpipe();
  Lock lock(mutex_);
  bool has_more = false;
  for (std::uint64_t seen = 0; !stopping_;) {
    changed_.wait_for(lock, has_more ? kShortStep : kLongestStep, [&] { return steps_ != seen || stopping_; });
    seen = steps_;
    const auto settings = settings_;
    std::string trouble;
    unlocked(lock, writer_, [&] { trouble = trouble_appending(settings->config.json_lines); });
    troubles_.lines = std::move(trouble);
    has_more = may_do_notifications() && perform(lock, writer_, coordinator_.lines(Clock::now()));
  }
  writer_.has_stopped = true;
  changed_.notify_all();
}

// A leader on this host may have been killed between an action and its next message.
void Actions::Actor::read_notes_of_others(Lock& lock) {
  const auto settings = settings_;
  for (const std::uint16_t actor : std::vector(crew().actors())) {
    if (!crew().is_alive(actor, Clock::now()) && actor < settings->cluster.replicas.size()) {
      BoardFile::Contents contents;
      unlocked(lock, keeper_, [&] {
        try {
          contents = BoardFile(settings->cluster.replicas[actor].data_dir).read();
        } catch (const Error&) {
          contents = {};
        }
      });
      board().merge(contents.orders.value_or(OrderSet()));
      coordinator_.restore(std::move(contents.records), {});
      coordinator_.restore(std::move(contents.leases), contents.old_wishes, Clock::now());
    }
  }
  must_read_notes_ = false;
  ask_for_step();
}

void Actions::Actor::take_in(BoardFile::Contents own) {
  has_read_file_ = true;
  coordinator_.set_follows_orders(own.follows_orders || coordinator_.follows_orders());
  board().merge(own.orders.value_or(OrderSet()));
  coordinator_.restore(std::move(own.records), std::move(own.outputs));
  coordinator_.restore(std::move(own.leases), own.old_wishes, Clock::now());
  if (own.damaged_lines != 0) {
    report_.count(Event::kSyncFailure,
                  fmt::format("the file of bans in {} was damaged, and {} of its lines were left out", folder_.string(),
                              own.damaged_lines));
  }
}

bool Actions::Actor::has_read_board(Lock& lock) {
  if (has_read_file_) {
    return true;
  }
  std::optional<BoardFile::Contents> contents;
  std::string trouble;
  unlocked(lock, keeper_, [&] {
    try {
      contents = file_.read();
    } catch (const Error& error) {
      trouble = error.what();
    }
  });
  troubles_.disk = std::move(trouble);
  if (contents) {
    take_in(std::move(*contents));
  }
  return has_read_file_;
}

void Actions::Actor::write_board(Lock& lock) {
  if (!has_read_board(lock)) {
    return;
  }
  // One that is no longer an actor would otherwise offer an ever older board at each start.
  const bool is_handed_over =
      !crew().is_actor() && !crew().actors().empty() && !coordinator_.holds_bans() &&
      std::ranges::all_of(crew().actors(), [&](std::uint16_t it) { return !crew().has_news(it); });
  if (is_handed_over) {
    written_ = 0;
    unlocked(lock, keeper_, [this] { file_.remove(); });
    return;
  }
  if (board().size() == 0 && !coordinator_.has_work()) {
    return;
  }
  const bool replaces = file_.needs_replacing(board().size());
  const std::uint64_t after = replaces ? 0 : written_;
  const std::uint64_t orders_serial = board().orders_serial();
  const bool has_orders = replaces || orders_serial > after;
  const bool has_old_notes = has_old_notes_;
  auto [records, leases, serial] = board().changes(after);
  BoardFile::Contents contents{std::move(records), coordinator_.outputs(),
                               has_orders ? std::optional(board().orders()) : std::nullopt,
                               coordinator_.follows_orders()};
  contents.leases = std::move(leases);
  std::string trouble;
  unlocked(lock, keeper_, [&] {
    bool is_written = false;
    try {
      replaces ? file_.replace(std::move(contents)) : file_.append(std::move(contents));
      is_written = true;
      if (has_orders || has_old_notes) {
        file_.sync();
      }
      if (std::error_code absent; has_old_notes) {
        std::filesystem::remove(old_notes_in(folder_), absent);
      }
    } catch (const Error& error) {
      trouble = error.what();
      // The next write may mend the file at once, and the operator must still hear of a disk that loses data.
      if (is_written) {
        report_.count(Event::kSyncFailure, trouble);
      }
    }
  });
  if (trouble.empty()) {
    written_ = serial;
    synced_ = orders_serial;
    has_old_notes_ = has_old_notes_ && !has_old_notes;
  }
  troubles_.disk = std::move(trouble);
}

bool Actions::Actor::perform(Lock& lock, Hand& hand, std::vector<Notification> notifications) {
  if (notifications.empty()) {
    return false;
  }
  const bool led = crew().leads();
  const Time awake_since = crew().awake_since();
  bool has_acted = false;
  hand.has_notification = true;
  Descriptor notes;
  unlocked(lock, hand, [&] { notes = file_.open_for_notes(); });
  std::vector<Write> writes;
  writes.reserve(notifications.size());
  for (const Notification& notification : notifications) {
    writes.push_back({notes.fd(), BoardFile::note(notification, board())});
  }
  // After a stall, another actor may have done the rest.
  std::vector<bool> done;
  while (done.size() < notifications.size() && crew().is_settled(Clock::now()) && crew().leads() == led &&
         crew().awake_since() == awake_since) {
    const std::size_t first = done.size();
    unlocked(lock, hand, [&, end = Clock::now() + pace() / 2] {
      for (std::size_t i = first; i < notifications.size() && (i == first || Clock::now() < end); ++i) {
        done.push_back(notifier_.perform(notifications[i], writes[i], Clock::now()));
      }
    });
    for (std::size_t i = first; i < done.size(); ++i) {
      // An output that is out of the rules may be gone for good, and must not hold the present one up.
      if (const Notification& notification = notifications[i]; done[i] || notification.is_former) {
        has_acted = true;
        board().merge(notification.record);
        if (!done[i]) {
          coordinator_.script_ended(notification.record.subject, false, Clock::now());
        }
      }
    }
    changed_.notify_all();
  }
  hand.has_notification = false;
  return has_acted;
}

}  // namespace tallycast::detector
