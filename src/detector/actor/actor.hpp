// The threads of an actor, around its coordinator.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "detector/actor/actions.hpp"
#include "detector/actor/condition.hpp"
#include "detector/actor/notifier.hpp"
#include "detector/bans/board_file.hpp"
#include "detector/bans/order_store.hpp"
#include "detector/routes/announcer.hpp"

namespace tallycast::detector {

/// One thread takes steps and renews the routes, and waits for no disk. One keeps the file and runs the scripts, one
/// writes the JSON lines, one calls each other actor, and two call the witnesses. None does I/O under the lock.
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
  void take(Sightings sightings);
  CommandResult carry_out(const Command& command);
  std::optional<BanList> list();
  std::optional<std::string> exchange(Message message);
  std::shared_ptr<const std::vector<Ban>> bans();
  std::string tell_orders(std::string_view known);
  Time exemption_end(const Prefix& prefix);
  bool is_in_touch();
  [[nodiscard]] const Report& report() const { return report_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  /// While a script runs, or a receipt is expected.
  static constexpr Duration kShortStep = std::chrono::milliseconds(5);
  static constexpr Duration kLongestStep = std::chrono::milliseconds(100);
  /// How long to wait for the other actors or for a disk.
  static constexpr Duration kPatience = std::chrono::seconds(2);

  /// A thread that does notifications.
  struct Hand {
    /// Since when it has been in a call that may block, and whether that is for a notification.
    std::optional<Time> away_since;
    bool has_notification = false;
    bool has_stopped = false;
    [[nodiscard]] bool is_away_for(Duration span, Time now) const { return away_since && now - *away_since > span; }
  };

  BanBoard& board() { return coordinator_.board(); }
  ActorCrew& crew() { return coordinator_.crew(); }
  [[nodiscard]] Duration pace() const;
  bool may_act() { return coordinator_.may_act(Clock::now()); }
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
  void take_in(BoardFile::Contents own);
  /// A file that cannot be read may hold the only copy of an order, so it is tried again and never replaced.
  bool has_read_board(Lock& lock);
  void write_board(Lock& lock);
  /// True if any was done.
  bool perform(Lock& lock, Hand& hand, std::vector<Notification> notifications);
  bool may_do_notifications() { return may_act() && !must_read_notes_; }

  // In actor_orders.cpp.
  /// Whether the board has every order that was confirmed before the call, and all that each actor had then.
  struct Knowledge {
    bool of_witnesses = false;
    bool of_actors = false;
  };
  Knowledge catch_up(Lock& lock, Duration patience);
  /// Passes the board's orders on, and returns the nodes that must have them and do not.
  std::vector<std::string> spread(Lock& lock, bool needs_every_actor);
  /// What a confirmed order for a prefix announces, and where it falls short.
  void add_effects(Lock& lock, const Command& command, CommandResult& result);
  std::string shortfall(Lock& lock, const Prefix& prefix, bool ban);
  void keep_orders();
  /// Merges the board's orders and the register's, both ways. False if it could not.
  bool exchange_orders(Lock& lock, OrderStore& store);
  /// Takes over what earlier releases kept among the totals. False if those cannot be read yet.
  bool upgrade(Lock& lock);
  void keep_script_log();

  const Replica* replica_;
  const std::uint16_t id_;
  const Call call_;
  const std::filesystem::path folder_;
  const Time born_ = Clock::now();
  Report report_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const ActionSettings> settings_;
  Duration travel_;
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

  /// The start of the last exchange of orders that succeeded. Each side has all that the other had then.
  Time read_at_ = kAgesAgo;
  Time read_wanted_at_ = kAgesAgo;
  /// Another actor has passed on new orders since the last exchange began.
  bool has_heard_orders_ = false;
  std::size_t bans_saved_ = 0;
  bool has_upgraded_ = false;
  /// The board has the notes of release 0.3.0, whose file can go once the board is synced.
  bool has_old_notes_ = false;
  /// The board's orders_serial() when its file was last synced.
  std::uint64_t synced_ = 0;

  // The stepping thread's own.
  Announcer announcer_;
  Announcer::State speaker_;
  std::set<BanTarget> counted_;
  Time last_acted_ = born_;
  Time last_condition_ = kAgesAgo;

  // The keeper's own. The file has the board up to `written_`.
  BoardFile file_;
  bool has_read_file_ = false;
  std::uint64_t written_ = 0;
  Notifier notifier_;

  std::vector<std::jthread> threads_;
};

}  // namespace tallycast::detector
