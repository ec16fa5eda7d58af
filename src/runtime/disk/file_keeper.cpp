#include "runtime/disk/file_keeper.hpp"

#include <dirent.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "runtime/config/cluster_file.hpp"
#include "runtime/disk/folder.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryAfter = std::chrono::milliseconds(500);

/// A node starts again in the same process after a restore. A stalled write of the run before must not overtake it.
std::shared_ptr<std::mutex> turn_to_write(const fs::path& file) {
  static std::mutex mutex;
  // The child of a fork lacks the threads that would end its parent's turns.
  static std::map<std::pair<pid_t, fs::path>, std::weak_ptr<std::mutex>> turns;
  const std::scoped_lock lock(mutex);
  std::erase_if(turns, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<std::mutex>& known = turns[{::getpid(), file}];
  std::shared_ptr<std::mutex> turn = known.lock();
  if (!turn) {
    known = turn = std::make_shared<std::mutex>();
  }
  return turn;
}

/// A process that is killed in replace_file() leaves one. A directory_iterator ends the process if it finds no memory.
void remove_drafts(const fs::path& file) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::opendir(file.parent_path().c_str()), &::closedir);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
  while (const dirent* const entry = folder ? ::readdir(folder.get()) : nullptr) {
    const fs::path name(std::data(entry->d_name));
    if (name.extension() == ".new" && name.stem().stem() == file.filename()) {
      ::unlink((file.parent_path() / name).c_str());
    }
  }
}

}  // namespace

struct FileKeeper::Shared {
  void run() {
    std::unique_lock lock(mutex);
    for (;;) {
      const auto has_news = [this] { return tried != asked || is_closed; };
      if (failure.empty()) {
        changed.wait(lock, has_news);
      } else {
        changed.wait_for(lock, kRetryAfter, has_news);
      }
      if (is_closed) {
        return;
      }
      is_writing = true;
      busy_since = busy_since.value_or(Clock::now());
      lock.unlock();
      const std::scoped_lock alone(*turn);
      lock.lock();
      if (is_closed) {
        return;
      }
      write_latest(lock);
    }
  }

  void write_latest(std::unique_lock<std::mutex>& lock) {
    const std::uint64_t number = asked;
    const std::shared_ptr<const std::string> contents = unwritten;
    lock.unlock();
    std::string cause;
    try {
      write(file, *contents);
    } catch (const std::bad_alloc&) {
      // So short a text takes no memory.
      cause = "no memory";
    } catch (const std::exception& error) {
      cause = error.what();
    }
    lock.lock();
    tried = number;
    failure = std::move(cause);
    is_writing = false;
    busy_since = tried == asked ? std::nullopt : std::optional(Clock::now());
    if (failure.empty() && tried == asked) {
      unwritten.reset();
    }
    changed.notify_all();
  }

  void ask() {
    ++asked;
    busy_since = busy_since.value_or(Clock::now());
    changed.notify_all();
  }

  bool await(std::unique_lock<std::mutex>& lock, Duration limit) {
    const Duration left = busy_since ? std::min(limit, *busy_since + kStalled - Clock::now()) : limit;
    return changed.wait_for(lock, left, [this, wanted = asked] { return tried >= wanted; }) && failure.empty();
  }

  fs::path file;
  std::string cost;
  Write write;
  std::shared_ptr<std::mutex> turn;

  /// Taken after `turn`. It guards the members after it.
  std::mutex mutex;
  std::condition_variable changed;
  std::shared_ptr<const std::string> unwritten;
  /// The number of the latest request to write, and of the last whose write has ended.
  std::uint64_t asked = 0;
  std::uint64_t tried = 0;
  std::string failure;
  /// Since when the present write has been due.
  std::optional<Time> busy_since;
  bool is_writing = false;
  bool is_closed = false;
};

void FileKeeper::replace(const fs::path& file, std::string_view contents) {
  const bool is_new = !exists(file);
  make_folder(file.parent_path());
  remove_drafts(file);
  replace_file(file, contents);
  if (is_new) {
    sync_ancestors(file.parent_path());
  }
}

FileKeeper::FileKeeper(const fs::path& folder, std::string_view name, std::string cost, Write write)
    : shared_(std::make_shared<Shared>()) {
  shared_->is_closed = folder.empty();
  if (!folder.empty()) {
    shared_->file = folder / name;
    shared_->cost = std::move(cost);
    shared_->write = std::move(write);
    shared_->turn = turn_to_write(shared_->file);
    thread_ = start_thread([shared = shared_] { shared->run(); }, "tc-files");
  }
}

const fs::path& FileKeeper::file() const { return shared_->file; }

void FileKeeper::store(std::string contents) {
  const std::scoped_lock lock(shared_->mutex);
  if (!shared_->is_closed) {
    shared_->unwritten = std::make_shared<const std::string>(std::move(contents));
    shared_->ask();
  }
}

bool FileKeeper::await(Duration limit) const {
  std::unique_lock lock(shared_->mutex);
  return shared_->await(lock, limit);
}

void FileKeeper::close(Duration limit) {
  if (!thread_.joinable()) {
    return;
  }
  std::unique_lock lock(shared_->mutex);
  // The disk may have room again by now.
  if (!shared_->failure.empty()) {
    shared_->ask();
  }
  shared_->await(lock, limit);
  shared_->is_closed = true;
  shared_->changed.notify_all();
  const bool is_stuck = shared_->is_writing;
  lock.unlock();
  is_stuck ? thread_.detach() : thread_.join();
}

std::string FileKeeper::problem() const {
  const std::scoped_lock lock(shared_->mutex);
  const std::optional<Time> since = shared_->busy_since;
  const std::string cause = since && Clock::now() >= *since + kStalled ? "a write does not end" : shared_->failure;
  return cause.empty() ? ""
                       : fmt::format("The file {} is not kept up ({}), so {}. Check its disk.", shared_->file.string(),
                                     cause, shared_->cost);
}

void FileKeeper::report(std::vector<std::string>& problems) const {
  if (std::string text = problem(); !text.empty()) {
    problems.push_back(std::move(text));
  }
}

}  // namespace tallycast
