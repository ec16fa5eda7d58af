// Any text, as a file of prefix changes and as the log of a register. It is read or refused with an Error.
#include "as_file.hpp"
#include "detector/prefixes/change_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallycast::detector;  // NOLINT(google-build-using-namespace)
  const PrefixTable base({}, 2);
  try {
    // No text begins with one of a log's tags.
    std::ignore =
        base.with(size > 0 && data[0] < 16 && data[0] != '\n' ? KeyLog::decode({data, size}).records
                                                              : ChangeFile(base, as_file(data, size)).records());
  } catch (const tallycast::Error&) {
    return 0;
  }
  return 0;
}
