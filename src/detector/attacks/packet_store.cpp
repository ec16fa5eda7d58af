#include "detector/attacks/packet_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <random>
#include <utility>

#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPacketBetweenWrites = std::chrono::milliseconds(200);
constexpr Duration kPacketLongestWait = std::chrono::seconds(30);

std::uint64_t serial_in(std::string_view name) {
  std::uint64_t serial = 0;
  std::from_chars(name.begin(), name.end(), serial);
  return serial;
}

std::string ending_for(std::string subject) {
  std::ranges::replace_if(subject, [](char letter) { return letter == '/' || letter == ':' || letter == ' '; }, '_');
  return "-" + subject;
}

// It does not sync, since thousands of syncs would hold up a witness on the same disk.
void write_file(const fs::path& file, const std::string& pcap) {
  const fs::path draft = file.parent_path() / "draft";
  create_directory(file.parent_path());
  if (!(std::ofstream(draft) << pcap << std::flush)) {
    throw fs::filesystem_error("cannot write", {errno, std::generic_category()});
  }
  rename(draft, file);
}

}  // namespace

PacketStore::PacketStore(fs::path folder, const PacketRoom& room, const std::function<bool(std::uint64_t)>& has_record)
    : folder_(std::move(folder)), room_(room), run_(std::random_device{}()) {
  if (folder_.empty()) {
    return;
  }
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored)) {
    const std::string name = entry.path().stem();
    const std::uint64_t serial = serial_in(name);
    const std::size_t bytes = entry.is_regular_file(ignored) ? entry.file_size(ignored) : 0;
    // A serial with no record will be given to another attack.
    if (bytes != 0 && has_record(serial) && files_.try_emplace(serial, File{name, bytes}).second) {
      written_[serial] = name;
      bytes_ += bytes;
    } else if (serial != 0 && entry.path() == path_of(name)) {
      remove(entry.path(), ignored);
    }
  }
  writer_ = std::jthread([this](const std::stop_token& stop) { keep_folder(stop); });
}

void PacketStore::put(std::uint64_t serial, const std::string& subject, std::string pcap) {
  const std::scoped_lock lock(mutex_);
  File& file = files_[serial];
  file.name = file.name.empty() ? fmt::format("{}-{:08x}{}", serial, run_, ending_for(subject)) : file.name;
  bytes_ += pcap.size() - std::exchange(file.bytes, pcap.size());
  Unwritten& change = unwritten_[serial];
  if (!change.pcap) {
    change.due = Clock::now() + std::exchange(file.wait, std::min(2 * file.wait, kPacketLongestWait));
  }
  bytes_in_memory_ += pcap.size() - (change.pcap ? change.pcap->size() : 0);
  change.pcap = std::make_shared<const std::string>(std::move(pcap));
  make_room();
  if (unwritten_.size() == 1) {
    changed_.notify_one();
  }
}

void PacketStore::forget_unwritten(std::uint64_t serial) {
  if (const auto change = unwritten_.extract(serial)) {
    bytes_in_memory_ -= change.mapped().pcap->size();
  }
}

void PacketStore::make_room() {
  const auto drop = [this](std::uint64_t serial) {
    bytes_ -= files_.extract(serial).mapped().bytes;
    forget_unwritten(serial);
  };
  while (bytes_ > room_.bytes || files_.size() > room_.files) {
    drop(files_.begin()->first);
  }
  while (bytes_in_memory_ > room_.bytes_in_memory) {
    drop(unwritten_.begin()->first);
  }
}

void PacketStore::keep_folder(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (bool is_last = false; !is_last && changed_.wait(lock, stop, [this] { return !unwritten_.empty(); });) {
    changed_.wait_for(lock, stop, kPacketBetweenWrites, [] { return false; });
    is_last = stop.stop_requested();
    try {
      write_due(lock, is_last || bytes_in_memory_ > room_.bytes_in_memory / 2 ? Time::max() : Clock::now());
      problem_.clear();
    } catch (const fs::filesystem_error& error) {
      lock.lock();
      problem_ = fmt::format("The packets of attacks will not outlast a restart: cannot write in {}: {}.",
                             folder_.string(), error.code().message());
    }
  }
}

void PacketStore::write_due(std::unique_lock<std::mutex>& lock, Time now) {
  std::vector<fs::path> dropped;
  for (auto next = written_.begin(); next != written_.end();) {
    if (const auto one = next++; !files_.contains(one->first)) {
      dropped.push_back(path_of(written_.extract(one).mapped()));
    }
  }
  lock.unlock();
  for (std::error_code ignored; const fs::path& file : dropped) {
    remove(file, ignored);
  }
  lock.lock();
  // Attacks that begin meanwhile wait for the next turn, which first removes what has given way to them.
  const std::uint64_t last = files_.empty() ? 0 : files_.rbegin()->first;
  for (auto next = unwritten_.begin(); next != unwritten_.end() && next->first <= last;) {
    const auto [serial, change] = *next;
    if (change.due <= now) {
      const std::string& name = written_[serial] = files_.at(serial).name;
      lock.unlock();
      write_file(path_of(name), *change.pcap);
      lock.lock();
      if (const auto same = unwritten_.find(serial); same != unwritten_.end() && same->second.pcap == change.pcap) {
        forget_unwritten(serial);
      }
    }
    next = unwritten_.upper_bound(serial);
  }
}

std::string PacketStore::name_of(std::uint64_t serial) const {
  const std::scoped_lock lock(mutex_);
  const auto found = files_.find(serial);
  return found == files_.end() ? "" : found->second.name;
}

std::string PacketStore::read(const std::string& name) const try {
  // A name comes from a caller, and must not choose which file is read.
  if (name.empty() || name != name_of(serial_in(name))) {
    return "";
  }
  if (const std::scoped_lock lock(mutex_); unwritten_.contains(serial_in(name))) {
    return *unwritten_.at(serial_in(name)).pcap;
  }
  return read_text_file(path_of(name));
} catch (const Error&) {
  return "";  // It has just given way, or someone has removed it.
}

bool PacketStore::keeps_up() const {
  const std::scoped_lock lock(mutex_);
  return bytes_in_memory_ <= room_.bytes_in_memory / 2;
}

std::string PacketStore::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace tallycast::detector
