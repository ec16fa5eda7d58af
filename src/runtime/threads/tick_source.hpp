// Brings a replica's counts from the application's threads to its fast thread, and on to its first if that
// publishes.
#pragma once

#include <atomic>

#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/threads/audience.hpp"
#include "runtime/threads/fast_thread.hpp"
#include "tallycast/adder.hpp"

namespace tallycast {

/// Every step of the way is an Adder or a Handoff, so no thread waits for another, and nothing is lost if one stands
/// still.
class TickSource final : private Ticker::Host {
 public:
  using Hook = std::function<void(Time due, Time now)>;

  /// The fast thread must be halted before this or the audience is destroyed.
  TickSource(std::span<const VariableSpec> variables, FastThread& fast, Loop& first, const Audience& audience);

  /// As Ticker::own.
  void publish_to(ShardedReplica& replica) { ticker_->own(replica); }

  /// These may be called from any thread.
  [[nodiscard]] std::uint32_t keys(std::uint32_t variable) const { return variables_[variable].keys; }
  Adder& make_adder(std::uint32_t variable, std::size_t queue, Lanes lanes = Lanes::kBoth);
  void free_adder(std::uint32_t variable, Adder& adder);
  void add_hook(Hook hook);
  void set_limits(std::uint32_t variable, KeyLimits limits);
  void note_sampled(std::uint32_t variable, std::uint32_t packets, std::uint32_t largest_sample);
  void note_omitted(std::uint32_t variable) { variables_[variable].omits = true; }
  void note_lapse(std::uint32_t variable) { variables_[variable].has_lapsed = true; }
  void note_added_until(Time time) { added_until_ = time; }
  void note_signalled_until(Time time) { signalled_until_ = time; }
  TargetSignaller& targets() { return ticker_->targets(Clock::now()); }
  /// From now on ticks end only when the first thread says so.
  void wait_for_first_thread() { waits_ = true; }
  /// Ends the tick with all that the adders have. The last is the last to have a signal, or to call the hooks.
  void end_tick(bool is_last = false);
  /// While this is set, a fast thread that publishes makes no update, and holds its counts back.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  /// The rest are for the holder of the first thread's lock.
  /// As in ShardedReplica. It calls `also` on the fast thread, before any count of the new keys can come.
  void grow(std::uint32_t variable, std::uint32_t keys, const std::function<void()>& also = [] {});
  /// When the oldest tick that it has not yet taken up was due, and whether that tick waits for end_tick.
  struct Due {
    Time due;
    bool waits = false;
  };
  [[nodiscard]] bool is_due() const { return due_.load(std::memory_order_relaxed) != kNever; }
  std::optional<Due> take_due();
  /// Gives `take` the counts of all ticks that have ended, each tick's in key order. Returns the time until which they
  /// are complete.
  Time take_counts(const std::function<void(std::uint32_t variable, std::span<const Entry>)>& take);
  /// Puts counts that the exact lane has already into the next signal. False if they will be in no rate.
  [[nodiscard]] bool signal(std::uint32_t variable, std::span<const Entry> entries, std::optional<Period> passed,
                            Time now);

 private:
  /// Of the present tick and the one before, since counts may be collected after their note.
  class Highest {
   public:
    /// For any thread.
    void note(std::uint32_t value);
    std::uint32_t end_tick();

   private:
    std::atomic<std::uint32_t> present_{0};
    std::uint32_t before_ = 0;
  };

  struct Source {
    std::uint32_t variable = 0;
    std::unique_ptr<Adder> adder;
    Time collected;
    Lanes lanes = Lanes::kBoth;
  };
  struct Variable {
    std::atomic<std::uint32_t> keys{0};
    /// Null where the fast thread publishes.
    std::unique_ptr<Adder> ended;
    Highest sampling;
    Highest largest_sample;
    std::atomic<bool> omits{false};
    std::atomic<bool> has_lapsed{false};
    std::atomic<bool> has_untimed{false};
  };

  void on_due(Time due, Time now) override;
  void anticipate() const override;
  [[nodiscard]] bool has_undated() const override;
  void collect_undated(Time now) override;
  void flush() override { fast_->flush(); }
  void on_long_tick() override { fast_->interrupt_turn(); }
  [[nodiscard]] bool may_publish() const override { return !is_suspended_ && !audience_->is_behind(); }
  [[nodiscard]] bool awaits_acknowledgment() const override { return audience_->is_awaited(); }
  [[nodiscard]] Time added_until() const override { return collected_until_; }

  bool leave_dated(std::uint32_t variable, std::span<const Entry> entries, Period passed);
  void call_hooks(Time due, Time now);
  void collect(Source& source);
  void signal_tick();

  FastThread* fast_;
  Ticker* ticker_;
  Loop* first_;
  const Audience* audience_;
  /// It has room for all that there can be, since any thread may use those that there are.
  std::vector<Variable> variables_{kMaxVariables};
  std::uint32_t variable_count_ = 0;
  /// The calls that give times, and how many of their entries have been left there and taken.
  Handoff dated_;
  std::size_t dated_left_ = 0;
  std::atomic<std::size_t> dated_taken_{0};
  /// The application's word moves on only behind its counts: from the adders to a tick, and from there to `ended`.
  std::atomic<Time> added_until_{kNever};
  std::atomic<Time> signalled_until_{Time{}};
  Time collected_until_ = kNever;
  std::atomic<Time> ended_until_{kNever};
  std::atomic<bool> is_suspended_{false};
  std::atomic<bool> waits_{false};
  std::atomic<Time> due_{kNever};
  std::atomic<bool> due_waits_{false};
  /// The fast thread, while it calls the hooks.
  std::atomic<std::thread::id> hooked_on_;

  /// The fast thread's.
  std::vector<Source> sources_;
  std::vector<Hook> hooks_;
  /// Nothing says since when the counts of a hook's first call have gathered, so those get no time.
  Time hooked_at_;
  bool stopped_ = false;
};

}  // namespace tallycast
