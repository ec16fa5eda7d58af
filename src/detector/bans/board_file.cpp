#include "detector/bans/board_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "detector/bans/checked_line.hpp"
#include "detector/bans/message.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/disk/file_keeper.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kLeastOutdated = 1000;
/// The rest of the file has the spells that are older.
constexpr Duration kLatestSpells = std::chrono::seconds(3);
constexpr unsigned kLastUncheckedVersion = 4;

Duration wall_now() { return std::chrono::system_clock::now().time_since_epoch(); }

/// Empty if the kernel does not say.
const std::string& this_boot() {
  static const std::string kBoot = [] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return kBoot;
}

/// Unlike a process's id, it does not recur in a container.
std::uint64_t this_process() {
  static const auto kProcess = static_cast<std::uint64_t>(wall_now().count());
  return kProcess;
}

/// A line is a message to the actor's next life.
std::string line_for(std::vector<OutputRecord> records, Leases leases, const Outputs& outputs,
                     std::optional<OrderSet> orders = {}, bool follows_orders = false) {
  Message message;
  message.life = follows_orders ? this_process() : 0;
  message.orders = std::move(orders);
  message.sent = Clock::now();
  message.wall = wall_now();
  message.records = std::move(records);
  message.leases = std::move(leases);
  message.boot = this_boot();
  for (const OutputRecord& record : message.records) {
    if (const auto output = outputs.find(record.subject.name); output != outputs.end()) {
      message.outputs.insert(*output);
    }
  }
  std::string object = encode(message);
  object.pop_back();
  return with_checksum(std::move(object)) + "\n";
}

/// Empty if the line is damaged. Throws UnknownVersion for a sound one of a later release.
std::optional<Message> message_in(std::string line) {
  const LineCheck check = take_checksum(line);
  if (check == LineCheck::kDamaged) {
    return std::nullopt;
  }
  try {
    Message message = decode(line);
    const bool is_trusted = check == LineCheck::kSound || message.version <= kLastUncheckedVersion;
    return is_trusted ? std::optional(std::move(message)) : std::nullopt;
  } catch (const UnknownVersion&) {
    if (check == LineCheck::kSound) {
      throw;
    }
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

/// Restates the line's times by this boot's clock. Only the wall clock spans a reboot, and that may have been set back
/// by any amount, so it prolongs no ban. The floods that go on are proved again.
void date(Message& line) {
  const Time now = Clock::now();
  if (line.boot == this_boot() && !this_boot().empty() && line.sent <= now) {
    return;
  }
  const Duration age = wall_now() - (line.boot ? line.wall : line.sent.time_since_epoch());
  if (line.boot || age < Duration::zero()) {
    line.leases = {};
    line.old_wishes.clear();
  }
  const Time written = std::min(now - age, line.boot && !line.boot->empty() ? Time() : now);
  for (OutputRecord& record : line.records) {
    shift(record, written - line.sent);
  }
  for (OldWish& wish : line.old_wishes) {
    wish.shift(written - line.sent);
  }
  if (line.orders) {
    line.orders->shift(written - line.sent, Order::Dating::kOverReboot, now);
  }
}

}  // namespace

BoardFile::Contents BoardFile::read() try {
  Contents contents;
  std::ifstream in(path_);
  if (!in && errno != ENOENT) {
    fail("cannot read " + path_.string(), errno);
  }
  for (std::string line; std::getline(in >> std::ws, line);) {
    std::optional<Message> message = message_in(line);
    must_replace_ = must_replace_ || !message || message->version < Message::kVersion;
    if (!message) {
      ++contents.damaged_lines;
      continue;
    }
    date(*message);
    std::ranges::move(message->records, std::back_inserter(contents.records));
    contents.leases.append(std::move(message->leases));
    std::ranges::move(message->old_wishes, std::back_inserter(contents.old_wishes));
    contents.outputs.merge(message->outputs);
    // Each such line has all that the ones before it had.
    if (message->orders) {
      records_ += message->orders->size();
      contents.orders = std::move(message->orders);
      contents.follows_orders = message->life == this_process();
    }
  }
  if (in.bad()) {
    fail("cannot read " + path_.string(), errno);
  }
  records_ += contents.records.size() + contents.leases.size();
  return contents;
} catch (const UnknownVersion& error) {
  throw UnknownVersion(fmt::format("cannot read {}: {}", path_.string(), error.what()));
}

void BoardFile::set_aside_for(const std::filesystem::path& other) {
  std::error_code absent;
  // That of a missing file is the earliest of all times.
  if (last_write_time(other, absent) > last_write_time(path_, absent)) {
    std::filesystem::rename(path_, path_.string() + ".old", absent);
  }
}

bool BoardFile::needs_replacing(std::size_t records) const {
  return must_replace_ || records_ > 4 * records + kLeastOutdated;
}

void BoardFile::replace(Contents contents) {
  auto& [records, outputs, orders, follows_orders, damaged_lines, leases, old_wishes] = contents;
  const std::size_t size = records.size() + leases.size() + (orders ? orders->size() : 0);
  std::string text = line_for({}, {.spells = std::move(leases.spells)}, {}, std::move(orders), follows_orders);
  for (Lease& lease : leases.leases) {
    text += line_for({}, {.leases = {std::move(lease)}}, {});
  }
  for (OutputRecord& record : records) {
    text += line_for({std::move(record)}, {}, outputs);
  }
  FileKeeper::replace(path_, text);
  must_replace_ = false;
  records_ = size;
  file_ = {};
  file_ = open_to_append(path_);
}

void BoardFile::append(Contents changes) {
  auto& [records, outputs, orders, follows_orders, damaged_lines, leases, old_wishes] = changes;
  if (path_.empty()) {
    return;
  }
  if (file_.fd() < 0) {
    make_folder(path_.parent_path());
    file_ = open_to_append(path_);
  }
  if (records.empty() && leases.size() == 0 && !orders) {
    return;
  }
  records_ += records.size() + leases.size() + (orders ? orders->size() : 0);
  // The last write may have been cut short.
  const std::string line =
      fmt::format("\n{}", line_for(std::move(records), std::move(leases), outputs, std::move(orders), follows_orders));
  if (const ssize_t written = ::write(file_.fd(), line.data(), line.size()); written != std::ssize(line)) {
    const int code = written < 0 ? errno : ENOSPC;
    file_ = {};
    fail("cannot write to " + path_.string(), code);
  }
}

Descriptor BoardFile::open_for_notes() const try {
  if (path_.empty()) {
    return {};
  }
  make_folder(path_.parent_path());
  return open_to_append(path_);
} catch (const Error&) {
  return {};
}

std::string BoardFile::note(const Notification& action, const BanBoard& board) {
  const OutputRecord& record = action.record;
  const auto leases = board.leases_of(record.subject.target);
  Leases grounds{{leases.begin(), leases.end()}};
  std::ranges::copy_if(board.spells(), std::back_inserter(grounds.spells),
                       [&](const Spell& it) { return !record.on && it.until > record.at - kLatestSpells; });
  const Outputs outputs = action.output.empty() ? Outputs() : Outputs{{record.subject.name, action.output}};
  return fmt::format("\n{}", line_for({record}, std::move(grounds), outputs));
}

void BoardFile::remove() {
  file_ = {};
  std::error_code absent;
  std::filesystem::remove(path_, absent);
}

void BoardFile::sync() {
  if (path_.empty()) {
    return;
  }
  for (const std::filesystem::path& path : {path_, path_.parent_path()}) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.fd() < 0 || ::fsync(file.fd()) != 0) {
      const int code = errno;
      // The kernel now takes the pages for written, so another sync would succeed and prove nothing.
      must_replace_ = true;
      fail("cannot sync " + path.string(), code);
    }
  }
}

}  // namespace tallycast::detector
