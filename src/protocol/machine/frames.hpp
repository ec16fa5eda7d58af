// Frames that one thread lends to another.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <ranges>
#include <vector>

#include "protocol/base/prefetch.hpp"
#include "protocol/wire/bytes.hpp"

namespace tallycast {

/// A list of frames, which stay where they are, and unchanged, for as long as it lives.
class Frames {
 public:
  /// The frame lies in `memory`, whose owner overwrites nothing while another holds it.
  template <typename Memory>
  void share(Bytes frame, const std::shared_ptr<Memory>& memory) {
    if (std::ranges::none_of(shared_ | std::views::reverse, [&](const auto& held) { return held == memory; })) {
      shared_.push_back(memory);
    }
    add(frame);
  }

  void copy(Bytes frame) {
    if (copies_.empty() || copies_.back()->size() + frame.size() > copies_.back()->capacity()) {
      copies_.emplace_back(std::make_shared<Buffer>())->reserve(std::max(frame.size(), kCopiedTogether));
    }
    Writer(*copies_.back()).append(frame);
    add(Bytes(*copies_.back()).last(frame.size()));
  }

  [[nodiscard]] std::span<const Bytes> all() const { return frames_; }
  /// For going through them in order. They are in no cache, so it starts to fetch a later one.
  [[nodiscard]] Bytes read(std::size_t index) const {
    prefetch_all(frames_[std::min(index + kReadAhead, frames_.size() - 1)]);
    return frames_[index];
  }
  [[nodiscard]] std::size_t size() const { return frames_.size(); }
  [[nodiscard]] bool empty() const { return frames_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  static constexpr std::size_t kCopiedTogether = 65'536;
  static constexpr std::size_t kReadAhead = 2;

  void add(Bytes frame) {
    frames_.push_back(frame);
    bytes_ += frame.size();
  }

  std::vector<Bytes> frames_;
  std::size_t bytes_ = 0;
  std::vector<std::shared_ptr<const void>> shared_;
  std::vector<std::shared_ptr<Buffer>> copies_;
};

}  // namespace tallycast
