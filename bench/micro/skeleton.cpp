// The least that Kestrel's traffic costs on one machine: the same processes, ticks, datagrams, sorting and merging,
// with no protocol. It signs nothing, writes no disk, repairs nothing and only counts the entries that arrive. It slows
// down with the machine, which makes it the yardstick for `tallycast bench`.
//
//   skeleton [replicas=400] [entries=1000] [copies=3] [rollup_mbit=0] [replies=1] [seconds=8]
//
// copies: nodes that merge every update. replies: small datagrams that a replica gets in a tick, and reads at its next.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <functional>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/wire/bytes.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using Steady = std::chrono::steady_clock;

constexpr std::uint32_t kKeyBits = 21;
constexpr std::size_t kEntryBytes = 5;
constexpr std::size_t kFrameHeader = 4;
constexpr std::size_t kFrameEntries = 280;
constexpr std::size_t kFrame = kFrameHeader + (kFrameEntries * kEntryBytes);
constexpr std::size_t kTrain = 44 * kFrame;
constexpr std::size_t kMeters = 3;
constexpr std::size_t kSenders = 8;
constexpr Duration kTick = 10ms;

struct Options {
  std::size_t replicas = 400;
  std::size_t entries = 1000;
  std::size_t copies = 3;
  std::size_t rollup_mbit = 0;
  std::size_t replies = 1;
  std::size_t seconds = 8;
};

class Port {
 public:
  Port() {
    const int on = 1;
    const int room = 16 << 20;
    const int segment = kFrame;
    socklen_t size = sizeof address_;
    checked(bind(socket_.fd(), reinterpret_cast<sockaddr*>(&address_), size), "cannot bind a socket");
    getsockname(socket_.fd(), reinterpret_cast<sockaddr*>(&address_), &size);
    checked(setsockopt(socket_.fd(), SOL_UDP, UDP_SEGMENT, &segment, sizeof segment), "cannot send trains");
    checked(setsockopt(socket_.fd(), SOL_UDP, UDP_GRO, &on, sizeof on), "cannot receive trains");
    if (setsockopt(socket_.fd(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room) != 0) {
      setsockopt(socket_.fd(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
    }
  }

  void send(const Port& to, Bytes bytes) const {
    for (std::size_t at = 0; at < bytes.size(); at += kTrain) {
      sendto(socket_.fd(), &bytes[at], std::min(kTrain, bytes.size() - at), 0,
             reinterpret_cast<const sockaddr*>(&to.address_), sizeof address_);
    }
  }

  /// Hands over all that is waiting.
  void drain(const std::function<void(Bytes)>& take = [](Bytes) {}) const {
    constexpr int kBatch = 8;
    static std::array<std::array<std::uint8_t, 65'536>, kBatch> buffers;
    std::array<iovec, kBatch> parts{};
    std::array<mmsghdr, kBatch> messages{};
    for (int count = kBatch; count == kBatch;) {
      for (int nth = 0; nth < kBatch; ++nth) {
        parts[nth] = {buffers[nth].data(), buffers[nth].size()};
        messages[nth].msg_hdr = {.msg_iov = &parts[nth], .msg_iovlen = 1};
      }
      count = recvmmsg(socket_.fd(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
      for (int nth = 0; nth < count; ++nth) {
        take({buffers[nth].data(), messages[nth].msg_len});
      }
    }
  }

 private:
  Descriptor socket_{checked(socket(AF_INET, SOCK_DGRAM, 0), "cannot make a socket")};
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

/// By the key in their top bits.
void sort_by_key(std::vector<std::uint64_t>& entries, std::vector<std::uint64_t>& spare) {
  for (unsigned shift = 64 - kKeyBits; shift < 64; shift += 7) {
    std::array<std::uint32_t, 129> starts{};
    std::ranges::for_each(entries, [&](std::uint64_t entry) { ++starts[((entry >> shift) & 127U) + 1]; });
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    std::ranges::for_each(entries, [&](std::uint64_t entry) { spare[starts[(entry >> shift) & 127U]++] = entry; });
    entries.swap(spare);
  }
}

/// Appends the entries of whole frames. A zero ends a frame that is not full.
void decode(Bytes bytes, std::vector<std::uint64_t>& entries) {
  for (std::size_t frame = 0; frame < bytes.size(); frame += kFrame) {
    for (std::size_t at = frame + kFrameHeader; at < frame + kFrame; at += kEntryBytes) {
      const std::uint64_t entry = load<kEntryBytes>(&bytes[at]);
      if (entry == 0) {
        break;
      }
      entries.push_back(entry);
    }
  }
}

class Skeleton {
 public:
  explicit Skeleton(const Options& options) : options_(options), replicas_(options.replicas), mergers_(options.copies) {
    void* const shared = mmap(nullptr, sizeof *merged_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) {
      throw std::bad_alloc();
    }
    merged_ = static_cast<std::atomic<std::uint64_t>*>(shared);
  }

  void run() {
    for (std::size_t id = 0; id < replicas_.size(); ++id) {
      start("replicas", [&] { replica(id); });
    }
    for (const Port& port : mergers_) {
      start("mergers", [&] { merger(port); });
    }
    for (const Port& port : meters_) {
      start("meters' sockets", [&] { every(500us, {}, [&] { port.drain(); }); });
    }
    for (const Port& port : fast_) {
      start("switches", [&] { relay(port, meters_, 500us); });
    }
    start("switches", [&] { relay(exact_, mergers_, 1ms); });
    for (std::size_t nth = 0; nth < kSenders; ++nth) {
      start("switches", [&] { sender(nth); });
    }
    report();
  }

 private:
  void start(const std::string& role, const std::function<void()>& work) {
    const pid_t pid = checked(fork(), "cannot start a process");
    if (pid == 0) {
      work();
      _exit(0);
    }
    roles_[pid] = role;
  }

  void every(Duration period, Duration phase, const std::function<void()>& work) const {
    for (auto due = begin_ + phase; due < begin_ + std::chrono::seconds(options_.seconds); due += period) {
      std::this_thread::sleep_until(due);
      work();
    }
  }

  void replica(std::size_t id) const {
    const Port& port = replicas_[id];
    const std::size_t count = options_.entries;
    std::vector<std::uint64_t> entries(count);
    std::vector<std::uint64_t> spare(count);
    Buffer frames((((count / kFrameEntries) + 1) * kFrame) + sizeof(std::uint64_t));
    std::uint64_t random = id + 1;
    every(kTick, kTick * id / replicas_.size(), [&] {
      for (std::uint64_t& entry : entries) {
        entry = random = (random * 6364136223846793005U) + 1442695040888963407U;
      }
      sort_by_key(entries, spare);
      std::size_t size = 0;
      for (std::size_t nth = 0; nth < count; ++nth, size += kEntryBytes) {
        size += nth % kFrameEntries == 0 ? kFrameHeader : 0;
        store<8>(&frames[size], (entries[nth] >> (64 - kKeyBits)) | (entries[nth] << kKeyBits) | (1U << kKeyBits));
      }
      for (const Port& to : fast_) {
        port.send(to, {frames.data(), std::min(size, kFrame)});
      }
      port.send(exact_, {frames.data(), size});
      port.drain();
    });
  }

  /// Pads each sender's last frame, so that a whole batch leaves as trains.
  void relay(const Port& port, std::span<const Port> sinks, Duration gather) const {
    Buffer batch;
    every(gather, {}, [&] {
      batch.clear();
      port.drain([&](Bytes bytes) {
        batch.insert(batch.end(), bytes.begin(), bytes.end());
        batch.resize((batch.size() + kFrame - 1) / kFrame * kFrame);
      });
      for (const Port& sink : sinks) {
        port.send(sink, batch);
      }
    });
  }

  void merger(const Port& port) const {
    constexpr std::size_t kAhead = 32;
    const Pages<Counts> totals(std::size_t{1} << kKeyBits, Touch::kNow);
    const auto total_of = [&](std::uint64_t entry) { return &totals[entry & ((1U << kKeyBits) - 1)]; };
    std::vector<std::uint64_t> queue;
    every(1ms, {}, [&] {
      queue.clear();
      port.drain([&](Bytes bytes) { decode(bytes, queue); });
      for (std::size_t nth = 0; nth < queue.size(); ++nth) {
        __builtin_prefetch(total_of(queue[std::min(nth + kAhead, queue.size() - 1)]), 1);
        *total_of(queue[nth]) += {queue[nth] >> (kKeyBits + 4), (queue[nth] >> kKeyBits) & 15U};
      }
      *merged_ += queue.size();
    });
  }

  /// Sends some of the replicas their replies and rollups.
  void sender(std::size_t nth) const {
    const Port port;
    const Buffer rollup(options_.rollup_mbit * 1'000'000 / 8 / (1s / kTick));
    const Buffer reply(100);
    every(kTick, kTick * nth / kSenders, [&] {
      for (std::size_t id = nth; id < replicas_.size(); id += kSenders) {
        for (std::size_t sent = 0; sent < options_.replies; ++sent) {
          port.send(replicas_[id], reply);
        }
        port.send(replicas_[id], rollup);
      }
    });
  }

  /// Waits for every process.
  void report() {
    const auto seconds = static_cast<double>(options_.seconds);
    const auto cores_of = [seconds](timeval time) {
      return (static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) / 1e6)) / seconds;
    };
    std::map<std::string, double> cores;
    rusage usage{};
    for (pid_t pid = 0; (pid = wait4(-1, nullptr, 0, &usage)) > 0;) {
      const double used = cores_of(usage.ru_utime) + cores_of(usage.ru_stime);
      cores[roles_[pid]] += used;
      cores["total_cores"] += used;
    }
    fmt::print("entries_per_s {}", *merged_ / std::max<std::size_t>(options_.copies, 1) / options_.seconds);
    for (const auto& [role, used] : cores) {
      fmt::print(", {} {:.2f}", role, used);
    }
    fmt::print("\n");
  }

  Options options_;
  std::vector<Port> replicas_;
  std::vector<Port> mergers_;
  std::array<Port, kMeters> meters_;
  std::array<Port, 2> fast_;
  Port exact_;
  /// Shared by all the processes.
  std::atomic<std::uint64_t>* merged_ = nullptr;
  Steady::time_point begin_ = Steady::now() + 1s;
  std::map<pid_t, std::string> roles_;
};

Options read_options(std::span<char*> arguments) {
  constexpr std::size_t kMost = 100'000;
  Options options;
  const std::map<std::string_view, std::size_t*> fields{
      {"replicas", &options.replicas}, {"entries", &options.entries},         {"copies", &options.copies},
      {"replies", &options.replies},   {"rollup_mbit", &options.rollup_mbit}, {"seconds", &options.seconds}};
  for (const std::string_view argument : arguments) {
    const auto field = fields.find(argument.substr(0, argument.find('=')));
    const std::string_view text = argument.substr(argument.find('=') + 1);
    std::size_t value = kMost + 1;
    if (field == fields.end() || std::from_chars(text.begin(), text.end(), value).ptr != text.end() || value > kMost) {
      throw Error(
          fmt::format("\"{}\" is not replicas, entries, copies, rollup_mbit, replies or seconds, then = and a whole "
                      "number up to {}",
                      argument, kMost));
    }
    *field->second = value;
  }
  if (options.seconds == 0) {
    throw Error("seconds must be at least 1");
  }
  return options;
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    tallycast::Skeleton(tallycast::read_options(std::span(argv + 1, argv + argc))).run();
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "skeleton: {}\n", error.what());
    return 2;
  }
}
