// A node uses a spare key only if all claims of it agree, in totals that are proven to be newer than its own claim. A
// claim adds (the prefix's hash, 1) to the key's entry, so all agree exactly when the first counter is the hash times
// their number. That alone is safe, but a node that lost a race and died would leave the key spoilt for all. So a node
// first adds a bid, and claims only if no rival bid came meanwhile. Bids are never taken back and bind nobody.
#include "detector/ingest/key_claims.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

namespace tallycast::ingest {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(2);
/// How long a rival's bid gets to become a claim, before it is taken to be a dead node's.
constexpr Duration kBidLasts = std::chrono::milliseconds(700);

/// The second counter has the claims in its lower half. The upper half adds up the bids, which are a count of 12 bits
/// under 20 bits of the hash.
std::uint32_t claims_in(const Counts& entry) { return static_cast<std::uint32_t>(entry.packets); }
std::uint32_t bids_in(const Counts& entry) { return static_cast<std::uint32_t>(entry.packets >> 32U); }
std::uint32_t bid_for(const Prefix& prefix) { return static_cast<std::uint32_t>(prefix.hash()) << 12U | 1U; }
bool all_for(const Prefix& prefix, std::uint32_t bids) { return bids == bid_for(prefix) * (bids & 0xFFFU); }

/// A claim of an entry that has served before counts as this many, which shows even to a node that knows of neither.
constexpr std::uint64_t kReusedWeight = 1U << 16U;

Counts counts_of(const KeyClaim& claim) {
  const std::uint64_t weight = claim.reused ? kReusedWeight : 1;
  return {claim.prefix.hash() * weight, weight};
}

class Claim {
 public:
  Claim(const Variable& variable, const PrefixTable& table, Duration limit)
      : variable_(variable), deadline_(Clock::now() + limit) {
    std::ranges::transform(table.claims(), std::back_inserter(open_),
                           [](const KeyClaim& claim) { return Open{claim}; });
  }

  /// For a node that knows of no added prefix, and so has no claim that could show that it is out of date.
  [[nodiscard]] bool check_nothing_is_reused() const {
    const std::optional<Reading> reading = read_current({Key{0}});
    if (reading && claims_in(reading->even_if_stale()[0]) >= kReusedWeight) {
      throw Error(
          "other nodes have given retired prefixes' keys to new ones, and the file of prefix changes here lacks that; "
          "copy the file from a node that reports no such problem");
    }
    return reading.has_value();
  }

  bool make() {
    if (!look()) {
      return false;
    }
    for (bool rivalled = rivals_since_last_look_; !open_.empty(); rivalled = true) {
      if (rivalled && !give_way()) {
        return false;
      }
      if (!add([](const KeyClaim& claim) { return Counts{0, std::uint64_t{bid_for(claim.prefix)} << 32U}; }) ||
          !look()) {
        return false;
      }
      if (!rivals_since_last_look_) {
        return claim();
      }
    }
    return true;
  }

 private:
  struct Open {
    KeyClaim claim;
    std::uint32_t bids = 0;
  };

  bool claim() {
    const std::vector<Open> claimed = open_;
    try {
      return add(counts_of) && look() && open_.empty();
    } catch (const Error&) {
      // A rival was held up for longer than its bid lasted. Counters wrap, so this node can take its claim back.
      open_ = claimed;
      add([](const KeyClaim& claim) { return Counts{-counts_of(claim).bytes, -counts_of(claim).packets}; });
      throw;
    }
  }

  /// The random part keeps two rivals from bidding at the same moment again.
  bool give_way() {
    std::random_device random;
    std::this_thread::sleep_until(std::min(deadline_, Clock::now() + kBidLasts + kBidLasts * (random() % 64) / 128));
    return look();
  }

  bool add(Counts (*counts_for)(const KeyClaim&)) {
    std::vector<Entry> entries;
    entries.reserve(open_.size());
    for (const Open& open : open_) {
      entries.push_back({open.claim.entry, counts_for(open.claim)});
    }
    if (entries.empty()) {
      return true;
    }
    std::future<PublishResult> result = variable_.publish(entries);
    return result.wait_for(deadline_ - Clock::now()) == std::future_status::ready &&
           result.get().outcome == Outcome::kSaved;
  }

  /// Totals that hold everything saved before this call. They need not be fresh, so far sites can claim too.
  [[nodiscard]] std::optional<Reading> read_current(const std::vector<Key>& keys) const {
    const Time asked = Clock::now();
    for (Time now = asked; now < deadline_; now = Clock::now()) {
      std::optional<Reading> reading = variable_.read(keys);
      if (reading && reading->freshness().age && now - *reading->freshness().age >= asked) {
        return reading;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return std::nullopt;
  }

  /// Leaves open the keys that nobody has claimed. False if the cluster does not answer in time.
  bool look() {
    std::vector<Key> keys(open_.size());
    std::ranges::transform(open_, keys.begin(), [](const Open& open) { return open.claim.entry; });
    const std::optional<Reading> reading = keys.empty() ? std::nullopt : read_current(keys);
    std::vector<Open> unclaimed;
    rivals_since_last_look_ = false;
    for (std::size_t i = 0; reading && i < open_.size(); ++i) {
      const auto& [claim, bids] = open_[i];
      const Prefix& prefix = claim.prefix;
      const Counts& total = reading->even_if_stale()[i];
      const Counts entry{total.bytes - claim.origin.bytes, total.packets - claim.origin.packets};
      if (entry.bytes != prefix.hash() * claims_in(entry)) {
        throw Error(fmt::format(
            "another node uses the key of {} for a different prefix, so their files of prefix changes differ; "
            "copy the file from a node that reports no such problem",
            prefix.to_string()));
      }
      if (claims_in(entry) == 0) {
        rivals_since_last_look_ = rivals_since_last_look_ || !all_for(prefix, bids_in(entry) - bids);
        unclaimed.push_back({claim, bids_in(entry)});
      }
    }
    return std::exchange(open_, std::move(unclaimed)).empty() || reading;
  }

  Variable variable_;
  Time deadline_;
  std::vector<Open> open_;
  bool rivals_since_last_look_ = false;
};

}  // namespace

VariableSpec key_claims_variable(const PrefixTable& table) {
  return {.name = "key-claims", .keys = table.keys() - table.base_keys(), .topics = 1, .schema = "key-claims-1"};
}

bool claim_keys(const Variable& claims, const PrefixTable& table, Duration limit) {
  Claim claim(claims, table, limit);
  const bool has_reclaimed =
      std::ranges::count(table.changes(), PrefixChange::Kind::kReclaim, &PrefixChange::kind) != 0;
  return has_reclaimed || !table.claims().empty() ? claim.make() : claim.check_nothing_is_reused();
}

}  // namespace tallycast::ingest
