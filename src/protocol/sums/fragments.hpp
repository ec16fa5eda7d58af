// Messages that may take several datagrams. One lost datagram loses the message, and its sender asks again.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// `bytes` is overwritten. A caller that keeps it need not allocate.
template <typename Message>
void send_in_fragments(Context& context, NodeId to, const Message& message, Buffer& bytes) {
  using Part = Fragment<Message::kKind>;
  const std::size_t room = kLeastMaxBody - Part::kOverhead;
  bytes.clear();
  Writer{bytes}(message);
  Part part{.message = context.random(), .count = static_cast<std::uint16_t>((bytes.size() + room - 1) / room)};
  for (Bytes rest = bytes; !rest.empty(); rest = rest.subspan(part.data.size()), ++part.index) {
    part.data = rest.first(std::min(rest.size(), room));
    context.send(to, part);
  }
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
      open = open_.insert(open_.end(), {part->message, std::vector<Buffer>(part->count)});
    }
    if (part->index < open->parts.size()) {
      open->parts[part->index].assign(part->data.begin(), part->data.end());
    }
    if (std::ranges::any_of(open->parts, &Buffer::empty)) {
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
  };

  /// Oldest first.
  std::deque<Open> open_;
};

}  // namespace tallycast
