// Nested prefixes are flattened into disjoint ranges, so a lookup is a search for the last range that starts at or
// before the address. Memory and build time are linear in the number of prefixes, whatever their lengths.
#include "detector/prefixes/matcher.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <type_traits>
#include <utility>
#include <vector>

#include "protocol/base/pages.hpp"

namespace tallycast::detector {
namespace {

__extension__ using Uint128 = unsigned __int128;

/// The ranges of one family. `Bits` is as wide as its addresses.
template <typename Bits>
class Ranges {
 public:
  /// Takes prefixes in canonical order.
  void add(const Prefix& prefix, Key key) {
    const Bits first = bits_of(prefix.address());
    close_before(first);
    open_.push_back({prefix.length() == kWidth ? first : first | (kHighest >> prefix.length()), key, prefix.length()});
    begin_range(first, key);
  }

  /// Takes its place in that order, after a tracked prefix that equals it.
  void spare(const Prefix& prefix) {
    close_before(bits_of(prefix.address()));
    if (!open_.empty() && open_.back().length < prefix.length()) {
      add(prefix, Key{raw(open_.back().key) | Matcher::kSpared});
    }
  }

  void finish() {
    while (!open_.empty()) {
      close();
    }
    build_index();
    ranges_ = Pages<Range>(built_.size(), Touch::kNow);
    std::ranges::copy(std::exchange(built_, {}), ranges_.all().begin());
  }

  /// A binary search with no branch on the data, each step taken for the whole batch, so that the loads overlap.
  void match(std::span<const Address> addresses, std::span<Key> keys) const {
    std::array<Search, Matcher::kBatch> storage;
    const std::span searches(storage.data(), addresses.size());
    std::uint32_t widest = 0;
    for (std::size_t i = 0; i < searches.size(); ++i) {
      const Bits bits = bits_of(addresses[i]);
      const auto slice = static_cast<std::size_t>(bits >> shift_);
      searches[i] = {bits, index_[slice], index_[slice + 1]};
      widest |= searches[i].last - searches[i].at;
      __builtin_prefetch(&ranges_[searches[i].at]);
      __builtin_prefetch(&ranges_[searches[i].last]);
    }
    for (std::uint32_t step = std::bit_floor(widest); step != 0; step /= 2) {
      for (Search& search : searches) {
        const std::uint32_t probe = std::min(search.at + step, search.last);
        search.at += (probe - search.at) * static_cast<std::uint32_t>(ranges_[probe].start <= search.bits);
      }
    }
    for (std::size_t i = 0; i < searches.size(); ++i) {
      keys[i] = ranges_[searches[i].at].key;
    }
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    return ranges_.size() * sizeof(Range) + index_.size() * sizeof(std::uint32_t);
  }

 private:
  static constexpr unsigned kWidth = sizeof(Bits) * 8;
  static constexpr Bits kHighest = ~Bits{0};
  static constexpr unsigned kMaxIndexBits = 18;

  /// The key is in the cache line that the search has loaded last.
  struct [[gnu::packed, gnu::aligned(4)]] Range {
    Bits start;
    Key key;
  };
  struct Open {
    Bits last;
    Key key;
    unsigned length;
  };
  /// The answer lies from `at` to `last`, both included.
  struct Search {
    Bits bits;
    std::uint32_t at;
    std::uint32_t last;
  };

  static Bits bits_of(const Address& address) {
    if constexpr (std::is_same_v<Bits, std::uint32_t>) {
      return address.ipv4_bits();
    } else {
      return (Bits{address.high} << 64U) | address.low;
    }
  }

  void begin_range(Bits start, Key key) {
    if (built_.back().start == start) {
      built_.back().key = key;
    } else {
      built_.push_back({start, key});
    }
  }

  void close_before(Bits first) {
    while (!open_.empty() && open_.back().last < first) {
      close();
    }
  }

  /// After the innermost open prefix, its parent applies again.
  void close() {
    const Bits last = open_.back().last;
    open_.pop_back();
    if (last != kHighest) {
      begin_range(last + 1, open_.empty() ? kNoKey : open_.back().key);
    }
  }

  void build_index() {
    const unsigned index_bits = std::min<unsigned>(kMaxIndexBits, std::bit_width(built_.size()));
    shift_ = kWidth - index_bits;
    std::uint32_t range = 0;
    for (std::uint32_t slice = 0; slice < 1U << index_bits; ++slice) {
      while (range + 1 < built_.size() && built_[range + 1].start <= Bits{slice} << shift_) {
        ++range;
      }
      index_.push_back(range);
    }
    index_.push_back(static_cast<std::uint32_t>(built_.size() - 1));
  }

  Pages<Range> ranges_{1, Touch::kLater};
  /// For each value of an address's top bits, the range that holds the first such address.
  std::vector<std::uint32_t> index_;
  unsigned shift_ = 0;
  /// While building: the ranges so far, and the prefixes that hold the current address, outermost first.
  std::vector<Range> built_{{0, kNoKey}};
  std::vector<Open> open_;
};

}  // namespace

struct Matcher::Tables {
  Ranges<std::uint32_t> ipv4;
  Ranges<Uint128> ipv6;
};

Matcher::Matcher(const PrefixTable& table, const std::set<Prefix>& allowed) {
  const auto add_family = [&](auto& ranges, const Address& zero) {
    auto next = allowed.lower_bound(Prefix(zero, 0));
    const Prefix* outer = nullptr;
    const auto spare_while = [&](const auto& is_due) {
      for (; next != allowed.end() && next->family() == zero.family && is_due(*next); ++next) {
        if (outer == nullptr || !outer->contains(*next)) {
          outer = &*next;
          ranges.spare(*outer);
        }
      }
    };
    for (const Key key : table.keys_within(Prefix(zero, 0))) {
      if (!table.retired(key)) {
        const Prefix tracked = *table.prefix_of(key);
        spare_while([&tracked](const Prefix& prefix) { return prefix < tracked; });
        ranges.add(tracked, key);
      }
    }
    spare_while([](const Prefix&) { return true; });
    ranges.finish();
  };
  const auto tables = std::make_shared<Tables>();
  add_family(tables->ipv4, Address::ipv4(0));
  add_family(tables->ipv6, Address::ipv6(0, 0));
  tables_ = tables;
}

void Matcher::match(std::span<const Address> addresses, std::span<Key> keys) const {
  if (addresses.empty()) {
    return;
  }
  if (addresses.front().family == Family::kIpv4) {
    tables_->ipv4.match(addresses, keys);
  } else {
    tables_->ipv6.match(addresses, keys);
  }
}

Key Matcher::match(const Address& address) const {
  Key key = kNoKey;
  match({&address, 1}, {&key, 1});
  return plain(key);
}

std::size_t Matcher::memory_bytes() const { return tables_->ipv4.memory_bytes() + tables_->ipv6.memory_bytes(); }

}  // namespace tallycast::detector
