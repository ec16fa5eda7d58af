#include "protocol/fabric/switch/trains.hpp"

#include <algorithm>

namespace tallycast {
namespace {

constexpr std::size_t kLeastPadding = 600;
constexpr std::size_t kMostPadding = 10'000;
constexpr std::size_t kPaddingForPort = 24;
/// A train is worth this part of a batch's bytes, even on a link.
constexpr std::size_t kPaddingDivisor = 8;

struct Datagram {
  std::span<const Bytes> frames;
  std::size_t size = 0;
};

/// A way to send some datagrams: its cost in bytes, and the shape of its first train.
struct Way {
  std::size_t cost = 0;
  std::size_t count = 0;
  std::size_t segment = 0;
};

std::vector<Datagram> pack(std::span<const Bytes> frames, std::size_t trunk_bytes) {
  std::vector<Datagram> datagrams;
  datagrams.reserve(frames.size());
  for (const Bytes& frame : frames) {
    if (datagrams.empty() || datagrams.back().size + frame.size() > trunk_bytes) {
      datagrams.push_back({{&frame, 1}, frame.size()});
    } else {
      Datagram& last = datagrams.back();
      last = {{last.frames.data(), last.frames.size() + 1}, last.size + frame.size()};
    }
  }
  return datagrams;
}

/// `rests` has the cheapest ways for the datagrams after the first, after the second, and so on.
Way cheapest_way(std::span<const Datagram> datagrams, std::span<const Way> rests, std::size_t train_cost) {
  Way best{.cost = SIZE_MAX};
  std::size_t segment = 0;
  std::size_t most = 1;
  std::size_t before = 0;
  for (std::size_t last = 0; last < datagrams.size(); before += datagrams[last++].size) {
    if (datagrams[last].size > segment) {
      most = Train::most_datagrams(segment = datagrams[last].size);
    }
    // The last datagram of a train needs no padding.
    const std::size_t padding = (last * segment) - before;
    if (last >= most || padding > train_cost) {
      break;
    }
    if (const std::size_t cost = train_cost + padding + rests[last].cost; cost <= best.cost) {
      best = {cost, last + 1, segment};
    }
  }
  return best;
}

Train lay_out(std::span<const Datagram> datagrams, std::size_t segment) {
  Train train{.segment = segment};
  train.bytes.reserve(datagrams.size() * segment);
  for (const Datagram& datagram : datagrams) {
    train.bytes.resize(train.datagrams() * segment);
    for (const Bytes frame : datagram.frames) {
      Writer(train.bytes).append(frame);
    }
  }
  return train;
}

}  // namespace

std::size_t train_cost(std::span<const Bytes> frames, bool are_far, std::size_t ports) {
  std::size_t bytes = 0;
  for (const Bytes frame : frames) {
    bytes += frame.size();
  }
  return are_far ? std::clamp(std::max(ports * kPaddingForPort, bytes / kPaddingDivisor), kLeastPadding, kMostPadding)
                 : kMostPadding;
}

std::vector<Train> make_trains(std::span<const Bytes> frames, std::size_t train_cost, std::size_t trunk_bytes) {
  const std::vector<Datagram> datagrams = pack(frames, trunk_bytes);
  std::vector<Way> ways(datagrams.size() + 1);
  for (std::size_t first = datagrams.size(); first-- > 0;) {
    ways[first] = cheapest_way(std::span(datagrams).subspan(first), std::span(ways).subspan(first + 1), train_cost);
  }
  std::vector<Train> trains;
  for (std::size_t first = 0; first < datagrams.size(); first += ways[first].count) {
    trains.push_back(lay_out(std::span(datagrams).subspan(first, ways[first].count), ways[first].segment));
  }
  return trains;
}

}  // namespace tallycast
