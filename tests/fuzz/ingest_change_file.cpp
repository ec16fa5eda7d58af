// Any text, as a file of prefix changes. It is read or refused with an Error.
#include "detector/ingest/change_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    tallycast::ingest::parse_change_text({reinterpret_cast<const char*>(data), size}, "input", "schema");
  } catch (const tallycast::Error&) {
    return 0;
  }
  return 0;
}
