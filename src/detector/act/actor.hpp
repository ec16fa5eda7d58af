// The threads of an actor, around its coordinator.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "detector/act/actions.hpp"
#include "detector/act/announcer.hpp"
#include "detector/act/backup.hpp"
#include "detector/act/board_file.hpp"
#include "detector/act/condition.hpp"
#include "detector/act/notifier.hpp"

namespace tallycast::act {

/// One thread takes steps and renews the routes, and waits for no disk. One keeps the file and runs the scripts, one
/// writes the JSON lines, one calls each other actor, and one keeps the backup. None does I/O under the lock.
class Actions::Actor {
 public:
  Actor(const Replica& replica, std::uint16_t id, ActionSettings settings, Call call);
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  Actor(Actor&&) = delete;
  Actor& operator=(Actor&&) = delete;
  ~Actor();

  void reconfigure(ActionSettings settings);
  /// Starts the threads, once this replica is an actor or has something to hand over.
  void start();
  void want(std::vector<Verdict> verdicts);
  OrderResult order(const Order& order);
  std::optional<std::string> exchange(Message message);
  std::shared_ptr<const std::vector<Ban>> bans();
  bool is_in_touch();
  std::set<ingest::Prefix> unbanned();
  [[nodiscard]] const Report& report() const { return report_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// While a script runs, or a receipt or the backup is expected.
  static constexpr Duration kShortStep = std::chrono::milliseconds(5);
  static constexpr Duration kLongestStep = std::chrono::milliseconds(100);
  /// How long to wait for the other actors or for an order to be saved, and for the backup at a start.
  static constexpr Duration kPatience = std::chrono::seconds(2);

  /// A thread that does deeds.
  struct Hand {
    /// Since when it has been in a call that may block, and whether that is for a deed.
    std::optional<Time> away_since;
    bool has_deed = false;
    bool has_stopped = false;
    [[nodiscard]] bool is_away_for(Duration span, Time now) const { return away_since && now - *away_since > span; }
  };

  Board& board() { return coordinator_.board(); }
  Crew& crew() { return coordinator_.crew(); }
  [[nodiscard]] Duration pace() const;
  /// It has heard from the others and has read the backup, or has waited for them.
  bool may_act();
  void ask_for_step();

  void take_steps();
  void step(Lock& lock);
  void keep_routes(Lock& lock, const ExabgpConfig& config);
  void count_changes(const Plan& plan);
  void publish_condition();
  void keep_calling(std::size_t rank);
  [[nodiscard]] std::optional<Message> ask(std::uint16_t peer, const Message& message) const;
  void hear(Message message, bool is_answer);

  // In actor_outputs.cpp.
  static void block_sigpipe();
  static void unlocked(Lock& lock, Hand& hand, const std::function<void()>& work);
  void keep_file_and_scripts();
  void keep_lines();
  void read_notes_of_others(Lock& lock);
  /// False if the file lacks some of the board.
  bool write_board(Lock& lock);
  /// True if any was done.
  bool perform(Lock& lock, Hand& hand, std::vector<Coordinator::Deed> deeds);
  bool may_do_deeds() { return may_act() && !must_read_notes_; }

  // In actor_orders.cpp.
  /// True once the board has every order that was confirmed before the call.
  bool catch_up(Lock& lock);
  /// True once the board's orders would outlast any one disk. Of the backup, it asks only for the one on this prefix.
  bool save(Lock& lock, const std::optional<ingest::Prefix>& prefix);
  std::string shortfall(Lock& lock, const Order& order);
  /// The leader does, and any actor while none leads, as when their disks have stalled.
  bool writes_backup();
  void keep_backup();
  void visit(Lock& lock, Backup& backup);
  void take_over_old_records(Lock& lock);

  const Replica* replica_;
  const std::uint16_t id_;
  const Call call_;
  const std::filesystem::path folder_;
  const bool has_backup_;
  const Time born_ = Clock::now();
  Report report_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const ActionSettings> settings_;
  Coordinator coordinator_;
  Troubles troubles_;
  std::string route_trouble_;
  Hand keeper_;
  Hand writer_;
  std::uint64_t steps_ = 0;
  bool step_is_due_ = false;
  bool must_read_notes_ = false;
  bool stopping_ = false;
  /// The last step has been taken.
  bool stopped_ = false;

  /// What the backup held when it was last read. It then had all that was saved by `backup_time_`.
  std::optional<Board> backed_up_;
  Time backup_time_ = kLongAgo;
  /// When it was last tried, and whether it was about up to date then.
  Time backup_tried_ = kLongAgo;
  bool backup_works_ = false;
  /// The board's orders_serial() when this leader last found them all in it.
  std::optional<std::uint64_t> backed_up_serial_;
  std::size_t bans_backed_up_ = 0;
  std::size_t waiting_for_backup_ = 0;

  // The stepping thread's own.
  Announcer announcer_;
  Announcer::State speaker_;
  std::set<Target> counted_;
  Time last_acted_ = born_;
  Time last_condition_ = kLongAgo;

  // The keeper's own. The file has the board up to `written_`.
  BoardFile file_;
  std::uint64_t written_ = 0;
  Notifier notifier_;

  std::vector<std::jthread> threads_;
};

}  // namespace tallycast::act
