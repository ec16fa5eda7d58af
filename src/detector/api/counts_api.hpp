// The calls /v1/publish, /v1/totals and /v1/read, by prefix or by a variable's keys.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>

#include "detector/api/counts_request.hpp"
#include "detector/http/turns.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

/// `freshness` as it stands `elapsed` after it was proved.
Freshness aged(Freshness freshness, Duration elapsed, Duration bound);

class CountsApi {
 public:
  /// Gives the current table, or throws HttpError while there is none.
  using Tables = std::function<std::shared_ptr<const PrefixTable>()>;
  /// Is given each publish by prefix that is taken, for the limits on hosts and kinds of traffic.
  using CountTargets = std::function<void(const PrefixTable&, std::span<const Entry>, Period)>;

  /// The replica must outlive it. A library's cluster has neither of the last two.
  CountsApi(Replica& replica, const Cluster& cluster, Tables tables, CountTargets count_targets = {})
      : replica_(&replica),
        freshness_bound_(cluster.tuning.freshness_bound),
        shards_(cluster),
        tables_(std::move(tables)),
        count_targets_(std::move(count_targets)) {}

  [[nodiscard]] HttpRoutes routes();
  /// That of an answer given now.
  [[nodiscard]] Freshness freshness() const;
  /// Says so if a publish has just been refused.
  void add_weakness(NodeStatus& status) const;

 private:
  [[nodiscard]] HttpResponse totals(const Request& request);
  HttpResponse publish(const Request& request);
  HttpResponse try_to_publish(const Request& request);
  /// The meters then take this ingress for silent in the variables that are `named`, or in all if none is.
  void note_refusal(const std::vector<std::string_view>& named);
  [[nodiscard]] Key key_of(const PrefixTable& table, const Prefix& prefix) const;

  /// Nothing for a call by prefix.
  [[nodiscard]] std::optional<std::string_view> variable_in(const Request& request) const;
  [[nodiscard]] Variable traffic() const { return replica_->variable(kTrafficVariable); }
  /// `table` has the keys of a call by prefix.
  HttpResponse save(const Request& request, const Variable& variable, std::span<const Entry> entries,
                    std::optional<Period> passed, const PrefixTable* table = nullptr);
  [[nodiscard]] HttpResponse read_columns(const Request& request);
  /// With `in_columns`, the keys are in the body, and the answer does not repeat them.
  [[nodiscard]] HttpResponse totals_by_key(std::string_view name, const Request& request, bool in_columns);
  /// `totals` is JSON text. It is made first, so that the age includes the time that it takes.
  [[nodiscard]] HttpResponse answer(const TotalsRequest& asked, const Reading& reading, const std::string& totals,
                                    std::string_view version = {}) const;

  Replica* replica_;
  Duration freshness_bound_;
  ShardMap shards_;
  Tables tables_;
  CountTargets count_targets_;
  /// A tree of JSON takes several times the memory of its text.
  Turns parsing_{4, std::chrono::seconds(1)};
  std::atomic<unsigned> waiting_ = 0;
  /// Those of them whose keys all lie in one shard, by that, and last the others.
  std::array<std::atomic<unsigned>, kMaxShards + 1> waiting_in_{};
  std::atomic<unsigned> following_ = 0;
  std::atomic<unsigned> reading_long_ = 0;
  std::atomic<Time> refusing_until_;
};

/// The answer to a call that needs totals before there are any.
HttpError not_caught_up();

}  // namespace tallycast::detector
