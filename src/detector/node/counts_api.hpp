// The calls /v1/publish and /v1/totals.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "detector/http/http.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::service {

/// `freshness` as it stands `elapsed` after it was proved.
Freshness aged(Freshness freshness, Duration elapsed, Duration bound);

class CountsApi {
 public:
  /// Gives the current table, or throws HttpError while there is none.
  using Tables = std::function<std::shared_ptr<const ingest::PrefixTable>()>;

  CountsApi(Variable traffic, const Cluster& cluster, Tables tables)
      : traffic_(traffic),
        freshness_bound_(cluster.tuning.freshness_bound),
        shards_(cluster),
        tables_(std::move(tables)) {}

  Response publish(const Request& request);
  [[nodiscard]] Response totals(const Request& request) const;

 private:
  [[nodiscard]] Key key_of(const ingest::PrefixTable& table, const ingest::Prefix& prefix) const;

  Variable traffic_;
  Duration freshness_bound_;
  ShardMap shards_;
  Tables tables_;
  std::atomic<unsigned> waiting_ = 0;
};

/// The answer to a call that needs totals before there are any.
HttpError not_caught_up();

}  // namespace tallycast::service
