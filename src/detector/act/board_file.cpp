#include "detector/act/board_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "detector/act/message.hpp"
#include "runtime/cluster_file.hpp"
#include "runtime/folder.hpp"

namespace tallycast::act {
namespace {

constexpr std::size_t kLeastOutdated = 1000;

Time wall_now() { return Time(std::chrono::system_clock::now().time_since_epoch()); }

/// A line is a message to the actor's next life. Only the wall clock spans a reboot.
std::string line_for(std::vector<Record> records) {
  Message message{.sent = wall_now(), .records = std::move(records)};
  const Duration offset = message.sent - Clock::now();
  for (Record& record : message.records) {
    shift(record, offset);
  }
  return encode(message);
}

}  // namespace

std::vector<Record> BoardFile::read() {
  std::vector<Record> records;
  std::ifstream in(path_);
  for (std::string line; std::getline(in, line);) {
    try {
      Message message = decode(line);
      // A wall clock that was set back must not prolong a ban.
      const Duration offset = Clock::now() - std::max(wall_now(), message.sent);
      for (Record& record : message.records) {
        shift(record, offset);
        records.push_back(std::move(record));
      }
    } catch (const UnknownVersion& error) {
      throw Error(fmt::format("cannot read {}: {}", path_.string(), error.what()));
    } catch (const Error&) {
      continue;
    }
  }
  records_ = records.size();
  return records;
}

bool BoardFile::needs_replacing(std::size_t records) const { return records_ > 4 * records + kLeastOutdated; }

void BoardFile::replace(std::vector<Record> records) {
  std::string text;
  for (Record& record : records) {
    text += line_for({std::move(record)});
  }
  replace_file(path_, text);
  records_ = records.size();
  file_ = {};
  file_ = open_to_append(path_);
}

void BoardFile::append(std::vector<Record> records) {
  if (path_.empty() || records.empty()) {
    return;
  }
  records_ += records.size();
  std::string line = line_for(std::move(records));
  if (file_.fd() < 0) {
    make_folder(path_.parent_path());
    file_ = open_to_append(path_);
    // The last write may have been cut short.
    line.insert(line.begin(), '\n');
  }
  if (const ssize_t written = ::write(file_.fd(), line.data(), line.size()); written != std::ssize(line)) {
    const int code = written < 0 ? errno : ENOSPC;
    file_ = {};
    fail("cannot write to " + path_.string(), code);
  }
}

Write BoardFile::note(const Record& record) const { return {.fd = file_.fd(), .text = line_for({record})}; }

void BoardFile::remove() {
  file_ = {};
  std::error_code absent;
  std::filesystem::remove(path_, absent);
}

bool BoardFile::sync() const {
  return std::ranges::all_of(std::array{path_, path_.parent_path()}, [](const std::filesystem::path& path) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    return file.fd() >= 0 && ::fsync(file.fd()) == 0;
  });
}

}  // namespace tallycast::act
