// A witness's Disk, as files in a folder.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "protocol/base/pages.hpp"
#include "protocol/exact/witness/log_file.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast {

/// The log and the checkpoint each have a thread, so that a large checkpoint delays no acknowledgment.
/// A segment is written past the page cache, into the file of an earlier one, so that a sync has no metadata to commit.
class FileDisk final : public Disk {
 public:
  /// `wake` is called, from another thread, whenever a write ends.
  FileDisk(const std::filesystem::path& path, const std::function<void()>& wake);
  FileDisk(const FileDisk&) = delete;
  FileDisk& operator=(const FileDisk&) = delete;
  FileDisk(FileDisk&&) = delete;
  FileDisk& operator=(FileDisk&&) = delete;
  ~FileDisk() override;

  /// The folder that was read is a copy, and so was not whole, and has had no checkpoint since.
  [[nodiscard]] bool is_copy() const { return is_copy_; }

  bool read(const std::function<void(Bytes file, Ending ending)>& take) override;
  void append(LogWrite write) override;
  [[nodiscard]] bool syncing() const override { return log_writer_.busy(); }
  [[nodiscard]] std::size_t segment_bytes() const override { return segment_bytes_; }
  void next_segment() override;
  void checkpoint(Buffer records, std::shared_ptr<const Buffer> image) override;
  [[nodiscard]] bool checkpointing() const override { return checkpoint_writer_.busy(); }
  [[nodiscard]] bool has_lost_files() const override { return lost_; }
  [[nodiscard]] std::string failure() const override;

 private:
  /// Runs one job at a time. After a failed fsync nothing says what the file holds, so it then stays busy for good.
  class Worker {
   public:
    /// `real_time` is as in RealTimeTurns. `idle` is called now and then while there is no job.
    Worker(Duration real_time, std::function<void()> wake, std::function<void()> idle);
    void start(std::function<void()> job);
    /// Waits for the last job. Only once.
    void finish();
    [[nodiscard]] bool busy() const { return busy_; }
    [[nodiscard]] std::string failure() const { return failed_ ? failure_ : std::string(); }

   private:
    void run(Duration real_time, const std::stop_token& stop);

    std::function<void()> wake_;
    std::function<void()> idle_;
    std::mutex mutex_;
    std::condition_variable_any ready_;
    std::function<void()> job_;
    std::atomic<bool> busy_{false};
    std::atomic<bool> failed_{false};
    std::string failure_;
    std::jthread thread_;
  };

  [[nodiscard]] std::vector<std::uint64_t> segments() const;
  void open_segment(std::uint64_t segment);
  void write_log(const LogWrite& write, LogPlace place);
  /// Deletes a segment, or keeps its file as the spare.
  void retire(std::uint64_t segment);
  void write_checkpoint(Bytes records, Bytes image, std::uint64_t first_kept);
  /// A job that fails because the files are gone is no failure of the disk.
  void run_and_check(const std::function<void()>& job);
  /// Returns whether files are lost.
  bool check();
  /// Returns whether someone else has put a checkpoint here.
  bool is_replaced();
  void require_own();
  void remember(const std::filesystem::path& path, const Descriptor& file, std::size_t least_size);
  /// Returns the least size, if the file was remembered.
  std::optional<std::int64_t> forget(const std::filesystem::path& path);

  std::filesystem::path path_;
  /// Opened anew after files were lost, since the folder itself may have gone.
  std::optional<Folder> folder_;
  bool reopens_ = false;
  /// The inode and the least size of each file that saved updates rest on.
  std::map<std::filesystem::path, std::pair<std::uint64_t, std::int64_t>> files_;
  /// The checkpoint that was read, as stamp_of() has it. Once this run has put its own in place, the identity of that.
  std::optional<std::string> found_;
  /// The identity of the checkpoint that was written last, which may be about to take the place of the other.
  std::string written_;
  /// The spare, as stamp_of() has it. Only a file that this run wrote is used again: no other's numbers are known.
  std::string spare_;
  std::mutex files_mutex_;
  std::atomic<bool> is_copy_{false};
  /// This run has written kBirthFile. The checkpoint's thread has it until that ends.
  bool has_recorded_ = false;
  std::atomic<bool> replaced_{false};
  std::atomic<bool> lost_{false};
  std::uint64_t segment_ = 1;
  std::size_t segment_bytes_ = 0;
  // The log's thread has these while it is busy.
  Pages<std::uint8_t> blocks_;
  Descriptor log_;
  std::filesystem::path log_path_;

  Worker log_writer_;
  Worker checkpoint_writer_;
};

}  // namespace tallycast
