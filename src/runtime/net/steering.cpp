#include "runtime/net/steering.hpp"

#include <algorithm>
#include <random>

namespace tallycast {
namespace {

using Program = std::vector<sock_filter>;

/// Offsets count from the payload, and from here they count from the IP header.
constexpr auto kIpHeader = static_cast<std::uint32_t>(SKF_NET_OFF);
constexpr std::uint32_t kSourceAddress = kIpHeader + 12;
/// A jump has eight bits.
constexpr std::size_t kLongestJump = 250;

sock_filter step(unsigned code, std::uint32_t operand, std::size_t skip_if = 0, std::size_t skip_unless = 0) {
  return {static_cast<std::uint16_t>(code), static_cast<std::uint8_t>(skip_if), static_cast<std::uint8_t>(skip_unless),
          operand};
}

sock_filter choose(Queue queue) { return step(BPF_RET | BPF_K, raw(queue)); }

/// Ends the program with `queue` unless the sender is among `peers`. Each takes one step, by a digest of its address
/// and port, so that the largest cluster fits the kernel's limit.
void require_peer(Program& program, std::span<const sockaddr_in> peers, Queue queue) {
  const std::uint32_t salt = std::random_device()() | 1U;
  program.insert(program.end(), {step(BPF_LDX | BPF_B | BPF_MSH, kIpHeader), step(BPF_LD | BPF_H | BPF_IND, kIpHeader),
                                 step(BPF_ALU | BPF_MUL | BPF_K, salt), step(BPF_MISC | BPF_TAX, 0),
                                 step(BPF_LD | BPF_W | BPF_ABS, kSourceAddress), step(BPF_ALU | BPF_XOR | BPF_X, 0),
                                 step(BPF_ALU | BPF_AND | BPF_K, INT32_MAX)});
  std::vector<std::size_t> exits;
  for (; !peers.empty(); peers = peers.subspan(std::min(peers.size(), kLongestJump))) {
    std::size_t left = std::min(peers.size(), kLongestJump);
    for (const sockaddr_in& peer : peers.first(left)) {
      const std::uint32_t digest = (ntohl(peer.sin_addr.s_addr) ^ (ntohs(peer.sin_port) * salt)) & INT32_MAX;
      program.push_back(step(BPF_JMP | BPF_JEQ | BPF_K, digest, left--));
    }
    program.push_back(step(BPF_JMP | BPF_JA, 1));
    exits.push_back(program.size());
    program.push_back(step(BPF_JMP | BPF_JA, 0));
  }
  program.push_back(choose(queue));
  for (const std::size_t exit : exits) {
    program[exit].k = static_cast<std::uint32_t>(program.size() - exit - 1);
  }
}

sock_filter load_kind() { return step(BPF_LD | BPF_B | BPF_ABS, kSignedFrom); }

/// Ends the program for a datagram of this kind, if the node has its socket.
void choose_for(Program& program, Kind kind, std::size_t queues) {
  if (raw(queue_of(kind)) < queues) {
    program.insert(program.end(), {step(BPF_JMP | BPF_JEQ | BPF_K, raw(kind), 0, 1), choose(queue_of(kind))});
  }
}

}  // namespace

std::vector<sock_filter> steering_program(std::size_t queues, std::span<const sockaddr_in> fast_peers) {
  Program program{load_kind()};
  choose_for(program, Kind::kReply, queues);
  std::vector<Kind> waiting;
  std::ranges::copy_if(kKindsThatCanWait, std::back_inserter(waiting),
                       [queues](Kind kind) { return is_fast(kind) || queues == kQueues; });
  std::size_t left = waiting.size() + 1;
  program.push_back(step(BPF_JMP | BPF_JGE | BPF_K, raw(Kind::kSignal), left));
  for (const Kind kind : waiting) {
    program.push_back(step(BPF_JMP | BPF_JEQ | BPF_K, raw(kind), --left));
  }
  program.push_back(choose(Queue::kUrgent));
  require_peer(program, fast_peers, Queue::kUrgent);
  program.push_back(load_kind());
  for (const Kind kind : waiting) {
    choose_for(program, kind, queues);
  }
  program.push_back(choose(Queue::kFast));
  return program;
}

std::vector<sock_filter> switch_steering_program(std::span<const sockaddr_in> peers) {
  Program program;
  require_peer(program, peers, SwitchQueues::kStrangers);
  program.insert(program.end(),
                 {load_kind(), step(BPF_JMP | BPF_JEQ | BPF_K, raw(Kind::kRates), 0, 1), choose(SwitchQueues::kRises),
                  step(BPF_JMP | BPF_JGE | BPF_K, raw(Kind::kSignal), 0, 1), choose(SwitchQueues::kSignals),
                  choose(SwitchQueues::kUpdates)});
  return program;
}

}  // namespace tallycast
