// Keeps two nodes whose change files have diverged from giving one key two meanings.
#pragma once

#include "detector/ingest/prefix_table.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::ingest {

/// The variable in which nodes record what each spare key means: one topic, one key for each spare key.
/// A cluster with spare keys needs it, and every replica must subscribe to it.
VariableSpec key_claims_variable(const PrefixTable& table);

/// Call before using a table that has spare keys, and not from an Observer. It blocks for a few acknowledgments, and
/// about a second more if another node wants the same key.
///
/// True: no node has used or will use these keys for other prefixes. False: the cluster did not answer within
/// `limit`, so try again. Throws Error, naming the prefix, if another node has claimed a key for something else.
[[nodiscard]] bool claim_keys(const Variable& claims, const PrefixTable& table, Duration limit);

}  // namespace tallycast::ingest
