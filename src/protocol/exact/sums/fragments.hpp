// Messages that may take several datagrams.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/machine/context.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Each but the last has this many of its message's bytes.
inline constexpr std::size_t kFragmentRoom = kLeastMaxBody - Fragment<Kind::kQuery>::kOverhead;

inline std::uint16_t fragments_of(Bytes bytes) {
  return static_cast<std::uint16_t>((bytes.size() + kFragmentRoom - 1) / kFragmentRoom);
}

template <Kind kKind>
void send_fragment(Context& context, NodeId to, std::uint64_t message, Bytes bytes, std::uint16_t index) {
  const Bytes rest = bytes.subspan(index * kFragmentRoom);
  context.send(to,
               Fragment<kKind>{message, index, fragments_of(bytes), rest.first(std::min(rest.size(), kFragmentRoom))});
}

/// `bytes` is overwritten. A caller that keeps it need not allocate. Returns the message's id.
template <typename Message>
std::uint64_t send_in_fragments(Context& context, NodeId to, const Message& message, Buffer& bytes) {
  bytes.clear();
  Writer{bytes}(message);
  const std::uint64_t id = context.random();
  for (std::uint16_t index = 0; index < fragments_of(bytes); ++index) {
    send_fragment<Message::kKind>(context, to, id, bytes, index);
  }
  return id;
}

void send_in_fragments(Context& context, NodeId to, const auto& message) {
  Buffer bytes;
  bytes.reserve(kLeastMaxBody);
  send_in_fragments(context, to, message, bytes);
}

template <typename Message>
class Reassembler {
 public:
  /// Returns the message that this frame completes.
  std::optional<Message> add(const Frame& frame) {
    return add(frame, [](std::uint64_t, Bytes) {});
  }
  /// The same. If the frame is the last that was to come, and a few before it are lost, `on_lost` gets the message's id
  /// and their indices, in two bytes each.
  std::optional<Message> add(const Frame& frame, const auto& on_lost) {
    const auto part = parse<Fragment<Message::kKind>>(frame.body());
    if (!part || part->index >= part->count || part->count > kMostParts || part->data.empty()) {
      return std::nullopt;
    }
    if (part->count == 1) {
      return parse<Message>(part->data);
    }
    auto open = std::ranges::find(open_, part->message, &Open::message);
    if (open == open_.end()) {
      if (open_.size() == kMostOpen) {
        open_.pop_front();
      }
      open = open_.insert(open_.end(), {part->message, std::vector<Buffer>(part->count), part->count - 1U});
    }
    if (part->index < open->parts.size()) {
      open->parts[part->index].assign(part->data.begin(), part->data.end());
    }
    if (std::ranges::any_of(open->parts, &Buffer::empty)) {
      if (part->index == open->last_to_come) {
        report_lost(*open, on_lost);
      }
      return std::nullopt;
    }
    Buffer whole;
    for (const Buffer& bytes : open->parts) {
      Writer(whole).append(bytes);
    }
    open_.erase(open);
    return parse<Message>(whole);
  }

 private:
  static constexpr std::size_t kMostParts = 1024;
  static constexpr std::size_t kMostOpen = 32;

  struct Open {
    std::uint64_t message = 0;
    std::vector<Buffer> parts;
    std::size_t last_to_come = 0;
  };

  static void report_lost(Open& open, const auto& on_lost) {
    Buffer lost;
    for (std::size_t index = 0; index < open.parts.size(); ++index) {
      if (open.parts[index].empty()) {
        Writer{lost}(static_cast<std::uint16_t>(open.last_to_come = index));
      }
    }
    // A path that loses more than half is full, and would gain nothing from more.
    if (lost.size() <= std::min(open.parts.size(), kFragmentRoom)) {
      on_lost(open.message, lost);
    }
  }

  /// Oldest first.
  std::deque<Open> open_;
};

/// One side of queries and replies, in which lost fragments are sent again. A fragment whose count is zero asks for
/// them. If that is lost, or the last fragment is, so is the message, and the asker must start anew.
template <typename Out, typename In>
class Conversation {
 public:
  explicit Conversation(Context& context) : context_(&context) {}

  void send(NodeId to, const Out& message) {
    const std::uint64_t id = send_in_fragments(*context_, to, message, bytes_);
    if (fragments_of(bytes_) > 1) {
      sent_.push_back({id, to, std::move(bytes_)});
    }
    if (sent_.size() > kMostKept) {
      sent_.pop_front();
    }
  }

  /// Returns the message that this frame completes.
  std::optional<In> receive(NodeId from, const Frame& frame) {
    if (const auto request = parse<Fragment<In::kKind>>(frame.body()); request && request->count == 0) {
      send_again(from, request->message, request->data);
      return std::nullopt;
    }
    return parts_.add(frame, [&](std::uint64_t message, Bytes lost) {
      context_->send(from, Fragment<Out::kKind>{.message = message, .data = lost});
    });
  }

 private:
  static constexpr std::size_t kMostKept = 32;

  struct Sent {
    std::uint64_t message = 0;
    NodeId to{};
    Buffer bytes;
  };

  void send_again(NodeId to, std::uint64_t message, Bytes indices) {
    const auto sent = std::ranges::find(sent_, message, &Sent::message);
    for (; sent != sent_.end() && sent->to == to && indices.size() >= 2; indices = indices.subspan(2)) {
      if (const auto index = static_cast<std::uint16_t>(load<2>(indices.data())); index < fragments_of(sent->bytes)) {
        send_fragment<Out::kKind>(*context_, to, message, sent->bytes, index);
      }
    }
  }

  Context* context_;
  Reassembler<In> parts_;
  /// Oldest first.
  std::deque<Sent> sent_;
  Buffer bytes_;
};

}  // namespace tallycast
