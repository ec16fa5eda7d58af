#include "detector/node/no_memory.hpp"

#include <cstdlib>
#include <exception>
#include <iostream>
#include <new>

#include "runtime/threads/driver.hpp"

namespace tallycast::detector {

void exit_when_memory_runs_out() {
  static const std::terminate_handler usual = std::set_terminate([] {
    try {
      if (const std::exception_ptr cause = std::current_exception()) {
        std::rethrow_exception(cause);
      }
    } catch (const std::bad_alloc&) {
      std::cerr << kNoMemory << '\n';
      std::_Exit(1);
    } catch (...) {
      usual();
    }
    usual();
  });
}

}  // namespace tallycast::detector
