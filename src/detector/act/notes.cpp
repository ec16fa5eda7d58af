#include "detector/act/notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>
#include <map>
#include <sstream>
#include <tuple>

namespace tallycast::act {
namespace {

/// Empty if it cannot be read.
std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  return text.str();
}

/// Names the file itself, so that a copy put in its place is not believed. Its length is the same for every file.
std::string header_of(const std::filesystem::path& file) {
  static const std::string boot = contents_of("/proc/sys/kernel/random/boot_id");
  struct statx status{};
  ::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return fmt::format("tallycast-action-notes 1 {}{:016x} {:016x}.{:08x}\n", boot, status.stx_ino,
                     static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec);
}

}  // namespace

Notes::Notes(const std::vector<std::filesystem::path>& folders, std::size_t rank) {
  for (const std::filesystem::path& folder : folders) {
    files_.push_back(folder.empty() ? folder : folder / "action-notes");
  }
  const bool current = read(rank).has_value();
  own_ = Descriptor(::open(files_.at(rank).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | (current ? 0 : O_TRUNC), 0640));
  header_ = header_of(files_[rank]);
  if (!current && ::write(own_.fd(), header_.data(), header_.size()) != std::ssize(header_)) {
    own_ = {};
  }
}

void Notes::add_to(View& view) const {
  std::vector<Placed> noted;
  for (std::size_t rank = 0; rank < kMaxActors; ++rank) {
    const std::optional<std::vector<Counts>> slots = rank < files_.size() ? read(rank) : std::vector<Counts>();
    view.keeps_notes[rank] = slots.has_value();
    for (Placed& placed : decode(rank, slots.value_or(std::vector<Counts>()))) {
      placed.noted = true;
      noted.push_back(placed);
    }
  }
  std::map<std::tuple<std::size_t, std::size_t, Subject>, std::uint32_t> recorded;
  for (const Placed& placed : view.records) {
    recorded[{placed.rank, placed.slot, placed.record.subject}] = placed.record.version;
  }
  std::erase_if(noted, [&](const Placed& note) {
    return recorded[{note.rank, note.slot, note.record.subject}] >= note.record.version;
  });
  view.records.insert(view.records.begin(), noted.begin(), noted.end());
}

Write Notes::note(const Placed& done) {
  empty_ = false;
  return entry(done.slot, encode(done.record));
}

// If either of these fails, the note stays, and the next life lifts whatever it says is in force.
void Notes::erase(std::size_t slot) {
  if (!empty_) {
    const Write blank = entry(slot, {Counts{}});
    std::ignore = ::pwrite(blank.fd, blank.text.data(), blank.text.size(), *blank.at);
  }
}

void Notes::clear() { empty_ = empty_ || ::ftruncate(own_.fd(), std::ssize(header_)) == 0; }

std::optional<std::vector<Counts>> Notes::read(std::size_t rank) const {
  const std::string text = files_[rank].empty() ? "" : contents_of(files_[rank]);
  const std::string header = header_of(files_[rank]);
  if (!text.starts_with(header)) {
    return std::nullopt;
  }
  std::vector<Counts> slots(std::min((text.size() - header.size()) / sizeof(Counts), kBankSize));
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    std::memcpy(&slots[slot], &text[header.size() + slot * sizeof(Counts)], sizeof(Counts));
  }
  return slots;
}

Write Notes::entry(std::size_t slot, const std::vector<Counts>& counts) const {
  return {.fd = own_.fd(),
          .text = std::string(reinterpret_cast<const char*>(counts.data()), counts.size() * sizeof(Counts)),
          .at = static_cast<off_t>(header_.size() + slot * sizeof(Counts))};
}

}  // namespace tallycast::act
