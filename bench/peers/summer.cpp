// One part of a summer: it merges every replica's ticks for its keys, and publishes the keys that pass the limit.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "link.hpp"
#include "nodes.hpp"
#include "protocol/exact/ledger/totals.hpp"
#include "runtime/os/scheduling.hpp"
#include "ticks.hpp"
#include "windows.hpp"

namespace tallycast::peers {
namespace {

using namespace std::chrono_literals;

/// Active flags are repeated for the replicas that were connecting.
constexpr Duration kRepeatInterval = 200ms;
/// Small enough that a message is still in the cache when it is merged.
constexpr std::size_t kReadBytes = std::size_t{256} << 10U;
/// One message in this many is timed.
constexpr std::uint64_t kSampleGap = 7;

class Summer {
 public:
  Summer(const bench::Scenario& scenario, RunBoard& board)
      : board_(board),
        setup_(board.setup),
        keys_{raw(setup_.first_key(board.part, scenario.cluster.prefixes)),
              raw(setup_.first_key(board.part + 1, scenario.cluster.prefixes))},
        id_((board.index * setup_.parts) + board.part),
        totals_(keys_.end, bench::Random(id_)()),
        windows_(scenario.detect, keys_.end),
        seen_(scenario.cluster.replicas, std::vector<bool>(scenario.ticks() + 1)),
        unheard_(scenario.cluster.replicas) {
    totals_.set_step(kNoEntries);
    const std::string subject = fmt::format("t.{}.{}", board.part, setup_.streams > 1 ? "*" : "0");
    for (unsigned nth = 0; nth < (setup_.clustered() ? 1 : setup_.servers); ++nth) {
      const auto ports = board.ports_from(setup_.clustered() ? board.index : nth, setup_.clustered());
      inputs_.emplace_back(setup_.broker, ports, subject, kReadBytes);
      outputs_.emplace_back(setup_.broker, ports);
    }
  }

  void run() {
    prefer_this_thread(Urgency::kRealTimeFirst);
    for (Time repeat; !board_.compare;) {
      const Time began = Clock::now();
      bool more = false;
      for (Link& link : inputs_) {
        more |= link.read([this](Bytes message) { apply(message); });
      }
      const bool repeats = began >= repeat;
      repeat = repeats ? began + kRepeatInterval : repeat;
      announce(began, repeats);
      if (!more) {
        std::this_thread::sleep_until(began + std::chrono::microseconds(setup_.rest_us));
      }
    }
    compare();
  }

 private:
  void apply(Bytes message) {
    Reader read(message);
    TickHeader header;
    read(header);
    // With several ways, each tick comes more than once.
    auto seen = seen_.at(header.publisher).at(header.number);
    if (seen) {
      return;
    }
    seen = true;
    if (header.number == 0) {
      board_.stage = --unheard_ == 0 ? Stage::kSent : Stage::kStarting;
      return;
    }
    std::uint64_t entries = 0;
    while (!read.rest().empty()) {
      std::uint8_t metered = 0;
      Bytes block;
      read(metered, block);
      const std::optional<std::uint32_t> merged = read.ok() ? totals_.merge(block, keys_) : std::nullopt;
      if (!merged) {
        throw Error(fmt::format("tick {} of replica {} is malformed", header.number, header.publisher));
      }
      entries += *merged;
      if (metered != 0 && decode_block(block, keys_, heavy_)) {
        windows_.add(heavy_, {Duration(header.begin_ns), Duration(header.end_ns)}, over_);
      }
    }
    const Duration now = board_.now();
    board_.last_change.store(now, std::memory_order_relaxed);
    board_.timely_entries += now <= board_.length + bench::kLatestWork ? entries : 0;
    if (++board_.messages % kSampleGap == 0) {
      board_.times.push(now - Duration(header.due_ns));
    }
  }

  /// Publishes the keys that have just passed the limit, and with `repeats` all that did lately.
  void announce(Time now, bool repeats) {
    message_.clear();
    Writer write(message_);
    write(id_);
    for (const Key key : over_) {
      if (last_over_.insert_or_assign(key, now).second && !repeats) {
        write(key);
      }
    }
    over_.clear();
    if (repeats) {
      absl::erase_if(last_over_, [now](const auto& it) { return now - it.second > kRepeatInterval; });
      std::ranges::for_each(last_over_, [&](const auto& it) { write(it.first); });
    }
    for (Link& link : outputs_) {
      if (repeats || message_.size() > sizeof id_) {
        link.queue(kFlagsSubject, message_);
      }
      link.flush();
    }
  }

  void compare() {
    const bench::MemoryFile file(board_.truth_path.str(), bench::MemoryFile::Access::kRead);
    std::vector<Counts> truth(keys_.end);
    file.read(0, std::span(truth));
    for (std::uint32_t key = keys_.begin; key < keys_.end; ++key) {
      board_.comparison.check(Key{key}, totals_.get(Key{key}), truth[key]);
    }
    board_.comparison.answered = true;
  }

  RunBoard& board_;
  Setup setup_;
  KeyRange keys_;
  std::uint32_t id_;
  Totals totals_;
  Windows windows_;
  OwnColumns heavy_;
  /// By publisher and number.
  std::vector<std::vector<bool>> seen_;
  std::size_t unheard_;
  std::deque<Link> inputs_;
  std::deque<Link> outputs_;
  std::vector<Key> over_;
  absl::flat_hash_map<Key, Time> last_over_;
  Buffer message_;
};

}  // namespace

void run_summer(const bench::Scenario& scenario, RunBoard& board) { Summer(scenario, board).run(); }

}  // namespace tallycast::peers
