#include "runtime/disk/mark_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <utility>

#include "protocol/base/timers.hpp"
#include "protocol/wire/records.hpp"
#include "runtime/disk/folder.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

constexpr std::uint32_t kMarksVersion = 1;
/// The file has two copies, which are overwritten in turn. A torn write leaves the other, and a full disk needs no
/// new block.
constexpr std::size_t kCopyBytes = 4096;

struct Copy {
  std::uint32_t version = kMarksVersion;
  Digest owner{};
  std::uint64_t writes = 0;
  /// By shard.
  std::vector<ReplicaMark> marks;
  static void fields(auto& io, auto& m) { io(m.version, m.owner, m.writes, m.marks); }
};

Copy read_latest(const std::filesystem::path& path, Copy latest) {
  std::ifstream file(path, std::ios::binary);
  for (int place = 0; place < 2; ++place) {
    std::array<char, kCopyBytes> block{};
    const Buffer bytes(block.begin(), block.begin() + file.read(block.data(), block.size()).gcount());
    Bytes rest = bytes;
    const std::optional<Record> record = take_record(rest);
    if (const std::optional<Copy> copy = record ? parse<Copy>(record->payload) : std::nullopt;
        copy && copy->version == kMarksVersion && copy->owner == latest.owner &&
        copy->marks.size() == latest.marks.size() && copy->writes > latest.writes) {
      latest = *copy;
    }
  }
  return latest;
}

/// The file is opened each time, since a disk may have been mounted over the folder. Returns the cause of a failure.
std::string write_copy(const std::filesystem::path& path, const Copy& copy) try {
  Buffer block;
  append_record(block, RecordType::kFormat, serialize(copy));
  block.resize(kCopyBytes);
  const bool is_new = !exists(path);
  make_folder(path.parent_path());
  const Descriptor file(checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "cannot open it"));
  const auto place = static_cast<off_t>(copy.writes % 2 * kCopyBytes);
  if (checked(::pwrite(file.fd(), block.data(), block.size(), place), "cannot write it") != std::ssize(block)) {
    return "the disk is full";
  }
  checked(::fdatasync(file.fd()), "cannot sync it");
  if (is_new) {
    sync_ancestors(path);
  }
  return "";
} catch (const std::exception& error) {
  return error.what();
}

}  // namespace

struct MarkFile::Shared {
  void run() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [this] { return is_due || is_closing; });
      if (!std::exchange(is_due, false)) {
        break;
      }
      Copy next = copy;
      ++next.writes;
      lock.unlock();
      std::string outcome = write_copy(path, next);
      lock.lock();
      // After a failure the same place is written again, so that the good copy stays.
      copy.writes += outcome.empty() ? 1 : 0;
      failure = std::move(outcome);
    }
    has_ended = true;
    changed.notify_all();
  }

  std::filesystem::path path;
  std::mutex mutex;
  std::condition_variable changed;
  Copy copy;
  std::string failure;
  bool is_due = false;
  bool is_closing = false;
  bool has_ended = false;
};

MarkFile::MarkFile(const Cluster& cluster, std::uint16_t replica, const Digest& layout)
    : shared_(std::make_shared<Shared>()) {
  const std::string owner = fmt::format("{:02x} {} {}", fmt::join(layout, ""), replica, cluster.name);
  shared_->path = cluster.replicas.at(replica).data_dir / "marks";
  shared_->copy = read_latest(shared_->path, {.owner = sha256(Buffer(owner.begin(), owner.end())),
                                              .marks = std::vector<ReplicaMark>(cluster.shards)});
  thread_ = start_thread([shared = shared_] { shared->run(); }, "tc-marks");
}

ReplicaMark MarkFile::mark(std::uint8_t shard) const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->copy.marks.at(shard);
}

void MarkFile::store(std::uint8_t shard, const ReplicaMark& mark) {
  {
    const std::scoped_lock lock(shared_->mutex);
    shared_->copy.marks.at(shard) = mark;
    shared_->is_due = true;
  }
  shared_->changed.notify_all();
}

void MarkFile::close() {
  if (!thread_.joinable()) {
    return;
  }
  std::unique_lock lock(shared_->mutex);
  shared_->is_closing = true;
  shared_->changed.notify_all();
  const bool has_ended = shared_->changed.wait_for(lock, timers::kHopeless, [this] { return shared_->has_ended; });
  lock.unlock();
  has_ended ? thread_.join() : thread_.detach();
}

std::string MarkFile::problem() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->failure.empty()
             ? ""
             : fmt::format(
                   "The file {} is not kept up ({}), so this replica cannot show after a restart that the "
                   "witnesses' folders are old. Check its disk.",
                   shared_->path.string(), shared_->failure);
}

}  // namespace tallycast
