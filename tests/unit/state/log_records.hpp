// For tests that forge or inspect a witness's log.
#pragma once

#include "protocol/exact/witness/log_file.hpp"

namespace tallycast {

/// The file must outlive it.
inline LogSource source_of(const Buffer& file) {
  return [&file](std::size_t offset, std::size_t most) {
    const Bytes rest = Bytes(file).subspan(std::min(offset, file.size()));
    return rest.first(std::min(most, rest.size()));
  };
}

/// Reduces a log's file to its records.
inline void unframe_log(Buffer& file, std::uint64_t segment) {
  Buffer all;
  read_log(source_of(file), segment, [&all](Bytes records, Ending) { Writer(all).append(records); });
  file = std::move(all);
}

}  // namespace tallycast
