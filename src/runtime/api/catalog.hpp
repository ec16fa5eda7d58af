// The list of variables in the first shard's register, which gives each added one its place. Totals need no more than
// that place.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "runtime/threads/catalog_copy.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// The value of that cell. docs/internals/wire.md has the layout.
std::string catalog_of(std::span<const VariableSpec> variables);
/// The inverse. Throws Error.
std::vector<VariableSpec> variables_in(std::string_view catalog);

/// What the node's callers can use, and what it has followed beyond that. Neither call asks a witness.
std::vector<VariableSpec> followed_variables(const Node& node);
void take_followed_variables(const Node& node);
/// Has it follow now, and shows its callers nothing new. False if two witnesses do not answer.
bool follow_variables(const Node& node, Duration limit);
/// Throws Error if this node lacks the memory for its part of them.
void require_room_here(const Node& node, std::span<const VariableSpec> variables);

/// Gives a variable at least so many keys at this node alone. It is for an application that agrees on its keys by other
/// means, and needs no witness.
void grow_here(const Node& node, std::string_view variable, std::uint32_t keys);
/// The same for all keys that have totals here, which after a loss or a restore the list may lack. Throws as cut_of().
void grow_to_held(const Node& node);

}  // namespace tallycast
