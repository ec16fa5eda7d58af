// Any text, as a file of prefix changes. It is read or refused with an Error.
#include "as_file.hpp"
#include "detector/ingest/change_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    load_changes(tallycast::ingest::PrefixTable({}, 2), as_file(data, size));
  } catch (const tallycast::Error&) {
    return 0;
  }
  return 0;
}
