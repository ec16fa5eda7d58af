// A witness's second thread: the totals of saved updates, their images, the answers to reads, and the rollups.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/exact/serving/feed.hpp"
#include "protocol/exact/serving/rollup_maker.hpp"
#include "protocol/exact/serving/saved_totals.hpp"
#include "protocol/exact/sums/fragments.hpp"

namespace tallycast {

/// It says nothing until it has been fed totals that hold all that was saved before the witness started.
class SumsMachine final : public FeedSink {
 public:
  /// The context has the witness's id, and is not the first thread's. It must outlive the machine.
  explicit SumsMachine(Context& context);

  void take(Feed feed) override;
  [[nodiscard]] std::size_t backlog() const override { return backlog_; }
  [[nodiscard]] bool is_cutting() const override { return rollups_ && rollups_->is_cutting(); }
  std::optional<Feed::Image> take_image() override;
  /// Does a bounded amount of work. Call after take(), and by the time that it returns.
  Time poll(Time now);
  /// Deals with a feed that has only a few short queries, which is less work than waking a thread. If it returns false,
  /// what is left of the feed must be taken as usual.
  bool answer_at_once(Feed& feed, Time now);

  /// `sees` gets each update once it is in the totals.
  void watch(std::function<void(const Update&)> sees) { sees_ = std::move(sees); }

  [[nodiscard]] std::uint64_t run() const { return run_; }
  [[nodiscard]] const SavedTotals& totals() const { return totals_; }

 private:
  struct Waiting {
    NodeId from{};
    Query query;
    Time came;
    /// The cost of its asker's queries that wait, up to this one.
    std::size_t turn = 0;
  };

  void receive(NodeId from, Bytes datagram, Time now);
  void queue(NodeId from, Query query, Time now);
  void add_updates(Time now);
  void finish_cut();
  void begin_image(Feed::Image start);
  void advance_image(Feed::Image& image, Time now);
  [[nodiscard]] Standing standing(Time at) const;
  void answer(const Waiting& waiting, Time now);
  void take_turns();
  Time answer_queries(Time now);
  Time serve(Time now);
  [[nodiscard]] bool should_serve_first(Time now) const;

  Context* context_;
  std::uint64_t run_;
  Segments segments_;
  SavedTotals totals_;
  std::function<void(const Update&)> sees_;
  PagePool pool_{std::size_t{segments_.keys()} * sizeof(Counts)};
  /// Made when the first proof comes.
  std::optional<RollupMaker> rollups_;
  Feed::Situation situation_;
  /// Complete unless the totals are frozen.
  std::optional<Feed::Image> image_;
  Time imaged_at_ = kLongAgo;

  std::deque<Feed> feeds_;
  /// How many of the first feed's updates have been added.
  std::size_t added_ = 0;
  std::deque<std::pair<NodeId, Buffer>> datagrams_;
  std::size_t backlog_ = 0;
  /// The last turn added nothing, for the sake of queries.
  bool has_served_first_ = false;
  Conversation<Reply, Query> talk_{*context_};
  Reassembler<Reply> replies_;
  std::deque<Waiting> waiting_;
};

}  // namespace tallycast
