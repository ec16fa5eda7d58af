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
  static constexpr std::uint32_t kNoTag = UINT32_MAX;
  /// A store of a plain byte could change any member, for all that the compiler knows.
  enum class Tag : std::uint8_t {};

  struct Add {
    Counts counts;
    std::uint32_t tag = 0;
  };

  /// Takes the memory for this many adds, and touches it.
  void make_room(std::size_t adds);
  void anticipate() const {
    __builtin_prefetch(words_.data());
    __builtin_prefetch(sums_.data());
    __builtin_prefetch(lone_tags_.data());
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
  /// After sum(): the tag of the add that made its nth entry, if that was one narrow word. Otherwise kNoTag.
  [[nodiscard]] std::uint32_t lone_tag(std::size_t nth) const {
    const auto tag = static_cast<std::uint32_t>(lone_tags_[nth]);
    return tag == kWide ? kNoTag : first_tag_ + tag;
  }
  /// After sum(): those that went into its nth entry.
  [[nodiscard]] std::span<const Word> of_sum(std::size_t nth);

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
  /// So many words are searched before all are.
  static constexpr std::size_t kNear = 8;

  Word word_of(const Entry& entry, std::uint32_t tag);
  Word put_aside(Add add);
  void shorten(std::size_t size, std::uint32_t next_tag);
  void sort();

  /// These three only grow. The sums' memory is also the sort's second array.
  std::vector<Word> words_;
  std::vector<Entry> sums_;
  std::vector<Tag> lone_tags_;
  std::vector<Add> wide_;
  std::vector<Add> spare_wide_;
  /// A word has its tag less this.
  std::uint32_t first_tag_ = 0;
  std::size_t size_ = 0;
  std::size_t sum_count_ = 0;
  /// The entry after the last that of_sum() was asked for, and its first word.
  std::size_t next_sum_ = 0;
  std::size_t next_word_ = 0;
  /// Every bit that any word has.
  Word any_ = 0;
};

inline std::span<const AddWords::Word> AddWords::of_sum(std::size_t nth) {
  const Key key = sums_[nth].key;
  // Its first word lies behind the nth by no more than the number of repeated keys. The search has no branch to guess.
  const Word* first = &words_[nth];
  std::size_t places = size_ - sum_count_ + 1;
  // The keys of a carpet are asked for in order, and each lies a few words past the last.
  if (nth >= next_sum_ && next_word_ + kNear <= size_ && key_of(words_[next_word_ + kNear - 1]) >= key) {
    first = &words_[next_word_];
    places = kNear;
  }
  for (; places > 1; places -= places / 2) {
    first += key_of(first[(places / 2) - 1]) < key ? places / 2 : 0;
  }
  const Word* end = first + 1;
  while (end != words_.data() + size_ && key_of(*end) == key) {
    ++end;
  }
  next_sum_ = nth + 1;
  next_word_ = end - words_.data();
  return {first, end};
}

}  // namespace tallycast
