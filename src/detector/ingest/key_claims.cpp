// A node uses a spare key only if all claims of it agree, in totals that are proven to be newer than its own claim. A
// claim adds (the prefix's hash, 1) to the key's record, so all agree when the first counter is the hash times their
// number. That alone is safe, but two prefixes' claims would leave the key spoilt for all. So a node first pledges, and
// claims only if all pledges then agree, which they can for one prefix alone. Two prefixes' pledges block the key until
// one side takes its own back, so before that a node bids, and pledges only if no rival bid came meanwhile. Bids are
// never taken back and bind nobody.
#include "detector/ingest/key_claims.hpp"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "runtime/cluster_file.hpp"

namespace tallycast::ingest {
namespace {

/// How long a rival's bid gets to become a pledge, before it is taken to be a dead node's.
constexpr Duration kBidLasts = std::chrono::milliseconds(700);

/// Pledges of dead nodes may lie in the upper half of the first counter, so claims are judged by the lower.
bool may_be_for(const Prefix& prefix, const Counts& record) {
  return static_cast<std::uint32_t>(record.bytes - (prefix.hash() * claims_in(record))) == 0 &&
         (claims_in(record) != 0 || all_for(prefix, pledges_in(record)));
}

/// The claiming of some keys of one shard.
class Claim {
 public:
  struct Open {
    Key record{};
    Prefix prefix;
    std::uint32_t bids = 0;
  };

  Claim(const Variable& variable, std::vector<Open> open, Time deadline)
      : variable_(variable), deadline_(deadline), open_(std::move(open)) {}

  bool make() {
    if (!look()) {
      return false;
    }
    for (bool rivalled = rivals_since_last_look_; !open_.empty(); rivalled = true) {
      if (rivalled && !give_way()) {
        return false;
      }
      if (!add([](const Prefix& prefix) { return Counts{0, std::uint64_t{bid_for(prefix)} << 32U}; }) || !look()) {
        return false;
      }
      if (!rivals_since_last_look_) {
        return claim();
      }
    }
    return true;
  }

 private:
  bool claim() {
    const std::vector<Open> claimed = open_;
    try {
      if (!add(pledge_for) || !look()) {
        return false;
      }
    } catch (const Error&) {
      // A rival was held up for longer than its bid lasted. Counters wrap, so this node can take its pledge back.
      open_ = claimed;
      add([](const Prefix& prefix) { return Counts{-pledge_for(prefix).bytes, 0}; });
      throw;
    }
    open_ = claimed;
    return add([](const Prefix& prefix) { return Counts{prefix.hash() - pledge_for(prefix).bytes, 1}; }) && look() &&
           open_.empty();
  }

  /// The random part keeps two rivals from bidding at the same moment again.
  bool give_way() {
    std::random_device random;
    std::this_thread::sleep_until(std::min(deadline_, Clock::now() + kBidLasts + kBidLasts * (random() % 64) / 128));
    return look();
  }

  bool add(Counts (*counts_for)(const Prefix&)) {
    std::vector<Entry> entries;
    entries.reserve(open_.size());
    for (const Open& open : open_) {
      entries.push_back({open.record, counts_for(open.prefix)});
    }
    return save_by(variable_, entries, deadline_);
  }

  /// Leaves open the keys that nobody has claimed. False if the cluster does not answer in time.
  bool look() {
    std::vector<Key> keys(open_.size());
    std::ranges::transform(open_, keys.begin(), &Open::record);
    const std::optional<std::vector<Counts>> totals = read_current(variable_, keys, deadline_);
    if (!totals) {
      return false;
    }
    std::vector<Open> unclaimed;
    rivals_since_last_look_ = false;
    for (std::size_t i = 0; i < open_.size(); ++i) {
      const auto& [record, prefix, bids] = open_[i];
      const Counts& total = (*totals)[i];
      if (!may_be_for(prefix, total)) {
        refuse_claim(prefix);
      }
      if (claims_in(total) == 0) {
        rivals_since_last_look_ = rivals_since_last_look_ || !all_for(prefix, bids_in(total) - bids);
        unclaimed.push_back({record, prefix, bids_in(total)});
      }
    }
    open_ = std::move(unclaimed);
    return true;
  }

  Variable variable_;
  Time deadline_;
  std::vector<Open> open_;
  bool rivals_since_last_look_ = false;
};

/// The format's version, the numbering, and then a line for each spare key in use.
std::string note_of(const PrefixTable& table) {
  std::string note = "1 " + table.schema() + "\n";
  for (const KeyClaim& claim : table.claims()) {
    note += claim.prefix.value_or(Prefix()).to_string() + "\n";
  }
  return note;
}

std::string read_note(const std::filesystem::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

}  // namespace

PrefixTable KeyClaims::usable_at_start(const PrefixTable& table) const {
  const std::string wanted = note_of(table);
  const std::string noted = table.origins().empty() ? read_note(note_file_) : "";
  const auto lines = std::count(wanted.begin(), std::ranges::mismatch(wanted, noted).in1, '\n');
  std::set<Key> withheld = unconfirmed(table);
  for (std::ptrdiff_t line = 1; line < lines; ++line) {
    withheld.erase(table.claims()[line - 1].key);
  }
  return table.as_confirmed(std::move(withheld), {});
}

void KeyClaims::note_confirmed(const PrefixTable& table) const try {
  if (!note_file_.empty() && !table.claims().empty() && unconfirmed(table).empty() &&
      read_note(note_file_) != note_of(table)) {
    std::filesystem::create_directories(note_file_.parent_path());
    replace_file(note_file_, note_of(table));
  }
} catch (const std::exception&) {
  return;  // With a full disk, the next start waits for the cluster's word and says so.
}

bool KeyClaims::confirm(const PrefixTable& table, Duration limit) {
  if (!table.origins().empty()) {
    return reused_.check(table, limit);
  }
  const bool is_claimed = table.claims().empty() ? reused_.check_there_are_none(limit) : claim(table, limit);
  return is_claimed && returns_.record(table, limit);
}

bool KeyClaims::claim(const PrefixTable& table, Duration limit) {
  std::map<std::uint8_t, std::vector<Claim::Open>> by_shard;
  for (const Key key : unconfirmed(table)) {
    const std::uint32_t nth = raw(key) - table.base_keys();
    by_shard[places_.shard_of_record(nth)].push_back({places_.record(nth), table.prefix_of(key).value()});
  }
  const Variable records = replica_->variable(kClaimsVariable);
  for (const auto& [shard, open] : by_shard) {
    // A shard in which the replica has not caught up must not hold up the others.
    const bool may_answer = !places_.spread() || records.read({&open.front().record, 1});
    if (may_answer && Claim(records, open, Clock::now() + limit).make()) {
      for (const Claim::Open& claimed : open) {
        confirmed_[table.find(claimed.prefix).value()] = claimed.prefix;
      }
    }
  }
  return unconfirmed(table).empty();
}

std::set<Key> KeyClaims::unconfirmed(const PrefixTable& table) const {
  if (!table.origins().empty()) {
    return reused_.unusable(table);
  }
  std::set<Key> keys;
  for (const KeyClaim& claim : table.claims()) {
    if (const auto found = confirmed_.find(claim.key); found == confirmed_.end() || found->second != claim.prefix) {
      keys.insert(keys.end(), claim.key);
    }
  }
  return keys;
}

PrefixTable KeyClaims::usable(const PrefixTable& table) const {
  // A withheld key keeps its origin: its total may be an old one from a backup, and then belongs to the former prefix.
  std::set<Key> withheld = unconfirmed(table);
  std::vector<Key> emptied = reused_.emptied(table);
  std::erase_if(emptied, [&](Key key) { return withheld.contains(key); });
  return table.as_confirmed(std::move(withheld), emptied);
}

void KeyClaims::require_every_addition(const PrefixTable& table, Duration limit) const {
  if (table.spare_keys() == 0) {
    return;
  }
  reused_.require_known_past();
  returns_.require_all(table, limit);
  const std::vector<Counts> records = read_records(table.spare_keys(), limit);
  for (std::size_t nth = 0; nth < records.size(); ++nth) {
    const KeyClaim claim = nth < table.claims().size() ? table.claims()[nth] : KeyClaim{};
    if (!claim.prefix && claims_in(records[nth]) > claims_in(claim.origin)) {
      throw Error("the cluster has counted for prefixes that the file of prefix changes here lacks; copy the latest");
    }
  }
}

std::set<Key> KeyClaims::claimed_by_others(const PrefixTable& table, Duration limit) const {
  std::set<Key> keys;
  if (table.origins().empty() && !table.claims().empty()) {
    const std::vector<Counts> records = read_records(table.claims().size(), limit);
    for (std::size_t nth = 0; nth < records.size(); ++nth) {
      if (const KeyClaim& claim = table.claims()[nth];
          claims_in(records[nth]) != 0 && !may_be_for(claim.prefix.value(), records[nth])) {
        keys.insert(claim.key);
      }
    }
  }
  return keys;
}

std::vector<Counts> KeyClaims::read_records(std::size_t count, Duration limit) const {
  auto records = read_current(replica_->variable(kClaimsVariable), places_.first_records(count), Clock::now() + limit);
  return records ? std::move(*records) : throw Error("the records of added prefixes could not be read");
}

}  // namespace tallycast::ingest
