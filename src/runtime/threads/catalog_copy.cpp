#include "runtime/threads/catalog_copy.hpp"

#include <fstream>
#include <sstream>

#include "protocol/base/timers.hpp"
#include "protocol/control/value.hpp"
#include "protocol/wire/records.hpp"
#include "runtime/os/thread.hpp"

namespace tallycast {
namespace {

constexpr Duration kFollowEvery = std::chrono::milliseconds(500);
constexpr Duration kReadLimit = std::chrono::seconds(5);

struct Stored {
  static constexpr std::uint32_t kVersion = 1;
  std::uint32_t version = kVersion;
  Digest owner{};
  Bytes value;
  static void fields(auto& io, auto& m) { io(m.version, m.owner, m.value); }
};

std::string read_stored(const std::filesystem::path& file, const Digest& owner) {
  std::ostringstream text;
  text << std::ifstream(file, std::ios::binary).rdbuf();
  Bytes rest = name_bytes(text.view());
  const std::optional<Stored> stored = parse<Stored>(take_record(rest).value_or(Record{}).payload);
  const bool fits = stored && stored->version == Stored::kVersion && stored->owner == owner;
  return std::string(fits ? name_text(stored->value) : "");
}

}  // namespace

CatalogCopy::CatalogCopy(ControlRegister& witnesses, const std::filesystem::path& folder, const Digest& owner)
    : witnesses_(&witnesses),
      owner_(owner),
      file_(folder, kCatalogName, "after a restart this node lacks added variables until the witnesses answer"),
      presumed_(read_stored(file_.file(), owner)) {}

void CatalogCopy::start() {
  const std::scoped_lock lock(mutex_);
  if (!follower_.joinable()) {
    follower_ = start_thread([this](const std::stop_token& stop) { follow(stop); }, "tc-variables");
  }
}

void CatalogCopy::stop() {
  std::unique_lock lock(mutex_);
  std::jthread follower = std::move(follower_);
  lock.unlock();
  if (follower.joinable()) {
    follower = {};
    file_.close(timers::kHopeless);
  }
}

void CatalogCopy::follow(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    lock.unlock();
    try {
      if (const std::optional<Cell> cell = fetch(confirmed().value_or(Cell{}), kReadLimit)) {
        note(*cell);
      }
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next round asks again.
    }
    lock.lock();
    resting_.wait_for(lock, stop, kFollowEvery, [] { return false; });
  }
}

std::optional<Cell> CatalogCopy::fetch(const Cell& known, Duration limit) try {
  std::unique_lock lock(mutex_);
  const ControlRegister::Change owed = owed_;
  lock.unlock();
  return owed ? witnesses_->update(kCatalogName, known, owed, limit) : witnesses_->read(kCatalogName, known, limit);
} catch (const Error&) {
  // The change would pass a limit.
  return witnesses_->read(kCatalogName, known, limit);
}

void CatalogCopy::owe(ControlRegister::Change change) {
  const std::scoped_lock lock(mutex_);
  owed_ = std::move(change);
}

void CatalogCopy::note(const Cell& cell) {
  const std::scoped_lock lock(mutex_);
  if (confirmed_ && confirmed_->history == cell.history && confirmed_->version >= cell.version) {
    return;
  }
  if (cell.value != (confirmed_ ? confirmed_->value : presumed_)) {
    Buffer bytes;
    append_record(bytes, RecordType::kFormat, serialize(Stored{.owner = owner_, .value = name_bytes(cell.value)}));
    file_.store(std::string(name_text(bytes)));
  }
  // A copy that failed half way would leave the new version with the old value.
  confirmed_ = Cell(cell);
}

std::optional<Cell> CatalogCopy::confirmed() const {
  const std::scoped_lock lock(mutex_);
  return confirmed_;
}

}  // namespace tallycast
