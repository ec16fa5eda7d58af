// Measurements as bytes, for hosts that run the same build. Plain structs travel as they lie in memory.
#pragma once

#include <cstring>
#include <map>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/judge/report.hpp"

namespace tallycast::bench {

template <typename T>
concept Plain = std::is_trivially_copyable_v<T>;

template <typename T>
concept List = requires(T list) { list.resize(0); };

/// The one description of each message, for both directions. `Transfer` moves a run of bytes in or out.
template <typename Transfer>
class Packing {
 public:
  explicit Packing(Transfer& transfer) : transfer_(&transfer) {}

  template <Plain T>
  void operator()(T& value) {
    transfer_->bytes(&value, sizeof value);
  }

  template <List T>
  void operator()(T& list) {
    std::uint64_t size = list.size();
    (*this)(size);
    transfer_->expect(size);
    list.resize(size);
    if constexpr (Plain<typename T::value_type>) {
      transfer_->bytes(list.data(), size * sizeof(typename T::value_type));
    } else {
      for (auto& item : list) {
        (*this)(item);
      }
    }
  }

  template <typename Value>
  void operator()(std::pair<std::string, Value>& pair) {
    all(pair.first, pair.second);
  }

  template <typename Value, typename Order>
  void operator()(std::map<std::string, Value, Order>& map) {
    std::vector<std::pair<std::string, Value>> pairs(map.begin(), map.end());
    (*this)(pairs);
    map.insert(pairs.begin(), pairs.end());
  }

  void operator()(Stream& it) { all(it.life, it.first_number, it.updates, it.last_entries, it.holds); }
  void operator()(LifeEvidence& it) {
    all(static_cast<LifeSummary&>(it), it.feeds, it.streams, it.samples, it.sightings, it.latecomers, it.reads,
        it.local_reads, it.flags, it.admissions, it.served, it.positions, it.timely_positions, it.metrics,
        it.complaints);
  }
  void operator()(RunEvidence& it) { all(it.lives, it.spells, it.problems, it.output); }
  void operator()(Report& it) { all(it.labels, it.figures, it.problems, it.details); }

 private:
  template <typename... Fields>
  void all(Fields&... fields) {
    ((*this)(fields), ...);
  }

  Transfer* transfer_;
};

struct Outgoing {
  std::string data;

  void bytes(const void* from, std::size_t size) { data.append(static_cast<const char*>(from), size); }
  static void expect(std::size_t /*size*/) {}
};

struct Incoming {
  std::string_view data;

  void bytes(void* to, std::size_t size) {
    expect(size);
    data.remove_prefix(data.copy(static_cast<char*>(to), size));
  }
  void expect(std::size_t size) const {
    if (size > data.size()) {
      throw Error("another host's message is cut short: the hosts need the same build");
    }
  }
};

template <typename T>
std::string pack(T value) {
  Outgoing out;
  Packing<Outgoing>{out}(value);
  return std::move(out.data);
}

template <typename T>
T unpack(std::string_view data) {
  Incoming in{data};
  T value{};
  Packing<Incoming>{in}(value);
  return value;
}

}  // namespace tallycast::bench
