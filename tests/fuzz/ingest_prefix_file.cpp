// Any text, as a prefix file, packed or not. What is accepted must print, read back and match.
#include <cstdlib>

#include "as_file.hpp"
#include "detector/prefixes/matcher.hpp"
#include "detector/prefixes/prefix_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace detector = tallycast::detector;
  detector::PrefixList list;
  try {
    list = detector::read_prefix_file(as_file(data, size));
  } catch (const tallycast::Error&) {
    return 0;
  }
  const detector::PrefixTable table(list);
  const detector::Matcher matcher(table);
  for (std::size_t i = 0; i < list.size(); ++i) {
    const detector::Prefix prefix = list[i];
    if (detector::Prefix::parse(prefix.to_string()) != prefix ||
        matcher.match(prefix.address()) != table.longest_match(prefix.address())) {
      std::abort();
    }
  }
  return 0;
}
