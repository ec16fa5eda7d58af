// The half of a replica that takes sums: its own totals from rollups, and fresh ones from the witnesses.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/exact/replica/board.hpp"
#include "protocol/exact/sums/fragments.hpp"
#include "protocol/exact/sums/given_totals.hpp"
#include "protocol/exact/sums/peer_totals.hpp"
#include "protocol/exact/sums/reads.hpp"
#include "protocol/exact/sums/rollup_intake.hpp"
#include "protocol/fabric/link/round_trip.hpp"
#include "protocol/machine/recent_least.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

class SumsTaker {
 public:
  /// `topics` is as in ReplicaOptions, and `flags` has one for each topic or is empty for all.
  /// The first three must outlive it, and the caller keeps `publisher` up to date.
  SumsTaker(Context& context, const PublisherNews& publisher, Observer& observer,
            const std::optional<std::vector<Topic>>& topics, std::vector<bool> flags);

  /// Handles the kinds of frame that concern sums, and ignores the rest.
  void receive(NodeId from, const Frame& frame, Time now);
  Time poll(Time now);

  /// Its totals, or a witness's if it keeps none, have been proved to hold all that was saved before it started.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  /// Replies and pages can wait for the time that poll() gave, unless they end a rollup or a read.
  [[nodiscard]] bool dozes() const { return !is_keen_ && !is_fetching_ && (!intake_ || intake_->is_settled()); }
  /// Of the rollups that the replica should subscribe to, as of the last poll.
  [[nodiscard]] const OwnTopicSet& wanted_topics() const { return wanted_topics_; }
  [[nodiscard]] bool subscribed(Topic topic) const { return topics_.empty() || topics_[raw(topic)]; }
  [[nodiscard]] bool takes_all() const { return totals_ && totals_->takes_all(); }
  [[nodiscard]] const Segments& segments() const { return segments_; }
  /// These two describe its own totals.
  [[nodiscard]] Freshness freshness(Time now) const {
    return freshness_of(context_->cluster, own_.standing, own_.current, own_.listed, now);
  }
  [[nodiscard]] std::vector<UpdateId> positions() const;
  void add_problems(NodeStatus& status, Time now) const;

  /// The rest are for keys that it subscribes to, once it has caught up.
  [[nodiscard]] Answer read_own(std::uint32_t variable, std::span<const Key> keys);
  /// Its own totals, for a user. No later read gives less. Empty while they may lack something that an earlier
  /// one showed, in any of the variable's keys.
  [[nodiscard]] std::optional<std::vector<Counts>> show_own(std::uint32_t variable, std::span<const Key> keys);
  /// The same with no check, for a read that began at the order `before`, once is_after() has held for that. Answers
  /// that were given meanwhile overlap it, and so may have more.
  [[nodiscard]] std::vector<Counts> show_in_order(std::uint32_t variable, std::span<const Key> keys);
  [[nodiscard]] const AnswerOrder& order() const { return reads_.order(); }
  [[nodiscard]] bool is_after(const AnswerOrder& before);
  /// As in RolledTotals.
  bool fold_for(std::uint32_t variable, Key key) { return totals_ && totals_->fold_for(variable, key); }
  [[nodiscard]] std::optional<Answer> read_without_waiting(std::uint32_t variable, std::span<const Key> keys) {
    return reads_.without_waiting(variable, keys);
  }
  /// Sends a query. `done` is called at once, or from receive() or poll(). Returns when to poll, at the latest.
  Time read(std::uint32_t variable, std::span<const Key> keys, Reads::Done done, Time now);
  /// For a replica that will not be polled again.
  void refuse_reads() { reads_.refuse_all(); }

 private:
  struct Witness {
    ClockReading clock;
    Time replied = kLongAgo;
    RoundTrip round_trip{Duration{}};
    RecentLeast quickest;
    Time poll_due = kLongAgo;
    /// By its last reply: how old its proof was, beyond its slack, its time on this clock, and whether it was sending
    /// the rollups on schedule.
    Duration lag{};
    Time proven = kLongAgo;
    bool on_schedule = false;

    /// Zero until it has replied.
    [[nodiscard]] Duration least() const { return replied == kLongAgo ? Duration{} : quickest.least(); }
    /// The estimate takes several round trips to believe a distance.
    [[nodiscard]] Duration timeout() const { return std::max(round_trip.timeout(), least() + (least() / 8)); }
  };
  /// This replica had sent no update after `made` by `at`.
  struct Milestone {
    Mark made;
    Time at;
  };

  void on_reply(NodeId from, const Reply& reply, Time now);
  void on_adopted(NodeId sender, const RollupHead& head, Time now);
  /// For a rollup or a peer's totals.
  void on_advanced(bool has_changed, Time now);
  /// Places the last rollup's proof on this node's clock, if its sender's has been read.
  void prove();
  void prove(const ClockReading& clock);
  /// The last rollup was cut after this replica sent the updates in it, which is a reading of its sender's clock too.
  void prove_by_own_updates();
  /// Takes the lists of missing publishers from the reply, unless another witness knows better.
  void take_lists(const Witness& from, const Standing& standing, Time now);
  void name_publishers();
  /// How long its answer may take. It may be much farther than the switch.
  [[nodiscard]] Duration timeout(const Witness& witness) const;
  /// That of the nearest witness that answers, or the link's if none does.
  [[nodiscard]] Duration least_timeout(Time now) const;
  [[nodiscard]] Reads::Paths paths(Time now) const;
  [[nodiscard]] bool answers(const Witness& witness, Time now) const;
  /// It answers, and no other that does is far ahead of it.
  [[nodiscard]] bool is_in_step(const Witness& witness, Time now) const;
  /// A witness has newer totals to give, and no rollup is likely to bring them.
  [[nodiscard]] bool is_starved(Time now) const;
  /// Only its peers are likely to bring its totals any further.
  [[nodiscard]] bool lacks_witnesses(Time now) const;
  [[nodiscard]] std::size_t choose_whole_source(Time now) const;
  Time poll_witnesses(Time now);

  Context* context_;
  const PublisherNews* publisher_;
  Observer* observer_;
  /// When it was first polled, which may be long after it was made.
  Time started_ = kNever;
  std::uint64_t run_;
  /// A flag for each topic, or empty for all.
  std::vector<bool> topics_;
  Segments segments_;
  /// These three are empty at a replica that takes only rates.
  std::optional<RolledTotals> totals_;
  std::optional<RollupIntake> intake_;
  std::optional<PeerTotals> peers_;
  Conversation<Query, Reply> talk_;
  Reads reads_;
  /// By variable.
  std::map<std::uint32_t, GivenTotals> given_;
  std::vector<Witness> witnesses_;

  /// All of an answer from its own totals but the totals themselves.
  Answer own_;
  /// The last rollup's.
  Standing rollup_standing_;
  /// That of the last reply whose lists were taken, and when a reply was last current.
  Standing reply_standing_;
  Time current_reply_at_ = kLongAgo;
  /// Oldest first.
  std::deque<Milestone> milestones_;
  Time adopted_at_;
  /// When its vector last grew.
  Time moved_at_;
  Counts sum_;
  bool caught_up_ = false;
  bool has_told_catch_up_ = false;
  /// It awaits pages that it has asked for, or is making a snapshot.
  bool is_fetching_ = false;
  /// It waits for what some witness's next reply may say.
  bool is_keen_ = false;
  Time polled_witness_at_ = kLongAgo;
  /// Since when it has needed a whole rollup.
  std::optional<Time> stuck_since_;
  std::optional<bool> subscribed_to_whole_;
  OwnTopicSet wanted_topics_;
};

}  // namespace tallycast
