// The bodies of applied updates, kept for other nodes' repairs.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/base/metrics.hpp"
#include "protocol/base/pages.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/exact/ledger/sequel.hpp"
#include "protocol/exact/ledger/streams.hpp"
#include "protocol/machine/frames.hpp"

namespace tallycast {

/// A fixed ring of recent frames. One that is overwritten before its stream has summed and released it moves to the
/// heap, so an update that may exist nowhere else is never lost. The publishers' windows bound those.
class Retained {
 public:
  /// A number and its frame, valid until the next change.
  using Found = std::vector<std::pair<std::uint64_t, Bytes>>;
  struct Kept {
    Stream* stream;
    std::uint64_t number;
    Bytes frame;
  };

  Retained(std::size_t bytes, Metrics& metrics);

  /// A large ring begins with a part of its memory, and gets the rest as it fills. After this call it wraps early
  /// instead, and grows whenever one other thread calls the result, which returns whether more is left.
  [[nodiscard]] std::function<bool()> leave_growth();

  void keep(Stream& stream, std::uint64_t number, Frame frame);
  void pin(Stream& stream, std::uint64_t number, Bytes frame);
  /// The stream's bodies up to `number` are safe elsewhere.
  void release(Stream& stream, std::uint64_t number) {
    stream.released = std::max(stream.released, number);
    if (stream.has_pinned && !keeps_all_) {
      unpin(stream);
    }
  }

  /// Of the bodies on the heap.
  [[nodiscard]] std::size_t pinned_bytes() const { return pinned_bytes_; }

  /// While this is on, released bodies are kept too. Turning it off drops them.
  void keep_all(bool on, Streams& streams);

  /// What is here of the numbers from `first` to `last`, in order. `found` gives only its memory.
  [[nodiscard]] Found find(const Stream& stream, std::uint64_t first, std::uint64_t last, Found found = {}) const;
  /// What is here of a range of stamps, among the most recent frames, oldest first.
  [[nodiscard]] std::vector<Bytes> find(Topic topic, const RangeRequest& range) const;

  /// Grows by the bytes of each frame that is kept, or a little more.
  [[nodiscard]] std::uint64_t position() const { return position_; }
  /// The frame that was kept last.
  [[nodiscard]] Bytes newest() const { return bytes_of(slot(next_ - 1)); }
  /// Goes through the frames in the order in which they came, and gives each only once. Empty after the newest.
  std::optional<Kept> next_in_order() {
    in_order_ = std::max(in_order_, oldest_);
    if (in_order_ == next_) {
      return std::nullopt;
    }
    __builtin_prefetch(&slot(in_order_ + (4 * kFramesAhead)));
    if (in_order_ + kFramesAhead < next_) {
      prefetch_all(bytes_of(slot(in_order_ + kFramesAhead)));
    }
    const Slot& kept = slot(in_order_++);
    return Kept{kept.stream, kept.number, bytes_of(kept)};
  }
  /// Adds a frame that is here to a list for another thread. Only one that is about to go is copied.
  void lend(Bytes frame, Frames& to) const;

  /// Gets each body that is dropped.
  Sequel sequel;

 private:
  /// A frame lies in the part of the ring in which it starts, so each has room beyond its share.
  using Part = Pages<std::uint8_t>;
  static constexpr std::size_t kOverhang = 65'536;
  static constexpr std::size_t kPartBytes = (std::size_t{4} << 20U) - kOverhang;
  /// Merging so many updates takes as long as fetching one from memory.
  static constexpr std::uint64_t kFramesAhead = 3;

  struct Slot {
    Stream* stream;
    std::uint64_t number;
    /// The slot of the stream's previous frame.
    std::uint64_t previous;
    /// Counts up through every lap of the ring.
    std::uint64_t position;
    std::uint32_t low_sequence;
    std::uint32_t size;
  };

  [[nodiscard]] Slot& slot(std::uint64_t index) const { return slots_[index & (slots_.size() - 1)]; }
  [[nodiscard]] Bytes bytes_of(const Slot& kept) const {
    const std::size_t at = kept.position % bytes_;
    return parts_[at / kPartBytes]->all().subspan(at % kPartBytes, kept.size);
  }
  [[nodiscard]] bool has_room(std::size_t bytes, std::size_t slots) const;
  bool grow();
  void enter(std::size_t part);
  void drop_oldest();
  void unpin(Stream& stream);

  Metrics* metrics_;
  std::size_t bytes_;
  std::vector<std::shared_ptr<Part>> parts_;
  /// The others are null.
  std::atomic<std::size_t> parts_made_ = 0;
  bool grows_itself_ = true;
  /// The part that is being filled, and how much of it is.
  std::size_t part_ = 0;
  std::size_t filled_ = 0;
  Pages<Slot> slots_;
  /// Slots count from 1, so that 0 means none.
  std::uint64_t oldest_ = 1;
  std::uint64_t next_ = 1;
  std::uint64_t in_order_ = 1;
  std::uint64_t position_ = 0;
  std::size_t pinned_bytes_ = 0;
  bool keeps_all_ = false;
};

}  // namespace tallycast
