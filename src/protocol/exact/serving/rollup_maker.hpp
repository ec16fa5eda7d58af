// When a witness cuts its totals, and the rollups that it makes of the cuts.
#pragma once

#include <array>
#include <optional>

#include "protocol/exact/serving/rollup_sender.hpp"
#include "protocol/exact/serving/rota.hpp"
#include "protocol/exact/serving/saved_totals.hpp"

namespace tallycast {

/// The sender cuts for each rollup. The others cut too, and send nothing, so that each always has a recent vector that
/// the replicas have reached, from which it can take over. Any of them makes a whole rollup when a replica asks.
class RollupMaker {
 public:
  RollupMaker(Context& context, const Segments& segments, SavedTotals& totals, PagePool& pool, std::uint64_t run,
              Time now);

  /// For each that is answered.
  void on_query(NodeId from, const Query& query, Time now);
  /// For Standing.
  [[nodiscard]] Duration slack(Time now) const { return rota_.slack(now); }
  /// The totals have been replaced.
  void abandon_cut();
  /// It has yet to sweep part of its last cut.
  [[nodiscard]] bool is_cutting() const { return segment_ < segments_->all().size(); }
  void finish_cut();
  /// Handles kPageRequest and kEcho.
  void receive(NodeId from, const Frame& frame, const Feed::Situation& situation, Time now);
  void on_reply(std::size_t witness, const Reply& reply, Time now);
  /// `standing` is that of the totals as they are now. While updates wait, it makes its rollups more slowly.
  Time poll(const Standing& standing, const Feed::Situation& situation, bool updates_wait, Time now);

  void describe(NodeId to, Reply& reply, Time now) const {
    if (role_of(to) == Role::kWitness) {
      reply.third = {rota_.tell_of_third(index_of(to), now)};
    }
    reply.on_schedule = is_on_schedule(now);
    reply.rollup = lanes_[0].sender.sent_to(to);
    reply.whole = lanes_[1].sender.sent();
  }

 private:
  /// The first is for all replicas, and the second for those that are catching up.
  struct Lane {
    RollupSender sender;
    std::optional<RollupDraft> draft;

    [[nodiscard]] bool busy() const { return draft || sender.busy(); }
  };

  enum class Traffic : std::uint8_t {
    kBusy,
    /// Few entries come. That may be a stall, which hurrying would make worse.
    kLull,
    /// Publishers have said that their ticks are empty, so the totals must now converge.
    kEnded,
  };

  /// A replica has needed a whole rollup for this long.
  void want_whole(Duration waited, Time now);
  /// The share of lost pages that the next rollup should survive.
  [[nodiscard]] double loss_to_survive() const;
  /// A sender whose proof is older than this, or has stood still for longer, is replaced.
  [[nodiscard]] Duration longest_lag(Time now) const;
  [[nodiscard]] bool is_on_schedule(Time now) const;
  void watch_traffic(const Feed::Situation& situation, Time now);
  [[nodiscard]] bool has_outgrown_base() const;
  Time consider_cut(const Standing& standing, Time now);
  void abandon_sending();
  void sweep_segment();
  void sign(Time now);

  Context* context_;
  const Segments* segments_;
  SavedTotals* totals_;
  Rota rota_;
  PagePool* pool_;
  Uplink uplink_;
  FarReplicas far_;
  /// As of the last cut.
  FarReplicas::Way worst_;
  std::array<Lane, 2> lanes_;
  Budget served_;
  /// The next segment of the last cut to sweep. After the last, it is past any that there can be.
  std::size_t segment_ = SIZE_MAX;
  Time worked_at_ = kLongAgo;
  /// As of the last poll.
  Time proven_ = kLongAgo;
  Time cut_at_ = kLongAgo;
  bool cut_was_sent_ = false;
  /// Of the last cut that was sent to all.
  Time sent_cut_at_ = kLongAgo;
  Time sent_proven_ = kLongAgo;
  std::uint64_t sent_version_ = 0;
  Counts sent_sum_;
  /// How many rollups have been sent from the present base, and the size of the first.
  std::size_t sent_from_base_ = 0;
  std::size_t first_pages_ = 0;
  /// How many entries the last cut had, and the most that came between two cuts since the base.
  std::uint64_t entries_at_cut_ = 0;
  std::uint64_t most_entries_ = 0;
  /// When the totals were last seen to be busy, and when they had this many entries.
  Time busy_at_ = kLongAgo;
  Time counted_at_ = kLongAgo;
  std::uint64_t entries_ = 0;
  std::uint64_t empty_ticks_ = 0;
  Traffic traffic_ = Traffic::kLull;
  std::optional<Time> whole_wanted_;
  Time whole_cut_at_ = kLongAgo;
};

}  // namespace tallycast
