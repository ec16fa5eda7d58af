// Sets of keys that threads share with no lock.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

namespace tallycast::c {

class KeyBits {
 public:
  explicit KeyBits(std::size_t keys) : words_((keys / 64) + 1) {}

  [[nodiscard]] bool has(std::size_t key) const { return (words_[key / 64] & bit_of(key)) != 0; }
  void add(std::size_t key) { words_[key / 64] |= bit_of(key); }
  void remove(std::size_t key) { words_[key / 64] &= ~bit_of(key); }

  [[nodiscard]] std::size_t words() const { return words_.size(); }
  /// The first from `key` on that shares its word. If there is none, it is the first key of the next word.
  [[nodiscard]] std::size_t next_in_word(std::size_t key) const {
    return key + std::min<std::size_t>(std::countr_zero(words_[key / 64] >> (key % 64)), 64 - (key % 64));
  }

 private:
  static std::uint64_t bit_of(std::size_t key) { return std::uint64_t{1} << (key % 64); }

  std::vector<std::atomic<std::uint64_t>> words_;
};

/// Keys that await one taker. A key waits once however often it is added, so nothing overflows.
class WaitingKeys {
 public:
  explicit WaitingKeys(std::size_t keys) : keys_(keys), words_(keys_.words()) {}

  void add(std::uint32_t key) {
    keys_.add(key);
    words_.add(key / 64);
  }
  /// Goes round once, until `take` returns false. That key waits on, and is the next call's first.
  void take(const auto& take) {
    const std::size_t first = next_;
    if (take_between(first, 64 * keys_.words(), take)) {
      take_between(0, first, take);
    }
  }

 private:
  bool take_between(std::size_t from, std::size_t to, const auto& take) {
    for (std::size_t word = from / 64; 64 * word < to; word = std::max(word + 1, words_.next_in_word(word))) {
      if (!words_.has(word)) {
        continue;
      }
      const std::size_t end = std::min(to, 64 * (word + 1));
      for (next_ = std::max(from, 64 * word); next_ < end && (next_ = keys_.next_in_word(next_)) < end; ++next_) {
        keys_.remove(next_);
        if (!take(static_cast<std::uint32_t>(next_))) {
          keys_.add(next_);
          return false;
        }
      }
      // A key may be added at any moment, so the word is looked at last.
      words_.remove(word);
      if (keys_.next_in_word(64 * word) < 64 * (word + 1)) {
        words_.add(word);
      }
    }
    return true;
  }

  KeyBits keys_;
  /// The words of those that may have any.
  KeyBits words_;
  std::size_t next_ = 0;
};

}  // namespace tallycast::c
