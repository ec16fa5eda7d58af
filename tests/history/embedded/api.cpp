#include "api.hpp"

#include <chrono>
#include <utility>

#include "tallycast/aggregator.hpp"
#include "tallycast/tallycast.h"

namespace history {
namespace {

using namespace tallycast;
using namespace std::chrono_literals;

constexpr const char* kVariable = "counts";
constexpr std::uint64_t kPacketBytes = 100;
constexpr std::uint32_t kPatienceMs = 20'000;

RateQuery query() {
  RateQuery query;
  query.limit.rate.packets_per_s = kLimitPps;
  return query;
}

RateMeterOptions reporting_to(RateCallback on_report) {
  RateMeterOptions options;
  options.on_report = std::move(on_report);
  options.prompt = true;
  return options;
}

class Cpp final : public Api {
 public:
  Cpp(const Cluster& cluster, std::uint16_t id, RateCallback on_rates)
      : meter_(RatePlan(query()), reporting_to(on_rates)),
        replica_(cluster, id),
        variable_(replica_.variable(kVariable)) {
    variable_.set_limits(query().limits());
    if (cluster.aggregators.empty()) {
      replica_.observe(meter_);
    } else {
      replica_.listen(std::move(on_rates));
    }
    replica_.start();
  }

  std::future<PublishResult> publish(std::span<const Entry> entries) override { return variable_.publish(entries); }
  std::optional<Reading> read(std::span<const Key> keys, bool local) override {
    return local ? variable_.read_local(keys) : variable_.read(keys);
  }
  Add make_adder() override {
    return [&adder = variable_.make_adder()](Key key, std::uint64_t packets, std::optional<Period> passed) {
      if (passed && passed->from == passed->to) {
        adder.mark(passed->from);
      } else if (passed) {
        adder.mark(passed->from, passed->to);
      }
      std::ignore = adder.add(key, {packets * kPacketBytes, packets});
    };
  }
  bool ready() override { return replica_.status().ready; }
  bool stop() override { return replica_.stop(kPatienceMs * 1ms); }

 private:
  RateMeter meter_;
  Replica replica_;
  Variable variable_;
};

template <typename T>
T* checked(T* made) {
  if (made == nullptr) {
    throw Error(tallycast_last_error());
  }
  return made;
}

class C final : public Api {
 public:
  C(const std::filesystem::path& file, std::uint16_t id)
      : replica_(checked(tallycast_open(file.c_str(), id, nullptr, 0))),
        variable_(checked(tallycast_find_variable(replica_, kVariable))) {
    tallycast_set_limit(variable_, 0, kLimitPps);
  }

  std::future<PublishResult> publish(std::span<const Entry> entries) override {
    std::vector<tallycast_entry> plain;
    for (const Entry& entry : entries) {
      plain.push_back({raw(entry.key), {entry.counts.bytes, entry.counts.packets}});
    }
    const tallycast_result said = tallycast_publish(variable_, plain.data(), plain.size(), 300);
    PublishResult result;
    if (said != TALLYCAST_REFUSED) {
      result.outcome = said == TALLYCAST_OK ? Outcome::kSaved : Outcome::kUnknown;
    }
    std::vector<tallycast_ack> acks(tallycast_last_acks(nullptr, 0));
    tallycast_last_acks(acks.data(), acks.size());
    for (const tallycast_ack& ack : acks) {
      result.acks.push_back({{}, Topic{ack.topic}, Epoch{ack.epoch}, Sequence{ack.sequence}});
    }
    std::promise<PublishResult> promise;
    promise.set_value(std::move(result));
    return promise.get_future();
  }

  std::optional<Reading> read(std::span<const Key> keys, bool local) override {
    std::vector<std::uint32_t> plain;
    for (const Key key : keys) {
      plain.push_back(raw(key));
    }
    std::vector<tallycast_counts> counts(keys.size());
    tallycast_freshness said{};
    const Time asked = Clock::now();
    const tallycast_result result =
        (local ? tallycast_read_local : tallycast_read)(variable_, plain.data(), plain.size(), counts.data(), &said);
    if (result == TALLYCAST_NOT_READY) {
      return std::nullopt;
    }
    if (result == TALLYCAST_ERROR) {
      throw Error(tallycast_last_error());
    }
    Freshness freshness;
    freshness.fresh = result == TALLYCAST_OK;
    if (said.age_ns >= 0) {
      freshness.age = Duration(said.age_ns);
    }
    freshness.silent_publishers.resize(said.silent_publishers);
    tallycast_last_silent(freshness.silent_publishers.data(), said.silent_publishers);
    freshness.holding_publishers.resize(said.holding_publishers);
    tallycast_last_holding(freshness.holding_publishers.data(), said.holding_publishers);
    std::vector<Counts> totals;
    totals.reserve(counts.size());
    for (const tallycast_counts& each : counts) {
      totals.push_back({each.bytes, each.packets});
    }
    return Reading(std::move(freshness), std::move(totals), asked);
  }

  Add make_adder() override {
    tallycast_adder* const adder = checked(tallycast_make_adder(variable_));
    return [adder](Key key, std::uint64_t packets, std::optional<Period> passed) {
      if (passed) {
        tallycast_mark(adder, static_cast<std::uint64_t>((Clock::now() - passed->to).count()));
      }
      tallycast_add(adder, raw(key), packets * kPacketBytes, packets);
    };
  }
  bool ready() override { return tallycast_ready(replica_); }
  bool stop() override { return tallycast_close(replica_, kPatienceMs) == TALLYCAST_OK; }

 private:
  tallycast_replica* replica_;
  tallycast_variable* variable_;
};

}  // namespace

std::unique_ptr<Api> open_cpp(const std::filesystem::path& file, std::uint16_t id, RateCallback on_rates) {
  return std::make_unique<Cpp>(load_cluster(file), id, std::move(on_rates));
}

std::unique_ptr<Api> open_c(const std::filesystem::path& file, std::uint16_t id) {
  return std::make_unique<C>(file, id);
}

void run_aggregator(const std::filesystem::path& file, std::uint16_t id, const std::function<void()>& wait) {
  Aggregator* sender = nullptr;
  const auto pass_on = [&](const RateReport& report, Time now) { sender->send_rates(report, now); };
  RateMeter meter(RatePlan(query()), reporting_to(pass_on));
  Aggregator aggregator(load_cluster(file), id);
  sender = &aggregator;
  aggregator.observe(meter);
  aggregator.start();
  wait();
}

}  // namespace history
