// The data plane's stamping stage, within the limits of a hardware pipeline.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// Fixed at start. A packet may touch one entry, once, and an entry is at most two 32-bit words.
template <typename Register>
class RegisterArray {
  static_assert(sizeof(Register) <= 8);

 public:
  /// One packet's right to one access. It cannot be copied, and using it spends it.
  class Access {
   public:
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;
    Access(Access&& other) noexcept : registers_(std::exchange(other.registers_, nullptr)) {}
    Access& operator=(Access&&) = delete;
    ~Access() = default;

    /// Replaces an entry with `change` of it, and returns the new value.
    Register modify(std::size_t index, const auto& change) && {
      if (registers_ == nullptr) {
        throw std::logic_error("a packet may access a register array only once");
      }
      Register& entry = std::exchange(registers_, nullptr)->at(index);
      return entry = change(entry);
    }

   private:
    friend RegisterArray;
    explicit Access(std::vector<Register>& registers) : registers_(&registers) {}
    std::vector<Register>* registers_;
  };

  explicit RegisterArray(std::size_t size) : registers_(size) {
    if (size > kMaxRegisters) {
      throw std::length_error("a switch has at most 65,536 registers");
    }
  }

  Access for_packet() { return Access(registers_); }
  /// For the control plane, which pays for each write from its budget.
  Register& operator[](std::size_t index) { return registers_[index]; }
  [[nodiscard]] std::size_t size() const { return registers_.size(); }

 private:
  std::vector<Register> registers_;
};

/// A topic's counter and its subscription.
struct TopicRegister {
  std::uint64_t sequence : 48 = 0;
  std::uint64_t group : 16 = 0;
};

/// All that the data plane sees of a packet.
using FixedBytes = std::span<std::uint8_t, kFixedBytes>;

/// Written by the control plane only.
using TopicTable = absl::flat_hash_map<Topic, std::uint16_t>;

/// A packet's one pass. Stamps it and returns its multicast group, or nothing if its topic has no register.
inline std::optional<std::uint16_t> stamp_packet(FixedBytes packet, const TopicTable& topics,
                                                 RegisterArray<TopicRegister>::Access registers, Epoch epoch,
                                                 std::uint64_t time_us) {
  const auto slot = topics.find(Frame(packet).topic());
  if (slot == topics.end()) {
    return std::nullopt;
  }
  const TopicRegister topic = std::move(registers).modify(slot->second, [](TopicRegister entry) {
    ++entry.sequence;
    return entry;
  });
  Frame::set_stamp(packet.data(), {epoch, Sequence{topic.sequence}, time_us});
  return static_cast<std::uint16_t>(topic.group);
}

}  // namespace tallycast
