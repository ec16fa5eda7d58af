// A node's subscription at one switch or leaf, and the failure detector that goes with it.
#pragma once

#include <cstdint>

#include "protocol/base/timers.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Sends the Hellos that renew the subscription, and judges the other side by its answers:
///
///     answering ──overdue──▶ suspected ──two unanswered Hellos──▶ lost ──any answer──▶ answering
///
/// Trouble adds only a few Hellos. A doubt brings the next one forward, and so does a missing answer, but the waits in
/// a run of either double until they are the usual interval.
class Contact {
 public:
  enum class State : std::uint8_t { kAnswering, kSuspected, kLost };

  /// `run` tells this process's Hellos from those of its earlier runs. The context must outlive it.
  Contact(Context& context, std::uint64_t run, NodeId with) : context_(&context), run_(run), with_(with) {}

  /// The next poll sends a change. With an empty subscription, Hellos only ask for an answer.
  void subscribe(const Subscription& subscription);
  /// Ends the subscription with one last Hello. If that is lost, the subscription lapses.
  void leave(Time now);
  /// Makes the next poll send a Hello, unless one has left within `unless_within`.
  void ask(Duration unless_within = {}) { hello_due_ = std::min(hello_due_, hello_sent_ + unless_within); }
  /// The same, on a doubt that the last answer still holds.
  void ask_again(Time now);
  /// Sends only one Hello in this many from now on, and is that much slower to miss the answers.
  void set_thinning(unsigned times);
  /// It becomes suspected unless it is heard by then.
  void expect_by(Time deadline) { deadline_ = std::min(deadline_, deadline); }
  /// It has brought a frame, so it is answering, and should bring another by `deadline`.
  void hear(Time deadline) {
    state_ = State::kAnswering;
    deadline_ = deadline;
  }
  /// Returns whether the Welcome answers a later Hello than any before it.
  bool on_welcome(const Welcome& welcome, Time now);
  /// `timeout` is how long an answer may take.
  Time poll(Duration timeout, Time now);

  [[nodiscard]] NodeId node() const { return with_; }
  [[nodiscard]] State state() const { return state_; }
  /// The next poll will suspect it.
  [[nodiscard]] bool is_overdue(Time now) const { return state_ == State::kAnswering && now >= suspicion_due(); }
  /// It is not lost, and has answered lately.
  [[nodiscard]] bool is_up(Duration timeout, Time now) const;
  /// When the latest Hello was sent, and when the latest one was sent that has been answered.
  [[nodiscard]] Time asked() const { return hello_sent_; }
  [[nodiscard]] Time answered() const { return answered_; }
  /// How long that answer took.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  /// When a Hello was last repeated for lack of an answer.
  [[nodiscard]] Time repeated() const { return repeated_; }

 private:
  [[nodiscard]] Time may_doubt_at() const;
  [[nodiscard]] Time suspicion_due() const { return std::max(deadline_, std::min(may_doubt_at(), hello_due_)); }
  void count_doubt(Time now);
  /// How long the Hello that has just left is waited for.
  [[nodiscard]] Duration retry_after(Duration timeout, Time now) const;
  void send_hello(Time now);

  Context* context_;
  std::uint64_t run_;
  NodeId with_;
  Subscription subscription_;
  State state_ = State::kAnswering;
  /// While it is answering: when to suspect it.
  Time deadline_ = kNever;
  /// The last doubt, and the first of its run.
  Time doubted_at_ = kLongAgo;
  Time doubts_since_ = kLongAgo;
  /// When the present subscription was first sent. An answer to an earlier Hello does not confirm it.
  Time changed_at_ = kLongAgo;
  Time hello_sent_ = kLongAgo;
  Time hello_due_ = kLongAgo;
  Time answered_ = kLongAgo;
  Time repeated_ = kLongAgo;
  Duration round_trip_{};
  /// Hellos since the last answer, or since it was suspected.
  unsigned unanswered_ = 0;
  unsigned thinning_ = 1;
  /// How long the latest answer shows that the other side is up.
  Duration answer_stands_ = timers::kUnanswered;
};

}  // namespace tallycast
