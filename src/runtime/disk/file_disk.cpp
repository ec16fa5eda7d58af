#include "runtime/disk/file_disk.hpp"

#include "runtime/disk/file_window.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <utility>

#include "protocol/wire/records.hpp"
#include "runtime/disk/birth.hpp"
#include "runtime/disk/founding.hpp"
#include "runtime/os/real_time_turns.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";
constexpr const char* kCheckpoint = "checkpoint";
constexpr const char* kNewCheckpoint = "checkpoint.new";
/// Holds the name of the last segment, whose deletion no other file would show.
constexpr const char* kLastLog = "last-log";
/// The file of a segment that a checkpoint has replaced, until the next segment takes it. It is never read.
constexpr const char* kSpare = "spare-log";
/// Exists only for a moment, while the disk is tried.
constexpr const char* kTrial = "trial";
/// The largest sector of common devices, which is also an alignment that direct writes accept.
constexpr std::size_t kBlock = 4096;
/// A larger write, as after a stall, goes in pieces. Touching fresh memory for it would prolong the stall.
constexpr std::size_t kUsualWrite = std::size_t{4} << 20U;
/// How soon a witness that has nothing to write finds that its files are gone.
constexpr std::chrono::milliseconds kIdleCheck{100};

std::string segment_name(std::uint64_t segment) { return fmt::format("{}{:010}", kSegmentPrefix, segment); }

std::optional<std::uint64_t> segment_named(const std::string& name) {
  const std::string_view digits = std::string_view(name).substr(std::min(name.size(), kSegmentPrefix.size()));
  std::uint64_t segment = 0;
  std::from_chars(digits.begin(), digits.end(), segment);
  return name == segment_name(segment) ? std::optional(segment) : std::nullopt;
}

/// Changes when the file is replaced.
std::string identity_of(const struct stat& file) { return fmt::format("{} {} ", file.st_dev, file.st_ino); }

/// The file's identity, and then what changes when it is written. Empty if there is no file.
std::string stamp_of(const std::filesystem::path& file) {
  struct stat found{};
  return stat(file.c_str(), &found) != 0
             ? ""
             : fmt::format("{}{} {};", identity_of(found), found.st_mtim.tv_sec, found.st_mtim.tv_nsec);
}

bool is_of_removal(const std::exception& error) {
  const auto* const system = dynamic_cast<const std::system_error*>(&error);
  return system != nullptr ? system->code() == std::errc::no_such_file_or_directory
                           : dynamic_cast<const Vanished*>(&error) != nullptr;
}

/// Returns whether anything changed. Some file systems have no direct writes.
bool set_direct(const Descriptor& file, bool direct) {
  const int flags = fcntl(file.fd(), F_GETFL);
  return flags >= 0 && ((flags & O_DIRECT) != 0) != direct && fcntl(file.fd(), F_SETFL, flags ^ O_DIRECT) == 0;
}

void write_at(const Descriptor& file, Bytes bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    // On a network or FUSE file system, one of the host program's signals can interrupt these.
    const ssize_t written =
        TEMP_FAILURE_RETRY(pwrite(file.fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    // Others refuse only the write, or want larger blocks.
    if (written < 0 && errno == EINVAL && set_direct(file, false)) {
      continue;
    }
    bytes = bytes.subspan(static_cast<std::size_t>(checked(written, "cannot write")));
    offset += static_cast<std::uint64_t>(written);
  }
}

void sync_data(const Descriptor& file) { checked(TEMP_FAILURE_RETRY(fdatasync(file.fd())), "cannot sync"); }

off_t size_or_zero(const std::filesystem::path& file) {
  struct stat found{};
  return stat(file.c_str(), &found) == 0 ? found.st_size : 0;
}

/// Throws unless a write is synced, and there is room for a second checkpoint, with which every recovery ends.
void try_out(const Folder& folder) {
  const Descriptor file = folder.open(kTrial, O_WRONLY | O_CREAT | O_TRUNC);
  std::filesystem::remove(folder.path() / kTrial);
  const off_t room = size_or_zero(folder.path() / kCheckpoint) - size_or_zero(folder.path() / kNewCheckpoint);
  const int cause = room > 0 ? posix_fallocate(file.fd(), 0, room) : 0;
  if (cause == ENOSPC || cause == EDQUOT || cause == EFBIG) {
    throw std::system_error(cause, std::generic_category(), "cannot write");
  }
  write_at(file, Buffer(kBlock), 0);
  sync_data(file);
}

}  // namespace

FileDisk::Worker::Worker(Duration real_time, std::function<void()> wake, std::function<void()> idle)
    : wake_(std::move(wake)),
      idle_(std::move(idle)),
      thread_(start_thread([this, real_time](const std::stop_token& stop) { run(real_time, stop); }, "tc-disk")) {}

void FileDisk::Worker::start(std::function<void()> job) {
  {
    const std::scoped_lock lock(mutex_);
    job_ = std::move(job);
    busy_ = true;
  }
  ready_.notify_one();
}

void FileDisk::Worker::finish() {
  thread_.request_stop();
  thread_.join();
}

void FileDisk::Worker::run(Duration real_time, const std::stop_token& stop) {
  RealTimeTurns turns(real_time);
  std::unique_lock lock(mutex_);
  while (job_ != nullptr || !stop.stop_requested()) {
    if (!ready_.wait_for(lock, stop, kIdleCheck, [this] { return job_ != nullptr; })) {
      lock.unlock();
      idle_();
      lock.lock();
      continue;
    }
    try {
      std::exchange(job_, nullptr)();
      busy_ = false;
    } catch (const std::exception& error) {
      failure_ = error.what();
      failed_ = true;
    }
    lock.unlock();
    wake_();
    turns.end_turn();
    lock.lock();
  }
}

FileDisk::FileDisk(const std::filesystem::path& path, const std::function<void()>& wake)
    : path_(path),
      folder_(std::in_place, path),
      blocks_(kUsualWrite, Touch::kNow),
      log_writer_(RealTimeTurns::allowance_here(), wake,
                  [this, wake] {
                    if ((!replaced_ && is_replaced()) || (!lost_ && check())) {
                      wake();
                    }
                  }),
      checkpoint_writer_({}, wake, [] {}) {
  sync_ancestors(path_);
}

FileDisk::~FileDisk() {
  log_writer_.finish();
  checkpoint_writer_.finish();
  try {
    // A copy from this run would otherwise fit, if it were written over the folder.
    if (has_recorded_ && failure().empty() && !check() && !is_replaced() && provenance_of(path_) == Provenance::kOwn) {
      record_birth(path_);
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the last record still stands, as after a crash.
  }
}

void FileDisk::remember(const std::filesystem::path& path, const Descriptor& file, std::size_t least_size) {
  struct stat found{};
  checked(fstat(file.fd(), &found), "cannot stat");
  const std::scoped_lock lock(files_mutex_);
  files_[path] = {found.st_ino, least_size};
}

std::optional<std::int64_t> FileDisk::forget(const std::filesystem::path& path) {
  const std::scoped_lock lock(files_mutex_);
  const auto known = files_.extract(path);
  return known ? std::optional(known.mapped().second) : std::nullopt;
}

bool FileDisk::check() {
  const std::scoped_lock lock(files_mutex_);
  for (const auto& [path, known] : files_) {
    struct stat found{};
    if (stat(path.c_str(), &found) != 0 ? errno == ENOENT || errno == ENOTDIR
                                        : found.st_ino != known.first || found.st_size < known.second) {
      lost_ = true;
    }
  }
  return lost_;
}

bool FileDisk::is_replaced() {
  const std::scoped_lock lock(files_mutex_);
  const std::string stamp = found_ ? stamp_of(path_ / kCheckpoint) : "";
  const auto fits = [&stamp](const std::string& known) { return !known.empty() && stamp.starts_with(known); };
  if (!replaced_ && !stamp.empty() && !fits(found_.value_or("")) && !fits(written_)) {
    replaced_ = true;
  }
  return replaced_;
}

void FileDisk::require_own() {
  if (is_replaced()) {
    throw Error("the folder has been replaced");
  }
}

std::string FileDisk::failure() const {
  if (replaced_) {
    return fmt::format(
        "The data folder {} has been mounted or restored since this witness read it. Start the witness again.",
        path_.string());
  }
  const std::string cause = log_writer_.failure() + checkpoint_writer_.failure();
  return cause.empty() ? ""
                       : fmt::format(
                             "The disk failed: {}. Free space or replace it, then restart. Delete no single file of "
                             "the data folder.",
                             cause);
}

void FileDisk::run_and_check(const std::function<void()>& job) {
  try {
    require_own();
    job();
  } catch (const std::exception& error) {
    // Whoever removes the folder may get to a file before it is remembered, or to the folder when it has none.
    if (is_of_removal(error)) {
      lost_ = true;
    } else if (!check()) {
      throw;
    }
  }
  check();
}

void FileDisk::next_segment() {
  const std::scoped_lock lock(files_mutex_);
  ++segment_;
  segment_bytes_ = 0;
  if (lost_.exchange(false)) {
    files_.clear();
    reopens_ = true;
  }
}

std::vector<std::uint64_t> FileDisk::segments() const {
  std::vector<std::uint64_t> found;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(path_)) {
    if (const std::optional<std::uint64_t> segment = segment_named(entry.path().filename())) {
      found.push_back(*segment);
    }
  }
  std::ranges::sort(found);
  return found;
}

bool FileDisk::read(const std::function<void(Bytes file, Ending ending)>& take) {
  {
    const std::scoped_lock lock(files_mutex_);
    found_ = stamp_of(path_ / kCheckpoint);
  }
  is_copy_ = provenance_of(path_) == Provenance::kCopy;
  Buffer file;
  bool whole = !exists(path_ / kCheckpoint) || folder_->read(kCheckpoint, file);
  take(file, Ending::kClean);
  for (const std::uint64_t segment : segments()) {
    FileWindow log(folder_->open(segment_name(segment), O_RDONLY));
    read_log(std::bind_front(&FileWindow::at, &log), segment, take);
    whole = log.finish() && whole;
    segment_ = segment + 1;
  }
  const bool names_last = exists(path_ / kLastLog) && folder_->read(kLastLog, file);
  return whole && !is_copy_ && !(names_last && segment_named({file.begin(), file.end()}) >= segment_);
}

void FileDisk::append(LogWrite write) {
  const LogPlace place{segment_, segment_bytes_};
  segment_bytes_ += size_of(write) > 0 ? framed_size(size_of(write), kBlock) : 0;
  log_writer_.start([this, write = std::move(write), place] { run_and_check([&] { write_log(write, place); }); });
}

void FileDisk::open_segment(std::uint64_t segment) {
  const std::string name = segment_name(segment);
  log_path_ = path_ / name;
  std::unique_lock lock(files_mutex_);
  const std::string spare = std::exchange(spare_, {});
  lock.unlock();
  const bool recycles = !spare.empty() && spare == stamp_of(path_ / kSpare) && !exists(log_path_);
  if (recycles) {
    std::filesystem::rename(path_ / kSpare, log_path_);
  }
  log_ = folder_->open(name, recycles ? O_WRONLY : O_WRONLY | O_CREAT | O_EXCL);
  set_direct(log_, true);
  const Descriptor last = folder_->open(kLastLog, O_WRONLY | O_CREAT);
  // Until this, a power cut could give a recycled file its old name back, under which a write would look like damage.
  folder_->sync();
  write_at(last, Buffer(name.begin(), name.end()), 0);
  sync_data(last);
}

void FileDisk::write_log(const LogWrite& write, LogPlace place) {
  if (std::exchange(reopens_, false)) {
    folder_.emplace(path_);
    sync_ancestors(path_);
  }
  if (size_of(write) == 0) {
    try_out(*folder_);
    return;
  }
  if (place.offset == 0) {
    open_segment(place.segment);
  }
  // The write could hide that the file was cut short.
  if (!check()) {
    frame_write(write, place, kBlock, blocks_.all(), std::bind_front(write_at, std::cref(log_)));
    sync_data(log_);
    remember(log_path_, log_, place.offset + framed_size(size_of(write), kBlock));
  }
}

void FileDisk::retire(std::uint64_t segment) {
  const std::filesystem::path file = path_ / segment_name(segment);
  const std::optional<std::int64_t> used = forget(file);
  struct stat found{};
  // Another link is somebody's copy of the folder.
  if (!used || stat(file.c_str(), &found) != 0 || found.st_nlink != 1) {
    std::filesystem::remove(file);
    return;
  }
  std::filesystem::rename(file, path_ / kSpare);
  // One long segment must not take its room for good.
  if (found.st_size > 2 * *used) {
    std::filesystem::resize_file(path_ / kSpare, static_cast<std::uintmax_t>(*used));
  }
  const std::scoped_lock lock(files_mutex_);
  spare_ = stamp_of(path_ / kSpare);
}

void FileDisk::checkpoint(Buffer records, std::shared_ptr<const Buffer> image) {
  checkpoint_writer_.start([this, records = std::move(records), image = std::move(image), first_kept = segment_] {
    run_and_check([&] { write_checkpoint(records, *image, first_kept); });
  });
}

void FileDisk::write_checkpoint(Bytes records, Bytes image, std::uint64_t first_kept) {
  const Descriptor written = folder_->open(kNewCheckpoint, O_WRONLY | O_CREAT | O_TRUNC);
  std::size_t size = 0;
  const auto write = [&](Bytes bytes) {
    write_at(written, bytes, size);
    size += bytes.size();
  };
  write(records);
  write_image(image, write);
  sync_data(written);
  require_own();
  // A crash must leave no checkpoint of the witness's own without a record, and no copied one with a record that fits.
  if (!is_copy_) {
    record_birth(path_);
  }
  struct stat own{};
  checked(fstat(written.fd(), &own), "cannot stat");
  {
    const std::scoped_lock lock(files_mutex_);
    written_ = identity_of(own);
  }
  forget(path_ / kCheckpoint);
  std::filesystem::rename(path_ / kNewCheckpoint, path_ / kCheckpoint);
  {
    const std::scoped_lock lock(files_mutex_);
    found_ = written_;
  }
  remember(path_ / kCheckpoint, written, size);
  folder_->sync();
  if (is_copy_) {
    record_birth(path_);
    is_copy_ = false;
  }
  has_recorded_ = true;
  // From here on, a folder that loses its files must not pass for a new one.
  if (std::filesystem::remove(path_ / kFoundingFile)) {
    folder_->sync();
  }
  for (const std::uint64_t segment : segments()) {
    if (segment < first_kept) {
      retire(segment);
    }
  }
}

}  // namespace tallycast
