#include "runtime/disk/file_window.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

/// It stays in the processor's cache while it is checked and copied.
constexpr std::size_t kWindowBytes = std::size_t{2} << 20U;

}  // namespace

FileWindow::FileWindow(Descriptor file) : file_(std::move(file)) {
  struct stat found{};
  checked(fstat(file_.fd(), &found), "cannot read a file's size");
  size_ = static_cast<std::size_t>(found.st_size);
  posix_fadvise(file_.fd(), 0, 0, POSIX_FADV_SEQUENTIAL);
}

void FileWindow::load(std::size_t offset, std::size_t bytes) {
  offset_ = offset;
  bytes_.resize(std::min(bytes, size_ - offset));
  for (std::size_t done = 0; done < bytes_.size();) {
    const ssize_t got =
        TEMP_FAILURE_RETRY(pread(file_.fd(), &bytes_[done], bytes_.size() - done, static_cast<off_t>(offset + done)));
    if (got <= 0) {
      bytes_.resize(done);
      size_ = offset + done;
      has_bad_block_ = true;
      return;
    }
    done += static_cast<std::size_t>(got);
  }
}

Bytes FileWindow::at(std::size_t offset, std::size_t most) {
  offset = std::min(offset, size_);
  most = std::min(most, size_ - offset);
  if (offset < offset_ || offset + most > offset_ + bytes_.size()) {
    load(offset, std::max(most, kWindowBytes));
  }
  return Bytes(bytes_).subspan(offset - offset_).first(std::min(most, size_ - offset));
}

Buffer FileWindow::take_all() {
  load(0, size_);
  return std::exchange(bytes_, {});
}

bool FileWindow::finish() const { return TEMP_FAILURE_RETRY(fdatasync(file_.fd())) == 0 && !has_bad_block_; }

}  // namespace tallycast
