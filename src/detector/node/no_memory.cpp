#include "detector/node/no_memory.hpp"

#include <cstdlib>
#include <exception>
#include <iostream>
#include <new>
#include <system_error>

#include "runtime/threads/driver.hpp"

namespace tallycast::detector {
namespace {

bool is_lack_of_memory(const std::exception_ptr& cause) try {
  std::rethrow_exception(cause);
} catch (const std::bad_alloc&) {
  return true;
} catch (const std::system_error& error) {
  // The first is what a thread that cannot start gives.
  return error.code() == std::errc::resource_unavailable_try_again || error.code() == std::errc::not_enough_memory;
} catch (...) {
  return false;
}

}  // namespace

void exit_when_memory_runs_out() {
  static const std::terminate_handler usual = std::set_terminate([] {
    if (const std::exception_ptr cause = std::current_exception(); cause && is_lack_of_memory(cause)) {
      std::cerr << kNoMemory << '\n';
      std::_Exit(1);
    }
    usual();
  });
}

}  // namespace tallycast::detector
