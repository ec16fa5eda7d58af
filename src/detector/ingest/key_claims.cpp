// A claim adds (the prefix's hash, 1) to the spare key's entry. All claims of a key agree exactly when its first
// counter is the hash times its second. A node uses a key only if that holds in totals that are proven to be newer than
// its own saved claim. Of two nodes that disagree, the one whose claim was saved later must see the other's, and backs
// off.
#include "detector/ingest/key_claims.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <thread>
#include <vector>

namespace tallycast::ingest {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(2);

class Claim {
 public:
  Claim(const Variable& variable, const PrefixTable& table, Duration limit)
      : variable_(variable), deadline_(Clock::now() + limit) {
    for (std::uint32_t key = table.base_keys(); key < table.used_keys(); ++key) {
      keys_.push_back(Key{key - table.base_keys()});
      prefixes_.push_back(*table.prefix_of(Key{key}));
    }
  }

  bool make() {
    // Looking first keeps a node that is plainly wrong from disturbing the others.
    if (!uncontested() || !add(1)) {
      return false;
    }
    try {
      return uncontested();
    } catch (const Error&) {
      // This node lost a race and has used nothing. Counters wrap, so it can take its claim back.
      add(~std::uint64_t{0});
      throw;
    }
  }

 private:
  bool add(std::uint64_t times) {
    std::vector<Entry> entries;
    entries.reserve(keys_.size());
    for (const Key key : keys_) {
      entries.push_back({key, {prefixes_[raw(key)].hash() * times, times}});
    }
    std::future<PublishResult> result = variable_.publish(entries);
    return result.wait_for(deadline_ - Clock::now()) == std::future_status::ready &&
           result.get().outcome == Outcome::kSaved;
  }

  /// Totals that hold everything saved before this call. They need not be fresh, so far sites can claim too.
  [[nodiscard]] std::optional<Reading> read_current() const {
    const Time asked = Clock::now();
    for (Time now = asked; now < deadline_; now = Clock::now()) {
      std::optional<Reading> reading = variable_.read(keys_);
      if (reading && reading->freshness().age && now - *reading->freshness().age >= asked) {
        return reading;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return std::nullopt;
  }

  [[nodiscard]] bool uncontested() const {
    const std::optional<Reading> reading = read_current();
    if (!reading) {
      return false;
    }
    for (const Key key : keys_) {
      const Counts& total = reading->even_if_stale()[raw(key)];
      if (total.bytes != prefixes_[raw(key)].hash() * total.packets) {
        throw Error(fmt::format(
            "another node uses the key of {} for a different prefix, so their files of prefix changes differ; "
            "copy the file from a node that reports no such problem",
            prefixes_[raw(key)].to_string()));
      }
    }
    return true;
  }

  Variable variable_;
  Time deadline_;
  std::vector<Key> keys_;
  std::vector<Prefix> prefixes_;
};

}  // namespace

VariableSpec key_claims_variable(const PrefixTable& table) {
  return {.name = "key-claims", .keys = table.keys() - table.base_keys(), .topics = 1, .schema = "key-claims-1"};
}

bool claim_keys(const Variable& claims, const PrefixTable& table, Duration limit) {
  return table.used_keys() == table.base_keys() || Claim(claims, table, limit).make();
}

}  // namespace tallycast::ingest
