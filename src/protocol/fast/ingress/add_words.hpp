// A tick's adds as words of 8 bytes, which one sort brings together by key.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "tallycast/adder.hpp"

namespace tallycast {

/// Every replica does this for every tick with cold caches, so the bytes that it touches are most of its cost. It has
/// no hash table, and takes no memory once its arrays have grown.
class AddWords {
 public:
  /// From the top: a key, a tag, bytes and packets. If those do not fit, the tag is kWide, and the rest is a position
  /// in `wide_`.
  using Word = std::uint64_t;
  static constexpr unsigned kKeyBits = 27;
  static constexpr unsigned kBytesAt = 10;
  static constexpr unsigned kTagAt = 29;
  static constexpr unsigned kKeyAt = 64 - kKeyBits;
  static constexpr std::uint32_t kWide = (1U << (kKeyAt - kTagAt)) - 1;

  struct Add {
    Counts counts;
    std::uint32_t tag = 0;
  };

  /// Takes the memory for this many adds, and touches it.
  void make_room(std::size_t adds);
  void anticipate() const {
    __builtin_prefetch(words_.data());
    __builtin_prefetch(sums_.data());
    __builtin_prefetch(starts_.data());
  }
  /// The keys must fit kKeyBits. The tag is the caller's, and costs least while it is small. Returns their total.
  Counts add(std::span<const Entry> entries, std::uint32_t tag = 0);
  Counts add(PackedAdds adds, std::uint32_t tag);
  /// Before sum(): removes the adds whose keys `keeps` refuses, and shows them to `take` first. Later adds will
  /// have tags from `next_tag` on.
  void thin(auto keeps, const auto& take, std::uint32_t next_tag) {
    const std::span words = std::span(words_).first(size_);
    std::size_t kept = 0;
    for (Word& word : words) {
      if (keeps(key_of(word))) [[unlikely]] {
        std::swap(word, words[kept++]);
      }
    }
    take(std::span<const Word>(words.subspan(kept)));
    shorten(kept, next_tag);
  }
  /// Writes the entry of each word.
  void open(std::span<const Word> words, Entry* entries) const;
  /// Adds `step` to each key from `first` on.
  void raise_keys(Key first, std::uint32_t step) {
    for (Word& word : std::span(words_).first(size_)) {
      word += key_of(word) >= first ? Word{step} << kKeyAt : 0;
      any_ |= word;
    }
  }
  [[nodiscard]] std::size_t size() const { return size_; }
  void clear() {
    size_ = 0;
    any_ = 0;
    first_tag_ = 0;
    wide_.clear();
  }

  /// One entry for each key, in key order. They stay valid until the next call.
  std::span<const Entry> sum();
  [[nodiscard]] std::span<const Word> all() const { return {words_.data(), size_}; }
  /// After sum(): those that went into its nth entry.
  [[nodiscard]] std::span<const Word> of_sum(std::size_t nth) const {
    return {words_.data() + starts_[nth], words_.data() + starts_[nth + 1]};
  }

  static Key key_of(Word word) { return Key{static_cast<std::uint32_t>(word >> kKeyAt)}; }
  static std::uint32_t tag_of(Word word) { return static_cast<std::uint32_t>(word >> kTagAt) & kWide; }
  static Counts narrow_counts(Word word) {
    return {word % (Word{1} << kTagAt) >> kBytesAt, word % (Word{1} << kBytesAt)};
  }
  [[nodiscard]] Add open(Word word) const {
    const std::uint32_t tag = tag_of(word);
    if (tag == kWide) [[unlikely]] {
      return wide_[word % (Word{1} << kTagAt)];
    }
    return {narrow_counts(word), first_tag_ + tag};
  }

 private:
  Word word_of(const Entry& entry, std::uint32_t tag);
  Word put_aside(Add add);
  void shorten(std::size_t size, std::uint32_t next_tag);
  void sort();

  /// These three only grow. The sums' memory is also the sort's second array.
  std::vector<Word> words_;
  std::vector<Entry> sums_;
  /// The first word of each sum, and then the end of the last.
  std::vector<std::uint32_t> starts_;
  std::vector<Add> wide_;
  std::vector<Add> spare_wide_;
  /// A word has its tag less this.
  std::uint32_t first_tag_ = 0;
  std::size_t size_ = 0;
  /// Every bit that any word has.
  Word any_ = 0;
};

}  // namespace tallycast
