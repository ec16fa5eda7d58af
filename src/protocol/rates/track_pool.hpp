// Memory for tracks.
#pragma once

#include <deque>
#include <memory>
#include <ranges>
#include <vector>

#include "protocol/rates/track.hpp"
#include "protocol/state/pages.hpp"

namespace tallycast::rates {

/// Thousands of floods that start together need megabytes at once, and touching that much fresh memory would delay
/// their flags by 10 ms or more. So some is taken at the start, and what is taken later is kept.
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

  explicit TrackPool(std::size_t reserved) { grow(reserved, Touch::kNow); }

  Handle make(Subject subject, const Profile& profile, bool in_crowd = false) {
    if (free_.empty()) {
      grow(kChunk, Touch::kLater);
    }
    Handle track(std::construct_at(free_.back(), subject, profile, in_crowd), {this});
    free_.pop_back();
    return track;
  }

 private:
  static constexpr std::size_t kChunk = 512;

  void grow(std::size_t count, Touch touch) {
    for (Track& room : chunks_.emplace_back(count, touch).all() | std::views::reverse) {
      free_.push_back(&room);
    }
  }

  std::deque<Pages<Track>> chunks_;
  std::vector<Track*> free_;
};

}  // namespace tallycast::rates
