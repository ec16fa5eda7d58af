// Laying frames out for the wire, so that a port costs few sends.
#pragma once

#include <span>
#include <vector>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// The bytes of padding that it is worth to send `frames` in one train fewer. With few ports behind links, sends are
/// cheap and the subscribers' bandwidth counts for more.
std::size_t train_cost(std::span<const Bytes> frames, bool are_far, std::size_t ports);

/// Lays frames, in order, end to end in datagrams of up to `trunk_bytes`, and those in trains. A datagram is padded to
/// the size of its train. The cuts between trains are the cheapest, if a train costs `train_cost`.
std::vector<Train> make_trains(std::span<const Bytes> frames, std::size_t train_cost, std::size_t trunk_bytes = 0);

}  // namespace tallycast
