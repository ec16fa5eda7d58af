#include "bench/command.hpp"

#include <fmt/core.h>

namespace tallycast::bench {

int main(int /*argc*/, char** /*argv*/) {
  fmt::print(stderr, "tallycast bench: not built yet\n");
  return 2;
}

}  // namespace tallycast::bench
