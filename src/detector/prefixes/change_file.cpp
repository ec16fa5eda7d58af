#include "detector/prefixes/change_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <string>
#include <utility>

#include "detector/prefixes/lines.hpp"
#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

using enum KeyRecord::State;

/// A claim in a slot that had served before counted as this many.
constexpr std::uint32_t kReusedWeight = 1U << 16U;
/// Added to the first slot by a node that found the first shard begun again from nothing.
constexpr std::uint64_t kWipedMark = std::uint64_t{1} << 44U;

void read_header(std::string_view line, std::string_view schema) {
  if (take_word(line) != "tallycast-prefix-changes") {
    throw Error("this is not a file of prefix changes");
  }
  if (const std::string_view version = take_word(line); version != "1") {
    throw Error(fmt::format("the format is version {}, and this release reads 1", quote(version)));
  }
  if (take_word(line) != schema) {
    throw Error("these changes were made for a different prefix file");
  }
}

/// The claims that came after a slot was passed on. If the cluster has lost its totals since, that is all of them.
Counts claims_since(const Counts& origin, const Counts& claims, const Prefix& prefix) {
  const bool is_lost = claims_in(claims) < claims_in(origin) || is_claim_for(prefix, claims);
  return is_lost ? claims : Counts{claims.bytes - origin.bytes, claims.packets - origin.packets};
}

}  // namespace

ChangeFile::ChangeFile(PrefixTable base, const std::filesystem::path& file) : base_(std::move(base)) {
  if (::access(file.c_str(), F_OK) != 0 && errno == ENOENT) {
    return;
  }
  std::string link;
  for_each_line(file, [&](std::string_view line) {
    if (!is_comment(line)) {
      link.empty() ? read_header(line, link = base_.schema()) : read_line(line, link);
    }
  });
  if (link.empty()) {
    throw Error(fmt::format("{} is empty, as a failed copy leaves it; restore it from another node", file.string()));
  }
}

// Each line ends with a digest of itself and all before it, since its position decides its key.
void ChangeFile::read_line(std::string_view line, std::string& link) {
  const std::string_view verb = take_word(line);
  const Prefix prefix = Prefix::parse(take_word(line));
  std::string text = fmt::format("{} {} {}", link, verb, prefix.to_string());
  std::array<std::uint64_t, 4> numbers{};
  for (std::uint64_t& number : std::span(numbers).first(verb == "reclaim" ? numbers.size() : 0)) {
    const std::string_view digits = take_word(line);
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    text += fmt::format(" {}", number);
  }
  link = sha256_hex({std::as_bytes(std::span(text))}).substr(0, 12);
  if (take_word(line) != link) {
    throw Error("the check value is wrong, so the file was edited or cut short; restore it from another node");
  }
  apply(verb, prefix, {numbers[0], numbers[1]}, {numbers[2], numbers[3]});
}

void ChangeFile::apply(std::string_view verb, const Prefix& prefix, Counts origin, Counts claims_origin) {
  if (const std::optional<Key> listed = base_.find(prefix); listed && !entries_.contains(*listed)) {
    entries_[keys_[prefix] = *listed].record = {*listed, kTracked, prefix};
  }
  const std::uint32_t spare = base_.spare_keys();
  if (!keys_.contains(prefix) && verb == "add" && granted_ < spare + reclaimed_) {
    if (granted_ < spare) {
      slots_.push_back({Key{base_.base_keys() + static_cast<std::uint32_t>(granted_)}});
    }
    const Key key = keys_[prefix] = slots_[granted_++ % spare].key;
    entries_[key].record = {key, kTracked, prefix, entries_[key].record.counts};
  }
  const bool reclaims = verb == "reclaim" && granted_ > reclaimed_;
  if (!keys_.contains(prefix) || (verb != "add" && verb != "retire" && !reclaims)) {
    throw Error(fmt::format("{} is not possible for {}", quote(verb), prefix.to_string()));
  }
  Entry& entry = entries_[keys_[prefix]];
  entry.line = ++lines_;
  entry.record.state = verb == "add" ? kTracked : kRetired;
  if (reclaims) {
    keys_.erase(prefix);
    entry.record = {entry.record.key, kReserved, {}, origin};
    entry.is_reclaimed = true;
    slots_[reclaimed_++ % spare] = {entry.record.key, claims_origin};
  }
}

std::vector<KeyRecord> ChangeFile::records() const {
  std::vector<KeyRecord> records;
  records.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) {
    records.push_back(entry.record.state == kReserved ? KeyRecord{key, kReserved} : entry.record);
  }
  return records;
}

KeyLog ChangeFile::first_import(const OldTotals& old) const {
  const std::vector<Counts>& claims = old.claims;
  std::vector<KeyRecord> records;
  for (std::uint32_t nth = 0; nth < claims.size(); ++nth) {
    const auto [key, origin] = nth < slots_.size() ? slots_[nth] : Slot{Key{base_.base_keys() + nth}};
    const Entry entry = entries_.contains(key) ? entries_.at(key) : Entry{};
    const Counts own = claims_since(origin, claims[nth], entry.record.prefix);
    if (claims_in(own) != 0 && !is_claim_for(entry.record.prefix, own) &&
        (entry.is_reclaimed || claims_in(own) >= kReusedWeight)) {
      throw Error(
          "release 0.3.0 has given retired prefixes' keys to new ones, and the file of prefix changes here lacks that; "
          "start a replica that has the latest");
    }
    if (claims_in(own) != 0 && !entry.is_reclaimed && holds(old.keys, key)) {
      records.push_back({key, kReserved, {}, own});
    }
  }
  const std::size_t claimed = records.size();
  for (const auto& [key, entry] : entries_) {
    if (entry.is_reclaimed && holds(old.keys, key)) {
      records.push_back(entry.record);
    }
  }
  settle_origins(std::span(records).subspan(claimed), old, claims);
  const PrefixTable table = base_.with(records);
  const KeyLog rest = later_import(table, old.keys, 0, claims);
  return {table.with(rest.records).records(), rest.lines_imported};
}

// An origin is right only while the totals still hold what the former prefixes counted. Totals only grow, so one below
// its origin shows a loss. The claims, which lie in the first shard, show it even after the totals have grown again.
void ChangeFile::settle_origins(std::span<KeyRecord> reclaimed, const OldTotals& old,
                                std::span<const Counts> claims) const {
  std::vector<Key> keys(reclaimed.size());
  std::ranges::transform(reclaimed, keys.begin(), &KeyRecord::key);
  const std::vector<Counts> totals = old.traffic(keys);
  const auto is_blank = [](const Counts& slot) { return slot.bytes == 0 && slot.packets % kWipedMark == 0; };
  const bool has_no_claims = old.keys.begin == 0 && !claims.empty() && std::ranges::all_of(claims, is_blank);
  bool has_lost = false;
  for (std::size_t nth = 0; old.keys.begin == 0 && nth < std::min(slots_.size(), claims.size()); ++nth) {
    const auto& [key, origin] = slots_[nth];
    has_lost = has_lost ||
               (origin != Counts{} && claims_since(origin, claims[nth], entries_.at(key).record.prefix) == claims[nth]);
  }
  // With no claims left, it is either wiped or a backup from before the first claim, which could not hold so much.
  bool is_wiped = has_no_claims && claims.front() != Counts{};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Counts most_in_backup = raw(keys[i]) < base_.base_keys() ? reclaimed[i].counts : Counts{};
    has_lost = has_lost || !covers(totals[i], reclaimed[i].counts);
    is_wiped = is_wiped || (has_no_claims && !covers(most_in_backup, totals[i]));
  }
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (is_wiped || reclaimed[i].state == kReserved) {
      reclaimed[i].counts = {};
    } else if (has_lost) {
      reclaimed[i].counts = totals[i];  // Any of it may be a former prefix's.
    }
  }
}

bool ChangeFile::fits(std::span<const Counts> claims) const {
  for (std::size_t nth = 0; nth < std::min(slots_.size(), claims.size()); ++nth) {
    const Prefix& prefix = entries_.at(slots_[nth].key).record.prefix;
    if (const Counts own = claims_since(slots_[nth].origin, claims[nth], prefix);
        claims_in(own) != 0 && !is_claim_for(prefix, own)) {
      return false;
    }
  }
  return true;
}

KeyLog ChangeFile::later_import(const PrefixTable& now, KeyRange keys, std::uint32_t lines_imported,
                                std::span<const Counts> claims, const std::set<Key>& settled) const {
  KeyLog proven;
  KeyLog all{.lines_imported = lines_ > lines_imported ? lines_ : 0};
  bool has_diverged = !fits(claims);
  for (auto next = entries_.lower_bound(Key{keys.begin}); next != entries_.lower_bound(Key{keys.end}); ++next) {
    const auto& [record, line, is_reclaimed] = next->second;
    const std::optional<KeyRecord> held = now.record_of(record.key);
    if (record.state == kReserved) {
      continue;
    }
    if (now.prefix_of(record.key) == record.prefix) {
      if (held && line > lines_imported && held->state != record.state && !settled.contains(record.key)) {
        all.records.push_back({record.key, record.state, record.prefix, held->counts});
      }
    } else if (!is_reclaimed && held && held->state == kReserved && is_claim_for(record.prefix, held->counts)) {
      proven.records.push_back(all.records.emplace_back(record));
    } else if (!is_reclaimed && !held && !now.find(record.prefix)) {
      all.records.push_back(record);
    } else {
      has_diverged = true;
    }
  }
  return has_diverged ? proven : all;
}

}  // namespace tallycast::detector
