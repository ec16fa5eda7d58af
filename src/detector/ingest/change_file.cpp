#include "detector/ingest/change_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <map>
#include <string>
#include <thread>
#include <utility>

#include "detector/ingest/lines.hpp"
#include "detector/ingest/text.hpp"
#include "runtime/cluster_file.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::string_view kMagic = "tallycast-prefix-changes";
constexpr std::string_view kVersion = "1";

/// In the order of PrefixChange::Kind.
constexpr std::array<std::string_view, 3> kVerbs{"add", "retire", "reclaim"};

std::string describe(const PrefixChange& change) {
  const auto& [kind, prefix, origin, claims] = change;
  const std::string totals = fmt::format(" {} {} {} {}", origin.bytes, origin.packets, claims.bytes, claims.packets);
  return fmt::format("{} {}{}", kVerbs.at(raw(kind)), prefix.to_string(),
                     kind == PrefixChange::Kind::kReclaim ? totals : "");
}

/// Each line ends with a digest of itself and all before it. A line's position decides its key, so one that was
/// removed, moved or cut short must not pass.
std::string chain(std::string_view previous, const PrefixChange& change) {
  const std::string text = fmt::format("{} {}", previous, describe(change));
  return sha256_hex({std::as_bytes(std::span(text))}).substr(0, 12);
}

class ChangeReader {
 public:
  explicit ChangeReader(std::string_view schema) : link_(schema) {}

  LineHandler handler() {
    return [this](std::string_view line) {
      if (!is_comment(line)) {
        std::exchange(has_header_, true) ? read_change(line) : read_header(line);
      }
    };
  }
  [[nodiscard]] bool has_header() const { return has_header_; }
  [[nodiscard]] const std::vector<PrefixChange>& changes() const { return changes_; }

 private:
  void read_header(std::string_view line) const {
    if (take_word(line) != kMagic) {
      throw Error("this is not a file of prefix changes; `tallycast prefixes add` makes one");
    }
    if (const std::string_view version = take_word(line); version != kVersion) {
      throw Error(fmt::format("the format is version {}, and this release reads {}", quote(version), kVersion));
    }
    if (take_word(line) != link_) {
      throw Error("these changes were made for a different prefix file");
    }
  }

  void read_change(std::string_view line) {
    const std::string_view verb = take_word(line);
    const auto* known = std::ranges::find(kVerbs, verb);
    if (known == kVerbs.end()) {
      throw Error(fmt::format("expected add, retire or reclaim, not {}", quote(verb)));
    }
    PrefixChange change{static_cast<PrefixChange::Kind>(known - kVerbs.begin()), Prefix::parse(take_word(line))};
    for (Counts* counts : {&change.origin, &change.claims_origin}) {
      for (std::uint64_t* number : {&counts->bytes, &counts->packets}) {
        // The check value catches whatever is not a number.
        const std::string_view digits = change.kind == PrefixChange::Kind::kReclaim ? take_word(line) : "";
        std::from_chars(digits.data(), digits.data() + digits.size(), *number);
      }
    }
    link_ = chain(link_, change);
    if (take_word(line) != link_) {
      throw Error("the check value is wrong, so the file was edited or cut short; restore it from another node");
    }
    changes_.push_back(change);
  }

  std::string link_;
  bool has_header_ = false;
  std::vector<PrefixChange> changes_;
};

std::string file_text(const PrefixTable& table) {
  std::string text =
      fmt::format("# Do not edit: use `tallycast prefixes`, then copy this file to every replica.\n{} {} {}\n", kMagic,
                  kVersion, table.schema());
  std::string link = table.schema();
  for (const PrefixChange& change : table.changes()) {
    link = chain(link, change);
    text += fmt::format("{} {}\n", describe(change), link);
  }
  return text;
}

/// The table's history, then those of `changes` that do something. Retiring an unknown prefix stays, to be refused.
std::vector<PrefixChange> extended_history(const PrefixTable& table, std::span<const PrefixChange> changes) {
  std::vector<PrefixChange> history = table.changes();
  std::map<Prefix, PrefixChange::Kind> latest;
  std::size_t keys_needed = 0;
  for (const PrefixChange& change : changes) {
    if (const std::optional<Key> key = table.find(change.prefix)) {
      latest.try_emplace(change.prefix, table.retired(*key) ? PrefixChange::Kind::kRetire : PrefixChange::Kind::kAdd);
    }
    const auto [state, is_new] = latest.try_emplace(change.prefix, change.kind);
    if (is_new || std::exchange(state->second, change.kind) != change.kind) {
      history.push_back(change);
    }
    keys_needed += is_new && change.kind == PrefixChange::Kind::kAdd ? 1 : 0;
  }
  if (keys_needed > table.room()) {
    throw Error(
        fmt::format("there is room for {} more prefixes, not {}, so nothing was changed. To make room, stop the "
                    "cluster and run `tallycast prefixes renumber`, which can add them too",
                    table.room(), keys_needed));
  }
  return history;
}

}  // namespace

Descriptor lock_changes(const std::filesystem::path& file) {
  constexpr std::chrono::seconds kLimit{10};
  // Not the file itself, which is replaced.
  const std::string name = file.string() + ".lock";
  Descriptor lock(checked(::open(name.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644), "cannot write " + file.string()));
  const Time deadline = Clock::now() + kLimit;
  while (::flock(lock.fd(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      throw Error(fmt::format("cannot lock {}: {}", name, last_system_error()));
    }
    if (Clock::now() > deadline) {
      throw Error(fmt::format("another command has held {} for {} s; nothing was changed", name, kLimit.count()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return lock;
}

PrefixTable load_changes(const PrefixTable& table, const std::filesystem::path& file) {
  ChangeReader reader(table.schema());
  if (::access(file.c_str(), F_OK) == 0 || errno != ENOENT) {
    for_each_line(file, reader.handler());
    if (!reader.has_header()) {
      throw Error(fmt::format("{} is empty, as a failed copy leaves it; restore it from another node", file.string()));
    }
  }
  try {
    return table.with_changes(reader.changes());
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

PrefixTable append_changes(const PrefixTable& table, const std::filesystem::path& file,
                           std::span<const PrefixChange> changes,
                           const std::function<void(const PrefixTable&, const PrefixTable&)>& check) {
  const Descriptor lock = lock_changes(file);
  const std::string failure = "cannot write " + file.string();
  const Descriptor folder(
      checked(::open(std::filesystem::absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC), failure));
  const PrefixTable current = load_changes(table, file);
  PrefixTable next = current.with_changes(extended_history(current, changes));
  if (check) {
    check(current, next);
  }
  replace_file(file, file_text(next));
  checked(::fsync(folder.fd()), failure);
  return next;
}

}  // namespace tallycast::ingest
