// A node's vector: how far it has applied each life of each publisher.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <memory_resource>
#include <optional>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/exact/ledger/publisher_clock.hpp"
#include "protocol/machine/witnesses.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// The updates of one life of one publisher. Fields that every update touches come first.
struct alignas(64) Stream {
  Life life{};
  /// Applied with no hole up to here. Changed only by Streams::advance.
  std::uint64_t through = 0;
  /// Known to exist up to here.
  std::uint64_t wanted = 0;
  /// In the totals up to here. Changed only by Streams::sum.
  std::uint64_t summed = 0;
  /// Bodies up to here are safe elsewhere and may be dropped.
  std::uint64_t released = 0;
  /// Its newest body in the ring.
  std::uint64_t last_kept = 0;
  Time advanced_at = kLongAgo;
  std::uint16_t publisher = 0;
  /// It is in the list of streams with wanted > through.
  bool lagging = false;
  /// Whether `early` and `pinned` have anything, to spare the usual update a look at them.
  bool has_early = false;
  bool has_pinned = false;
  /// No later life of the publisher has been heard of.
  bool newest = false;
  /// See Streams::retire().
  bool retired = false;
  /// The clock rests on more than its first samples, so it can tell how long ago the publisher was alive.
  bool clock_is_settled = false;
  /// Known to be on two disks up to here, which may be past `through`.
  std::uint64_t saved = 0;
  /// The parts of the call that is next in turn have come without a hole up to here, and wait in `early` for the rest.
  /// While none waits it is at most `through`, and no call that has been applied ends past it.
  std::uint64_t gathered = 0;
  /// Its factor in the vector's digest.
  std::uint64_t weight = 0;
  /// Ledger::sum_due() has gone past its bodies up to here, before they were saved.
  std::uint64_t skipped = 0;
  /// How far each witness has said that it has it on disk.
  Tally<std::uint64_t> disks;
  PublisherClock clock;
  /// Some body up to here has been dropped, and none after.
  std::uint64_t dropped = 0;
  /// It is in the list of streams that Ledger::sum_due() has yet to sum.
  bool is_due = false;

  /// It has been known to exist up to there since then. Both move on once that has been applied.
  std::uint64_t lacking = 0;
  Time lacking_since = kNever;
  FirstSamples first_samples;
  /// A snapshot that is on its way has it up to here.
  std::uint64_t promised = 0;
  /// Updates that came before their turn, or before the rest of their call. An empty body stands for one whose topic is
  /// not subscribed to.
  std::map<std::uint64_t, Buffer> early;
  /// Bodies that left the ring before they were released.
  std::map<std::uint64_t, Buffer> pinned;

  struct Repair {
    /// When it began to lag or last came further, and how far it had arrived() then.
    Time since = kLongAgo;
    std::uint64_t seen_through = 0;
    /// kNever while the request with `tag` awaits its answer.
    Time due = kLongAgo;
    std::uint64_t asked_through = 0;
    std::uint64_t tag = 0;
    /// Requests since it last advanced, and answers that say that the body is gone.
    unsigned attempts = 0;
    unsigned gone = 0;
    /// A neighbour has had it and dropped it, so none will fetch it for the others.
    bool gone_nearby = false;
    /// A node that said it has what is wanted.
    std::optional<NodeId> source;
  } repair;

  /// At a witness: how far its own disk has it, and whether its life is there.
  std::uint64_t on_disk = 0;
  bool life_on_disk = false;
  bool unsynced = false;

  /// It has come without a hole up to here.
  [[nodiscard]] std::uint64_t arrived() const { return std::max(through, gathered); }
  [[nodiscard]] Mark at(std::uint64_t number) const { return {{publisher, life, number}}; }
};

/// The part of another node's vector that this one has yet to reach.
class Target {
 public:
  void clear() { needs_.clear(); }
  void need(Stream& stream, std::uint64_t number) { needs_.emplace_back(&stream, number); }
  /// Whether every need has been applied by now, or is in the totals. Ask a target only one of the two.
  bool covered() { return is_reached(&Stream::through); }
  bool summed() { return is_reached(&Stream::summed); }
  [[nodiscard]] const std::vector<std::pair<Stream*, std::uint64_t>>& needs() const { return needs_; }

 private:
  bool is_reached(std::uint64_t Stream::* place) {
    while (!needs_.empty() && needs_.back().first->*place >= needs_.back().second) {
      needs_.pop_back();
    }
    return needs_.empty();
  }

  std::vector<std::pair<Stream*, std::uint64_t>> needs_;
};

/// A witness's vector that this node is working to cover.
struct Goal {
  Time set_at;
  Target target;

  /// A witness that restarts may lose part of the vector that it gave, so a goal is replaced after a while.
  [[nodiscard]] bool is_old(Time now, Duration timeout = {}) const {
    return now - set_at > std::chrono::milliseconds(300) + (4 * timeout);
  }
};

class Streams {
 public:
  /// A stream with nothing applied stands at `start`.
  Streams(std::uint64_t start, std::size_t publishers);

  [[nodiscard]] std::uint64_t start() const { return start_; }
  [[nodiscard]] static bool valid(const UpdateId& id) { return id.publisher < kMaxReplicas && id.life != Life{}; }

  /// A stream's factor in the digest of a vector.
  [[nodiscard]] static std::uint64_t weight_of(const UpdateId& stream);
  /// The stream of a valid id, made if it is new. Streams never move or go.
  Stream& open(const UpdateId& id) {
    Stream* const current = id.publisher < current_.size() ? current_[id.publisher] : nullptr;
    return current != nullptr && current->life == id.life ? *current : open_other(id);
  }
  /// Starts fetching into the cache what an update of this publisher will touch.
  void prefetch(std::size_t publisher) const {
    if (publisher < current_.size() && current_[publisher] != nullptr) {
      const auto* const stream = reinterpret_cast<const char*>(current_[publisher]);
      __builtin_prefetch(stream, 1);
      __builtin_prefetch(stream + 64, 1);
      __builtin_prefetch(stream + 128, 1);
      __builtin_prefetch(&current_low_[publisher], 1);
    }
  }
  [[nodiscard]] Stream* find(const UpdateId& id) const;
  /// Oldest first.
  [[nodiscard]] const std::vector<Stream*>& lives_of(std::uint16_t publisher) const { return lives_[publisher]; }
  /// In the order in which they were opened. Every restart adds one, so nothing that is done routinely may use this.
  [[nodiscard]] std::pmr::deque<Stream>& all() { return all_; }
  [[nodiscard]] const std::pmr::deque<Stream>& all() const { return all_; }
  /// Whether a later life has had an update applied. One that has only been heard of may have died unregistered.
  [[nodiscard]] bool is_overtaken(const Stream& stream) const {
    return !stream.newest && current_[stream.publisher] != nullptr && current_[stream.publisher]->life > stream.life;
  }

  /// A life that has no update here and is not its publisher's newest. Knowing of it is the same as not knowing, so it
  /// is left out of vectors, images and logs, and is forgotten at the next start.
  [[nodiscard]] bool is_void(const Stream& stream) const { return !stream.newest && stream.through == start_; }
  /// All that are not void, in the order in which they were opened.
  [[nodiscard]] auto worth_telling() const {
    return all_ | std::views::filter([this](const Stream& stream) { return !is_void(stream); });
  }

  void advance(Stream& stream, std::uint64_t through);
  void sum(Stream& stream, std::uint64_t summed);

  /// Takes past lives that are `finished` out of all routine work. Only a record of where each ended stays, so that a
  /// late copy of an update is never taken for new. One call looks at only a few that are not finished.
  void retire(const auto& finished) {
    for (std::size_t left = std::min(past_.size(), kUnfinishedInTurn); left > 0 && !past_.empty(); past_.pop_front()) {
      Stream* const stream = past_.front();
      if (finished(*stream)) {
        stream->retired = true;
        retired_digest_ += digest_of(*stream);
      } else {
        past_.push_back(stream);
        --left;
      }
    }
  }
  /// A retired life has turned out to have more updates, which were unsaved when it ended.
  void revive(Stream& stream);
  /// Visits the past lives that are not retired, in no order, and then each publisher's newest.
  void for_each_unretired(const auto& visit) const {
    for (Stream* const stream : past_) {
      visit(*stream);
    }
    for (const std::vector<Stream*>& lives : std::span(lives_).first(current_.size())) {
      if (!lives.empty()) {
        visit(*lives.back());
      }
    }
  }
  /// The part of the vector's digest that comes from retired lives.
  [[nodiscard]] std::uint64_t retired_digest() const { return retired_digest_; }
  /// The sum of the weights of each publisher's newest life, even if that has no update.
  [[nodiscard]] std::uint64_t newest_digest() const { return newest_digest_; }

  /// Puts the disk's whole vector in a receipt whose body may have `room` bytes. `storage` holds its bytes.
  void describe(Progress& receipt, Buffer& storage, std::size_t room) const;
  /// Rebuilds the vector in a receipt from this node's own, and returns the part that the totals lack. Fails unless
  /// the two are near each other and agree on which lives are current and where the others ended, except that this
  /// node may have more of one of those.
  /// With `behind`, also lists the streams in which the receipt is behind. With `all`, returns the whole vector.
  /// `target` gives only its memory.
  [[nodiscard]] std::optional<Target> read(const Progress& receipt, std::vector<Stream*>* behind, bool all = false,
                                           Target target = {}) const;

 private:
  static constexpr std::size_t kUnfinishedInTurn = 4;

  [[nodiscard]] std::uint64_t digest_of(const Stream& stream) const {
    return stream.weight * (stream.through - start_);
  }
  Stream& open_other(const UpdateId& id);
  [[nodiscard]] Stream* orphaned(std::uint64_t excess) const;
  void grow(std::size_t publishers);

  std::uint64_t start_;
  /// The sum of weight * (through - start) over all streams.
  std::uint64_t digest_ = 0;
  std::uint64_t retired_digest_ = 0;
  std::uint64_t newest_digest_ = 0;
  /// Where publishers are many, their streams share one huge page. A node wakes with none of its pages in the TLB.
  Pages<std::byte> page_;
  std::pmr::monotonic_buffer_resource memory_{page_.all().data(), page_.size()};
  std::pmr::deque<Stream> all_{&memory_};
  /// Those that are neither their publisher's newest nor retired.
  std::deque<Stream*> past_;
  std::vector<std::vector<Stream*>> lives_;
  // By publisher, and apart from the streams so that a receipt is read from a few cache lines. The current stream is
  // the latest life with anything applied.
  std::vector<Stream*> current_;
  std::vector<std::uint16_t> current_low_;
  std::vector<std::uint64_t> current_weight_;
  /// How many of its applied updates the totals lack, up to the most that a receipt can be behind.
  std::vector<std::uint16_t> current_unsummed_;
};

}  // namespace tallycast
