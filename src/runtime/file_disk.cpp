#include "runtime/file_disk.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <utility>

#include "runtime/scheduling.hpp"

namespace tallycast {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr const char* kCheckpoint = "checkpoint";
constexpr const char* kNewCheckpoint = "checkpoint.new";

std::string segment_name(std::uint64_t segment) { return fmt::format("{}{:010}", kSegmentPrefix, segment); }

void write_and_sync(const Descriptor& file, Bytes bytes) {
  while (!bytes.empty()) {
    // On a network or FUSE file system, one of the host program's signals can interrupt these.
    const ssize_t written = TEMP_FAILURE_RETRY(write(file.fd(), bytes.data(), bytes.size()));
    bytes = bytes.subspan(static_cast<std::size_t>(checked(written, "cannot write")));
  }
  checked(TEMP_FAILURE_RETRY(fdatasync(file.fd())), "cannot sync");
}

}  // namespace

FileDisk::Worker::Worker(std::function<void()> wake)
    : wake_(std::move(wake)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void FileDisk::Worker::start(std::function<void()> job) {
  {
    const std::scoped_lock lock(mutex_);
    job_ = std::move(job);
    busy_ = true;
  }
  ready_.notify_one();
}

void FileDisk::Worker::run(const std::stop_token& stop) {
  prefer_this_thread(Urgency::kWitness);
  // Passing a limit on file size then fails the write, and does not kill the process.
  sigset_t too_large{};
  sigaddset(&too_large, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &too_large, nullptr);
  std::unique_lock lock(mutex_);
  while (ready_.wait(lock, stop, [this] { return job_ != nullptr; })) {
    try {
      std::exchange(job_, nullptr)();
      busy_ = false;
    } catch (const std::exception& error) {
      failure_ = error.what();
      failed_ = true;
    }
    wake_();
  }
}

FileDisk::FileDisk(const std::filesystem::path& path, const std::function<void()>& wake)
    : folder_(path), log_writer_(wake), checkpoint_writer_(wake) {
  folder_.sync_ancestors();
}

std::vector<std::uint64_t> FileDisk::segments() const {
  std::vector<std::uint64_t> found;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(folder_.path())) {
    const std::string name = entry.path().filename();
    const std::string_view digits = std::string_view(name).substr(std::min(name.size(), kSegmentPrefix.size()));
    std::uint64_t segment = 0;
    std::from_chars(digits.begin(), digits.end(), segment);
    if (name == segment_name(segment)) {
      found.push_back(segment);
    }
  }
  std::ranges::sort(found);
  return found;
}

void FileDisk::read(const std::function<void(Bytes file)>& take) {
  if (std::filesystem::exists(folder_.path() / kCheckpoint)) {
    take(MappedFile(folder_, kCheckpoint).bytes());
  } else {
    take({});
  }
  for (const std::uint64_t segment : segments()) {
    take(MappedFile(folder_, segment_name(segment)).bytes());
    segment_ = segment + 1;
  }
}

void FileDisk::append(Buffer& records) {
  records_.clear();
  records_.swap(records);
  log_writer_.start([this, segment = segment_] { write_log(segment); });
}

void FileDisk::write_log(std::uint64_t segment) {
  if (std::exchange(open_segment_, segment) != segment) {
    log_ = folder_.open(segment_name(segment), O_WRONLY | O_CREAT | O_EXCL);
    folder_.sync();
  }
  write_and_sync(log_, records_);
}

void FileDisk::checkpoint(Buffer file) {
  checkpoint_writer_.start(
      [this, bytes = std::move(file), first_kept = segment_] { write_checkpoint(bytes, first_kept); });
}

void FileDisk::write_checkpoint(Bytes file, std::uint64_t first_kept) const {
  write_and_sync(folder_.open(kNewCheckpoint, O_WRONLY | O_CREAT | O_TRUNC), file);
  std::filesystem::rename(folder_.path() / kNewCheckpoint, folder_.path() / kCheckpoint);
  folder_.sync();
  for (const std::uint64_t segment : segments()) {
    if (segment < first_kept) {
      std::filesystem::remove(folder_.path() / segment_name(segment));
    }
  }
}

}  // namespace tallycast
