// Memory for tracks.
#pragma once

#include <deque>
#include <memory>
#include <ranges>
#include <vector>

#include "protocol/rates/track.hpp"
#include "protocol/state/pages.hpp"

namespace tallycast::rates {

/// Thousands of floods that start together need megabytes at once. Taking those from the heap a page at a time would
/// delay their flags by 10 ms, so all but the first few tracks come from huge pages, which are kept.
class TrackPool {
 public:
  struct Return {
    TrackPool* pool = nullptr;
    void operator()(Track* track) const {
      std::destroy_at(track);
      pool->free_.push_back(track);
    }
  };
  /// The pool must outlive it.
  using Handle = std::unique_ptr<Track, Return>;

  Handle make(Subject subject, const Profile& profile, bool in_crowd = false) {
    if (free_.empty()) {
      const std::size_t count = chunks_.empty() ? kFirstChunk : kLaterChunks;
      const Touch touch = chunks_.empty() ? Touch::kLater : Touch::kNow;
      for (Track& room : chunks_.emplace_back(count, touch).all() | std::views::reverse) {
        free_.push_back(&room);
      }
    }
    Handle track(std::construct_at(free_.back(), subject, profile, in_crowd), {this});
    free_.pop_back();
    return track;
  }

 private:
  static constexpr std::size_t kFirstChunk = 256;
  /// Two huge pages.
  static constexpr std::size_t kLaterChunks = (std::size_t{4} << 20U) / sizeof(Track);

  std::deque<Pages<Track>> chunks_;
  std::vector<Track*> free_;
};

}  // namespace tallycast::rates
