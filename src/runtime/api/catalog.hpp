// The list of variables in the first shard's register, which gives each added one its place. Totals need no more than
// that place, so only those who use a variable ever read the list.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "tallycast/node.hpp"

namespace tallycast {

inline constexpr std::string_view kCatalogName = "variables";

/// The value of that cell. docs/wire.md has the layout.
std::string catalog_of(std::span<const VariableSpec> variables);

/// Gives a variable at least so many keys at this node alone. It is for an application that agrees on its keys by other
/// means, and needs no witness.
void grow_here(const Node& node, std::string_view variable, std::uint32_t keys);
/// The same for all keys that have totals here, which after a loss or a restore the list may lack. Throws as cut_of().
void grow_to_held(const Node& node);

}  // namespace tallycast
