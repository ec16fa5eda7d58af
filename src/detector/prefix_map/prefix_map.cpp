#include "detector/prefix_map/prefix_map.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <ranges>
#include <set>

#include "detector/prefix_map/prefix_versions.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/api/catalog.hpp"
#include "runtime/api/control_register.hpp"
#include "runtime/api/holding.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPrefixFollowEvery = 500ms;
/// A replica holds a shard's counts back until it has read the shard once.
constexpr Duration kRetryEvery = 50ms;
constexpr Duration kReadLimit = 5s;
constexpr Duration kBorrowEvery = 2s;
/// Half of a register, so that its other users keep room.
constexpr std::size_t kMostLogBytes = std::size_t{32} << 20U;

struct CachedCell {
  Bytes name;
  ClusterId history{};
  std::uint64_t version = 0;
  Bytes value;
  static void fields(auto& io, auto& m) { io(m.name, m.history, m.version, m.value); }
};

/// In the file it follows its own SHA-256.
struct Cache {
  static constexpr std::uint8_t kFormat = 1;
  std::uint8_t format = kFormat;
  Bytes schema;
  std::vector<std::vector<CachedCell>> shards;
  static void fields(auto& io, auto& m) { io(m.format, m.schema, m.shards); }

  /// It points into `file`. Nothing if that is damaged, or has another format.
  static std::optional<Cache> in(Bytes file) {
    Reader read(file);
    Digest digest{};
    read(digest);
    std::optional<Cache> cache = digest == sha256(read.rest()) ? parse<Cache>(read.rest()) : std::nullopt;
    return cache && cache->format == kFormat ? std::move(cache) : std::nullopt;
  }
  [[nodiscard]] std::string file() const {
    const Buffer bytes = serialize(*this);
    return text_of(sha256(bytes)) + text_of(bytes);
  }
};

std::vector<CellLog> logs_in(Bytes file, std::string_view schema) {
  const std::optional<Cache> cache = Cache::in(file);
  std::vector<CellLog> logs;
  if (cache && text_of(cache->schema) == schema) {
    for (const std::vector<CachedCell>& shard : cache->shards) {
      CellLog::Cells cells;
      for (const auto& [name, history, version, value] : shard) {
        cells.emplace_back(text_of(name), Cell{history, version, text_of(value)});
      }
      logs.emplace_back(cells);
    }
  }
  return logs;
}

/// For the heads of two logs.
bool is_ahead(const auto& offered, const auto& held) {
  return offered.version > held.version && (held.version == 0 || offered.history == held.history);
}

std::vector<KeyRange> ranges_of(const Cluster& cluster) {
  const ShardMap map(cluster);
  std::vector<KeyRange> ranges(cluster.shards);
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    ranges[shard] = map.keys_of(shard, map.whole().variable_named(kTrafficVariable));
  }
  return ranges;
}

std::uint8_t shard_in(std::span<const KeyRange> ranges, Key key) {
  return static_cast<std::uint8_t>(std::ranges::upper_bound(ranges, raw(key), {}, &KeyRange::end) - ranges.begin());
}

bool has_free_key(const PrefixTable& table, KeyRange range) {
  const auto spare = std::views::iota(std::clamp(table.base_keys(), range.begin, range.end), range.end);
  return std::ranges::any_of(spare | std::views::reverse,
                             [&](std::uint32_t key) { return !table.record_of(Key{key}); });
}

std::string silence_of(std::uint8_t shard, std::size_t shards) {
  return fmt::format("two witnesses{} must answer; see `tallycast status`",
                     shards > 1 ? fmt::format(" of shard {}", shard) : "");
}

std::string word_for(ClusterId history, std::uint64_t version) { return fmt::format("{}.{}", raw(history), version); }

void append_records(const CellLog& log, std::vector<KeyRecord>& records) {
  std::ranges::copy(KeyLog::decode(log.bytes()).records, std::back_inserter(records));
}

bool is_retirement(const KeyRecord& record) { return record.state == KeyRecord::State::kRetired; }

bool retires_more(const CellLog& log, const CellLog& held) {
  if (log.head().value == held.head().value) {
    return false;
  }
  const Buffer all = log.bytes();
  const Buffer known = held.bytes();
  const bool goes_on = known.size() <= all.size() && std::ranges::equal(known, Bytes(all).first(known.size()));
  return std::ranges::any_of(KeyLog::decode(Bytes(all).subspan(goes_on ? known.size() : 0)).records, is_retirement);
}

/// Those that are to be saved next, which lie in one shard. No retirement goes before an addition.
std::vector<KeyRecord> next_step(std::span<const KeyRange> ranges, std::vector<KeyRecord> records) {
  if (records.empty()) {
    return records;
  }
  const auto rank = [](const KeyRecord& record) { return std::pair(is_retirement(record), record.key); };
  const KeyRange range = ranges[shard_in(ranges, std::ranges::min(records, {}, rank).key)];
  const bool adds_elsewhere = std::ranges::any_of(
      records, [&](const KeyRecord& record) { return !is_retirement(record) && !holds(range, record.key); });
  std::erase_if(records, [&](const KeyRecord& record) {
    return !holds(range, record.key) || (adds_elsewhere && is_retirement(record));
  });
  return records;
}

Buffer bytes_within(KeyRange range, std::span<const KeyRecord> records, std::uint32_t lines_imported = 0) {
  KeyLog part{.lines_imported = lines_imported};
  std::ranges::copy_if(records, std::back_inserter(part.records),
                       [&](const KeyRecord& record) { return holds(range, record.key); });
  return part.encode();
}

/// The last record of each key in a cache from before a renumbering was undone. A renumbering itself loses nothing.
std::vector<KeyRecord> records_of_undone_numbering(Bytes file, std::string_view schema) {
  const std::optional<Cache> cache = Cache::in(file);
  if (!cache || numbering_of(text_of(cache->schema)) < numbering_of(schema)) {
    return {};
  }
  std::vector<KeyRecord> records;
  for (const CellLog& log : logs_in(file, text_of(cache->schema))) {
    append_records(log, records);
  }
  std::ranges::reverse(records);
  std::ranges::stable_sort(records, {}, &KeyRecord::key);
  records.erase(std::ranges::unique(records, {}, &KeyRecord::key).begin(), records.end());
  return records;
}

/// The totals need not be fresh, so far sites get them too.
std::vector<Counts> read_current(const Variable& variable, std::span<const Key> keys) {
  const Time asked = Clock::now();
  std::vector<Counts> totals;
  for (Time answered = asked; totals.size() < keys.size();) {
    const Time now = Clock::now();
    const std::optional<Reading> reading =
        variable.read(keys.subspan(totals.size(), std::min(keys.size() - totals.size(), kMaxReadKeys)));
    if (reading && reading->freshness().age && now - *reading->freshness().age >= asked) {
      std::ranges::copy(reading->even_if_stale(), std::back_inserter(totals));
      answered = now;
    } else if (now > answered + kReadLimit) {
      throw Error("the totals that the prefix changes must be checked against cannot be read yet");
    } else {
      std::this_thread::sleep_for(2ms);
    }
  }
  return totals;
}

}  // namespace

std::string cached_prefixes(const std::filesystem::path& folder) {
  std::ostringstream text;
  text << std::ifstream(folder.empty() ? folder : folder / kPrefixesName, std::ios::binary).rdbuf();
  return std::move(text).str();
}

std::string updated_cache(std::string_view own, std::string_view lent) {
  std::optional<Cache> cache = Cache::in(bytes_of(own));
  const std::optional<Cache> other = Cache::in(bytes_of(lent));
  if (!cache || !other || !std::ranges::equal(cache->schema, other->schema) ||
      cache->shards.size() != other->shards.size()) {
    // After a resharding, a lender that has not read every shard has less than the old copy.
    const auto is_written = [](const std::vector<CachedCell>& cells) { return cells.back().version != 0; };
    return std::string(other && (!cache || std::ranges::all_of(other->shards, is_written)) ? lent : own);
  }
  for (std::size_t shard = 0; shard < cache->shards.size(); ++shard) {
    if (is_ahead(other->shards[shard].back(), cache->shards[shard].back())) {
      cache->shards[shard] = other->shards[shard];
    }
  }
  return cache->file();
}

PrefixMap::Host PrefixMap::Host::of(const Replica& replica) {
  return {.register_of = [&replica](std::uint8_t shard) -> ControlRegister& {
            return tallycast::register_of(replica, shard);
          },
          .read =
              [&replica](std::string_view variable, std::span<const Key> keys) {
                grow_here(replica, variable, keys.empty() ? 0 : raw(std::ranges::max(keys)) + 1);
                return read_current(replica.variable(variable), keys);
              },
          .use = [&replica](const Table& table) { grow_here(replica, kTrafficVariable, table->keys()); },
          .may_follow_loss = [&replica] { return tallycast::may_follow_loss(replica); }};
}

PrefixMap::PrefixMap(const Settings& settings, PrefixTable base, std::string_view cache)
    : settings_(&settings),
      base_(std::move(base)),
      ranges_(ranges_of(settings.cluster)),
      file_(base_, settings.changes_file),
      presumed_(file_.records()),
      failures_(ranges_.size()) {
  const std::vector<CellLog> logs = logs_in(bytes_of(cache), base_.schema());
  if (logs.empty()) {
    renumbered_ = records_of_undone_numbering(bytes_of(cache), base_.schema());
  }
  std::vector<Shard> shards(ranges_.size());
  for (std::size_t shard = 0; shard < logs.size(); ++shard) {
    // After a resharding the records still hold, but in other cells.
    if (logs.size() == shards.size() && logs[shard].head().version != 0) {
      shards[shard].log = logs[shard];
      std::erase_if(presumed_, [&](const KeyRecord& record) { return holds(ranges_[shard], record.key); });
    }
    append_records(logs[shard], presumed_);
  }
  state_ = state_of(shards, table_of(shards));
}

PrefixMap::Kept::Kept(const std::filesystem::path& folder)
    : cache(folder, kPrefixesName, "after a restart this node may lack added prefixes until it reaches another"),
      lost_list(folder, "lost-prefixes.txt", "it lacks some of the prefixes that a restore has lost") {
  std::ifstream list(lost_list.file());
  for (std::string line, cause; list >> line;) {
    if (const std::optional<Prefix> prefix = Prefix::try_parse(line, cause)) {
      lost.insert(*prefix);
    }
  }
}

void PrefixMap::connect(Host host, const std::filesystem::path& folder) {
  host_ = std::move(host);
  kept_ = std::make_unique<Kept>(folder);
}

void PrefixMap::start() {
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    followers_.push_back(start_thread([this, shard](const std::stop_token& stop) { run(shard, stop); }));
  }
}

void PrefixMap::stop() {
  std::ranges::for_each(followers_, &std::jthread::request_stop);
  followers_.clear();
}

void PrefixMap::hurry() const {
  const std::scoped_lock lock(mutex_);
  ++hurried_;
  resting_.notify_all();
}

void PrefixMap::run(std::uint8_t shard, const std::stop_token& stop) {
  std::uint64_t heeded = 0;
  Time next_borrowing;
  bool has_introduced = !host_.read;
  while (!stop.stop_requested()) {
    std::string failure;
    bool was_answered = true;
    try {
      was_answered = follow(shard, kReadLimit);
      has_introduced = has_introduced || (was_answered && introduce_others(shard));
      if (const auto now = state();
          Clock::now() >= next_borrowing &&
          std::ranges::find(now->shards, false, &Shard::is_confirmed) - now->shards.begin() == shard) {
        next_borrowing = Clock::now() + kBorrowEvery;
        borrow();
      }
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    std::unique_lock lock(mutex_);
    failures_[shard] = failure;
    resting_.wait_for(lock, stop, was_answered ? kPrefixFollowEvery : kRetryEvery,
                      [&] { return std::exchange(heeded, hurried_) != hurried_; });
  }
}

std::shared_ptr<const PrefixMap::State> PrefixMap::state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

PrefixMap::Version PrefixMap::version_of(const State& state) {
  Version version;
  for (const Shard& shard : state.shards) {
    version.push_back(word_for(shard.log.head().history, shard.log.head().version));
  }
  return version;
}

PrefixTable PrefixMap::table_of(std::span<const Shard> shards) const {
  std::vector<KeyRecord> records;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].is_confirmed) {
      append_records(shards[shard].log, records);
    } else {
      std::ranges::copy_if(presumed_, std::back_inserter(records),
                           [&](const KeyRecord& record) { return holds(ranges_[shard], record.key); });
    }
  }
  return base_.with(records);
}

std::shared_ptr<const PrefixMap::State> PrefixMap::state_of(const std::vector<Shard>& shards,
                                                            const PrefixTable& table) const {
  std::vector<KeyRange> unconfirmed;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard].is_confirmed) {
      unconfirmed.push_back(ranges_[shard]);
    }
  }
  return std::make_shared<const State>(
      State{shards, std::make_shared<const PrefixTable>(table.with_unconfirmed(unconfirmed))});
}

bool PrefixMap::is_confirmed(std::uint8_t shard, const PrefixTable& table) const {
  return table.is_confirmed(Key{ranges_[shard].begin});
}

bool PrefixMap::follow(std::uint8_t shard, Duration limit) {
  const Time began = Clock::now();
  const auto before = state();
  std::optional<CellLog> log = fetch(shard, limit);
  if (!log) {
    return false;
  }
  const bool is_first = !before->shards[shard].is_confirmed;
  std::map<std::uint8_t, CellLog> logs{{shard, *std::move(log)}};
  // Counts that are held for this shard may belong to a prefix whose key is in another.
  for (std::uint8_t other = 0; is_first && other < settings_->cluster.shards; ++other) {
    if (other != shard && !before->shards[other].is_confirmed) {
      if (std::optional<CellLog> also = fetch(other, kPrefixFollowEvery)) {
        logs.emplace(other, *std::move(also));
      }
    }
  }
  if (is_first && std::ssize(logs) < std::ranges::count(before->shards, false, &Shard::is_confirmed)) {
    borrow();
    if (!can_do_without_others(logs, limit)) {
      return false;
    }
  }
  if (ranges_.size() > 1 && !fetch_heirs(logs, limit)) {
    return false;
  }
  adopt(std::move(logs));
  const std::scoped_lock lock(mutex_);
  read_at_[shard] = began;
  return true;
}

bool PrefixMap::can_do_without_others(const std::map<std::uint8_t, CellLog>& logs, Duration limit) {
  const auto now = state();
  for (const auto& [shard, log] : logs) {
    const auto announced = read_log_versions(host_.register_of(shard), ranges_.size(), limit);
    if (!announced) {
      return false;
    }
    for (std::uint8_t other = 0; other < settings_->cluster.shards; ++other) {
      const auto& [copy, is_confirmed] = now->shards[other];
      if (!is_confirmed && !logs.contains(other) && !LogVersion::of(copy.head()).covers((*announced)[other])) {
        old_copy_of_ = other;
        return false;
      }
    }
  }
  old_copy_of_ = -1;
  return true;
}

bool PrefixMap::fetch_heirs(std::map<std::uint8_t, CellLog>& logs, Duration limit) {
  const auto now = state();
  std::set<std::uint8_t> unchecked(std::views::keys(logs).begin(), std::views::keys(logs).end());
  while (!unchecked.empty()) {
    const std::uint8_t shard = unchecked.extract(unchecked.begin()).value();
    if (!retires_more(logs.at(shard), now->shards[shard].log)) {
      continue;
    }
    const auto announced = read_log_versions(host_.register_of(shard), ranges_.size(), limit);
    if (!announced) {
      return false;
    }
    for (std::uint8_t other = 0; other < settings_->cluster.shards; ++other) {
      const bool is_fetched = logs.contains(other);
      const Cell& head = (is_fetched ? logs.at(other) : now->shards[other].log).head();
      if (other == shard || LogVersion::of(head).covers((*announced)[other])) {
        continue;
      }
      // The first read of a shard has conditions of its own.
      std::optional<CellLog> log = is_fetched || now->shards[other].is_confirmed ? fetch(other, limit) : std::nullopt;
      if (!log) {
        return false;
      }
      if (log->head() != head) {
        logs.insert_or_assign(other, *std::move(log));
        unchecked.insert(other);
      }
    }
  }
  return true;
}

bool PrefixMap::announce_heirs(const State& now, std::uint8_t shard, std::span<const KeyRecord> records,
                               Duration limit) const {
  std::vector<LogVersion> versions(ranges_.size());
  const auto note = [&](Key key) {
    if (const std::uint8_t other = shard_in(ranges_, key); other != shard && !now.table->retired(key)) {
      versions[other] = LogVersion::of(now.shards[other].log.head());
    }
  };
  for (const KeyRecord& record : records) {
    if (ranges_.size() > 1 && is_retirement(record)) {
      std::ranges::for_each(now.table->keys_within(record.prefix), note);
      for (unsigned length = 0; length < record.prefix.length(); ++length) {
        note(now.table->find({record.prefix.address(), length}).value_or(record.key));
      }
    }
  }
  return std::ranges::none_of(versions, &LogVersion::version) ||
         announce_log_versions(host_.register_of(shard), versions, Announce::kComing, limit);
}

std::optional<std::uint8_t> PrefixMap::announce(const State& now, std::uint8_t shard,
                                                std::span<const KeyRecord> records, Duration limit) const {
  // What an old copy counts for a prefix that has been retired stays with this shard, and so is held anyway.
  auto tracked =
      records | std::views::filter([](const KeyRecord& one) { return one.state == KeyRecord::State::kTracked; });
  if (tracked.empty()) {
    return std::nullopt;
  }
  std::set<std::uint8_t> concerned{shard, static_cast<std::uint8_t>(ranges_.size() - 1)};
  for (std::uint8_t other = 0; other < settings_->cluster.shards; ++other) {
    if (!now.shards[other].is_confirmed || has_free_key(*now.table, ranges_[other])) {
      concerned.insert(other);
    }
  }
  for (const KeyRecord& record : tracked) {
    for (unsigned length = 0; length < record.prefix.length() && concerned.size() < ranges_.size(); ++length) {
      if (const std::optional<Key> around = now.table->find({record.prefix.address(), length})) {
        concerned.insert(shard_in(ranges_, *around));
      }
    }
  }
  concerned.erase(shard);
  std::vector<LogVersion> coming(ranges_.size());
  const CellLog& log = now.shards[shard].log;
  coming[shard] = {log.head().history, log.version_after(bytes_within(ranges_[shard], records).size())};
  const auto silent = std::ranges::find_if_not(concerned, [&](std::uint8_t other) {
    return announce_log_versions(host_.register_of(other), coming, Announce::kComing, limit);
  });
  return silent == concerned.end() ? std::nullopt : std::optional(*silent);
}

bool PrefixMap::introduce_others(std::uint8_t shard) const {
  const auto now = state();
  std::vector<LogVersion> versions(ranges_.size());
  bool has_any = false;
  for (std::uint8_t other = 0; other < settings_->cluster.shards && now->table->is_confirmed(); ++other) {
    if (const CellLog& log = now->shards[other].log; other != shard && !KeyLog::decode(log.bytes()).records.empty()) {
      versions[other] = LogVersion::of(log.head());
      has_any = true;
    }
  }
  return now->table->is_confirmed() && (!has_any || announce_log_versions(host_.register_of(shard), versions,
                                                                          Announce::kIfUnknown, kPrefixFollowEvery));
}

std::pair<std::uint64_t, std::optional<Duration>> PrefixMap::last_read(std::uint8_t shard) const {
  const std::scoped_lock lock(mutex_);
  const Shard& held = state_->shards.at(shard);
  const auto read = read_at_.find(shard);
  return {held.is_confirmed ? held.log.head().version : 0,
          read == read_at_.end() ? std::nullopt : std::optional<Duration>(Clock::now() - read->second)};
}

void PrefixMap::read_from(const Replica& replica, Duration limit) {
  connect(Host::of(replica));
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    if (!follow(shard, limit)) {
      throw Error("the prefix changes could not be read");
    }
  }
}

std::optional<CellLog> PrefixMap::fetch(std::uint8_t shard, Duration limit) {
  auto [log, was_read] = state()->shards[shard];
  if (!was_read) {
    log.forget_head();
  }
  const std::uint64_t version = log.head().version;
  if (!log.refresh(host_.register_of(shard), limit) || (!was_read && !import_file(shard, log, limit)) ||
      (shard == 0 && !host_.follow_rules(limit))) {
    return std::nullopt;
  }
  // No other shard waits long for the first.
  if (shard != 0 && was_read && log.head().version != version) {
    host_.follow_rules(kPrefixFollowEvery);
  }
  return log;
}

// In an old cluster, a log that was never written does not mean that no key is in use.
bool PrefixMap::import_file(std::uint8_t shard, CellLog& log, Duration limit) {
  const bool is_blank = log.head().version == 0;
  if (settings_->changes_file.empty() &&
      std::ranges::count(settings_->cluster.variables, kClaimsVariable, &VariableSpec::name) == 0) {
    return true;
  }
  if (!host_.read) {
    return !is_blank;
  }
  const KeyLog held = KeyLog::decode(log.bytes());
  const PrefixTable now = base_.with(held.records);
  const auto news = [&](std::span<const Counts> claims) {
    return file_.later_import(now, ranges_[shard], held.lines_imported, claims, held.changed_since_import()).encode();
  };
  // Reading the claims may need a witness's answer, which an ordinary start must do without.
  if (!is_blank && news({}).empty()) {
    return true;
  }
  const OldTotals old{ranges_[shard], read_claims(shard), std::bind_front(host_.read, kTrafficVariable)};
  const Buffer more = is_blank ? file_.first_import(old).encode() : news(old.claims);
  const bool is_done = log.append(host_.register_of(shard), more, limit) == Swap::Outcome::kDone;
  if (is_done && is_blank) {
    has_imported_ = true;
  }
  return is_done;
}

// Release 0.3.0 kept all claims in the first shard. Later ones gave each shard a topic, with a slot for every spare
// key.
std::vector<Counts> PrefixMap::read_claims(std::uint8_t shard) const {
  const std::vector<VariableSpec>& variables = settings_->cluster.variables;
  const auto claims = std::ranges::find(variables, kClaimsVariable, &VariableSpec::name);
  if (claims == variables.end()) {
    return {};
  }
  const std::size_t through_shard = std::clamp(ranges_[shard].end, base_.base_keys(), base_.keys()) - base_.base_keys();
  std::vector<Key> slots(claims->topics > 1 ? std::max(through_shard, file_.spare_keys_used()) : base_.spare_keys());
  for (std::uint32_t nth = 0; nth < slots.size(); ++nth) {
    const std::uint8_t topic = claims->topics > 1 ? shard_in(ranges_, Key{base_.base_keys() + nth}) : 0;
    slots[nth] = Key{(topic * base_.spare_keys()) + nth};
  }
  return host_.read(kClaimsVariable, slots);
}

void PrefixMap::adopt(std::map<std::uint8_t, CellLog> logs) {
  const std::scoped_lock alone(adopting_);
  const auto before = state();
  std::vector<Shard> shards = before->shards;
  bool has_news = false;
  bool was_cached = true;
  bool was_confirmed = true;
  bool follows_restore = false;
  for (auto& [shard, log] : logs) {
    const Cell& held = shards[shard].log.head();
    if (!shards[shard].is_confirmed || log.head().history != held.history || log.head().version > held.version) {
      was_cached = was_cached && held.version != 0 && held.value == log.head().value;
      was_confirmed = was_confirmed && shards[shard].is_confirmed;
      follows_restore = follows_restore || (held.version != 0 && log.head().history != held.history);
      shards[shard] = {std::move(log), true};
      has_news = true;
    }
  }
  if (!has_news) {
    return;
  }
  if (was_cached && was_confirmed) {
    const std::scoped_lock lock(mutex_);
    state_ = std::make_shared<const State>(State{shards, before->table});
    return;
  }
  const auto after = state_of(shards, was_cached ? *before->table : table_of(shards));
  host_.use(after->table);
  {
    const std::scoped_lock lock(mutex_);
    state_ = after;
  }
  std::vector<KeyRecord> former =
      was_cached || before->table->is_confirmed() ? std::vector<KeyRecord>() : before->table->records();
  if (after->table->is_confirmed()) {
    presumed_ = std::vector<KeyRecord>();
    std::ranges::copy(std::exchange(renumbered_, {}), std::back_inserter(former));
  }
  keep(former, *after->table, follows_restore);
}

void PrefixMap::borrow() {
  const std::string cache = host_.borrow(table()->changes());
  const std::vector<CellLog> lent = logs_in(bytes_of(cache), base_.schema());
  const std::scoped_lock alone(adopting_);
  std::vector<Shard> shards = state()->shards;
  bool has_news = false;
  for (std::size_t shard = 0; shard < lent.size() && lent.size() == shards.size(); ++shard) {
    if (!shards[shard].is_confirmed && is_ahead(lent[shard].head(), shards[shard].log.head())) {
      shards[shard].log = lent[shard];
      std::erase_if(presumed_, [&](const KeyRecord& record) { return holds(ranges_[shard], record.key); });
      append_records(lent[shard], presumed_);
      has_news = true;
    }
  }
  if (has_news) {
    const auto after = state_of(shards, table_of(shards));
    host_.use(after->table);
    const std::scoped_lock lock(mutex_);
    state_ = after;
  }
}

void PrefixMap::keep(std::span<const KeyRecord> presumed, const PrefixTable& after, bool follows_restore) {
  // With no restore, only a command can have retired it.
  const auto is_kept = [&](const Prefix& prefix) {
    const std::optional<Key> key = after.find(prefix);
    return key && (!follows_restore || !after.retired(*key));
  };
  std::vector<Prefix> lost;
  for (const KeyRecord& record : presumed) {
    if (record.state == KeyRecord::State::kTracked && !is_kept(record.prefix)) {
      lost.push_back(record.prefix);
    }
  }
  if (!lost.empty() && !kept_->lost_list.file().empty()) {
    host_.log(
        fmt::format("the witnesses lack {} of the prefixes that this node tracked, such as {}. To track them "
                    "again: tallycast prefixes add --file {}",
                    lost.size(), lost.front().to_string(), kept_->lost_list.file().string()));
    std::erase_if(kept_->lost, is_kept);
    kept_->lost.insert(lost.begin(), lost.end());
    std::string lines;
    for (const Prefix& prefix : kept_->lost) {
      lines += prefix.to_string() + "\n";
    }
    kept_->lost_list.store(std::move(lines));
    // The old cache is the only other record of them.
    kept_->lost_list.await(kPrefixFollowEvery);
  }
  kept_->cache.store(cache());
}

// A new prefix takes the lowest free key. So two callers that add the same one meet in one shard, and one of them sees
// the other's record. A shard that is full stays so, and concerns only the prefixes that it has.
std::optional<std::uint8_t> PrefixMap::follow_shards_of(std::span<const PrefixChange> changes, Duration limit) {
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    const Table now = table();
    const bool may_have_more = !is_confirmed(shard, *now) || has_free_key(*now, ranges_[shard]);
    const auto concerns_it = [&](const PrefixChange& change) {
      const std::optional<Key> key = now->find(change.prefix);
      return key ? holds(ranges_[shard], *key) : may_have_more;
    };
    if (std::ranges::any_of(changes, concerns_it) && !follow(shard, limit)) {
      return shard;
    }
  }
  return std::nullopt;
}

std::optional<std::uint8_t> PrefixMap::unmoved_shard(std::span<const PrefixChange> changes, const State& now,
                                                     const Version& base) const {
  const Version version = version_of(now);
  for (const PrefixChange& change : changes) {
    if (const std::optional<Key> key = now.table->find(change.prefix)) {
      if (const std::uint8_t shard = shard_in(ranges_, *key); version[shard] == base[shard]) {
        return shard;
      }
    }
  }
  return std::nullopt;
}

std::string PrefixMap::set_origins(const PrefixTable& before, std::span<KeyRecord> records) const try {
  auto added = records | std::views::filter([&](const KeyRecord& record) { return !before.record_of(record.key); });
  std::vector<Key> keys;
  std::ranges::transform(added, std::back_inserter(keys), &KeyRecord::key);
  const std::vector<Counts> totals = keys.empty() ? std::vector<Counts>() : host_.read(kTrafficVariable, keys);
  for (auto total = totals.begin(); KeyRecord & record : added) {
    record.counts = *total++;
  }
  return "";
} catch (const Error& error) {
  return error.what();
}

Swap::Outcome PrefixMap::commit(const State& planned_by, std::uint8_t shard, std::vector<KeyRecord> records,
                                Version& version, Duration limit) {
  Shard next = planned_by.shards[shard];
  if (!next.is_confirmed) {
    return Swap::Outcome::kConflict;
  }
  const Swap::Outcome outcome = next.log.append(host_.register_of(shard), KeyLog{std::move(records)}.encode(), limit);
  if (outcome == Swap::Outcome::kDone) {
    version[shard] = word_for(next.log.head().history, next.log.head().version);
    adopt({{shard, next.log}});
  }
  return outcome;
}

void PrefixMap::require_room(const State& now, std::span<const KeyRecord> records) const {
  for (std::size_t shard = 0; shard < ranges_.size(); ++shard) {
    const std::size_t more = bytes_within(ranges_[shard], records).size();
    if (more > 0 && now.shards[shard].log.bytes().size() + more > kMostLogBytes) {
      throw Error(
          "the witnesses have no room for so many changes; stop the cluster and run `tallycast prefixes renumber`");
    }
  }
}

PrefixMap::Table PrefixMap::table_after(std::span<const PrefixChange> changes) const {
  const auto now = state();
  const std::vector<KeyRecord> records = now->table->plan(changes);
  if (records.empty()) {
    return now->table;
  }
  require_room(*now, records);
  return std::make_shared<const PrefixTable>(now->table->with(records));
}

struct PrefixMap::Changing {
  [[nodiscard]] Outcome done() const { return {Outcome::Kind::kDone, "", changed}; }
  [[nodiscard]] Outcome failed(Outcome::Kind kind, std::string cause) const {
    return {may_have_changed ? Outcome::Kind::kUnknown : kind, std::move(cause)};
  }
  [[nodiscard]] Outcome outdated() const {
    return {Outcome::Kind::kOutdated, "the prefixes have been changed meanwhile", may_have_changed ? changed : 0};
  }

  std::span<const PrefixChange> changes;
  Version base;
  Check check;
  Duration limit;
  /// `base`, but for what this call has saved.
  Version expected = base;
  std::size_t changed = 0;
  bool may_have_changed = false;
  unsigned unanswered = 0;
};

std::optional<PrefixMap::Outcome> PrefixMap::change_a_shard(Changing& call, const State& now) {
  using enum Outcome::Kind;
  const std::vector<KeyRecord> records = now.table->plan(call.changes);
  if (call.base.size() != ranges_.size()) {
    return call.outdated();
  }
  std::vector<KeyRecord> step = next_step(ranges_, records);
  // A shard whose prefixes are as wanted gets a new version too, or an earlier call could still change them.
  const std::optional<std::uint8_t> next =
      step.empty() ? unmoved_shard(call.changes, now, call.base) : shard_in(ranges_, step.front().key);
  if (!next) {
    return call.done();
  }
  const std::uint8_t shard = *next;
  if (version_of(now)[shard] != call.expected[shard]) {
    return call.outdated();
  }
  if (!records.empty()) {
    // Any rules that come after these are followed by a fence.
    host_.follow_rules(2 * kPrefixFollowEvery);
    call.check(*now.table, now.table->with(records));
    require_room(now, records);
  }
  call.changed = std::max(call.changed, records.size());
  if (std::string failure = host_.may_follow_loss() ? set_origins(*now.table, step) : ""; !failure.empty()) {
    return call.failed(kUnavailable, std::move(failure));
  }
  if (const std::optional<std::uint8_t> silent = announce(now, shard, step, call.limit)) {
    return call.failed(kUnavailable, silence_of(*silent, ranges_.size()));
  }
  if (!announce_heirs(now, shard, step, call.limit)) {
    return call.failed(kUnavailable, silence_of(shard, ranges_.size()));
  }
  // Even a conflict may be with this very attempt.
  call.may_have_changed = call.changed > 0;
  const Swap::Outcome outcome = commit(now, shard, step, call.expected, call.limit);
  if (outcome == Swap::Outcome::kDone && step.size() == records.size() &&
      !unmoved_shard(call.changes, *state(), call.base)) {
    return call.done();
  }
  if (outcome == Swap::Outcome::kUnknown && ++call.unanswered > 1) {
    return call.failed(kUnknown, silence_of(shard, ranges_.size()));
  }
  return std::nullopt;
}

PrefixMap::Outcome PrefixMap::change(std::span<const PrefixChange> changes, const Version& base, const Check& check,
                                     Duration limit) {
  const std::scoped_lock alone(changing_);
  Changing call{changes, base, check, limit};
  try {
    std::shared_ptr<const State> planned_by;
    for (Time news_due;;) {
      if (const std::optional<std::uint8_t> silent = follow_shards_of(changes, limit)) {
        return call.failed(Outcome::Kind::kUnavailable, silence_of(*silent, ranges_.size()));
      }
      const auto now = state();
      if (std::exchange(planned_by, now) != now) {
        news_due = Clock::now() + (2 * limit);
      } else if (Clock::now() > news_due) {
        throw Error("the witnesses lack prefix changes that this replica has. Check that their folders are not old");
      }
      if (std::optional<Outcome> outcome = change_a_shard(call, *now)) {
        return *std::move(outcome);
      }
    }
  } catch (const Error& error) {
    return call.failed(Outcome::Kind::kRefused, error.what());
  }
}

Swap::Outcome PrefixMap::fence(std::uint8_t shard, Version& base, Duration limit) {
  const auto now = state();
  return version_of(*now)[shard] == base.at(shard) ? commit(*now, shard, {}, base, limit) : Swap::Outcome::kConflict;
}

void PrefixMap::copy_to(const Cluster& cluster, const Host& host, Duration limit) const {
  const auto now = state();
  std::uint32_t lines_imported = 0;
  for (const Shard& shard : now->shards) {
    lines_imported = std::max(lines_imported, KeyLog::decode(shard.log.bytes()).lines_imported);
  }
  const std::vector<KeyRange> ranges = ranges_of(cluster);
  const std::vector<KeyRecord> records = now->table->records();
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    const Buffer part = bytes_within(ranges[shard], records, lines_imported);
    if (part.size() > kMostLogBytes) {
      throw Error(fmt::format(
          "shard {} would have no room for the changes of its prefixes; run `tallycast prefixes renumber` first",
          shard));
    }
    CellLog log(kPrefixesName);
    ControlRegister& target = host.register_of(shard);
    if (!log.refresh(target, limit) || log.head().version != 0 ||
        log.append(target, part, limit) != Swap::Outcome::kDone) {
      throw Error("the prefix changes could not be saved");
    }
  }
}

std::string PrefixMap::cache() const {
  const auto now = state();
  std::vector<CellLog::Cells> cells;
  cells.reserve(now->shards.size());
  Cache cache{.schema = bytes_of(base_.schema())};
  for (const Shard& shard : now->shards) {
    std::vector<CachedCell>& kept = cache.shards.emplace_back();
    for (const auto& [name, cell] : cells.emplace_back(shard.log.cells())) {
      kept.push_back({bytes_of(name), cell.history, cell.version, bytes_of(cell.value)});
    }
  }
  return cache.file();
}

CellLog::Cells PrefixMap::cells(std::uint8_t shard) const {
  const auto [log, was_read] = state()->shards.at(shard);
  if (!was_read) {
    throw Error("this node has not read the prefix changes from the witnesses");
  }
  return log.head().version == 0 ? CellLog::Cells() : log.cells();
}

std::vector<std::string> PrefixMap::problems() const {
  std::vector<std::string> problems;
  if (const std::size_t nameless = table()->nameless_keys(); nameless > 0) {
    problems.push_back(fmt::format(
        "An earlier release has added {} prefixes that no replica's file of prefix changes has named yet, and they are "
        "not counted. Start a replica that has the latest file, or add them again, which resumes their totals.",
        nameless));
  }
  if (const int shard = old_copy_of_; shard >= 0 && !table()->is_confirmed()) {
    problems.push_back(fmt::format(
        "This node lacks prefixes that were added in shard {}, so it saves and gives no totals in other shards either. "
        "Start two witnesses of that shard, or a node that has them.",
        shard));
  }
  kept_->cache.report(problems);
  kept_->lost_list.report(problems);
  const std::scoped_lock lock(mutex_);
  for (const std::string& failure : std::set(failures_.begin(), failures_.end())) {
    if (!failure.empty()) {
      problems.push_back(fmt::format("Not following the prefix changes, because {}.", failure));
    }
  }
  return problems;
}

}  // namespace tallycast::detector
