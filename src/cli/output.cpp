#include "cli/output.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

namespace tallycast::cli {

bool is_output_whole() { return std::fflush(stdout) == 0 && std::ferror(stdout) == 0; }

int run_command(const std::function<int()>& command) try {
  // A file or socket would otherwise take the number of a closed stream, and get its text. Writes to these fail.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) {
      std::ignore = ::open("/dev/null", O_RDONLY);
    }
  }
  // Unlike SIG_IGN, a handler does not pass to the programs that this one starts.
  std::ignore = std::signal(SIGPIPE, [](int) {});
  const int status = command();
  if (is_output_whole()) {
    return status;
  }
  std::cerr << "tallycast: the output could not be written\n";
  return status == 0 ? kOutputLost : status;
} catch (const std::exception& error) {
  std::cerr << "tallycast: " << error.what() << '\n';
  return kFailure;
}

int after_commit(const std::function<int()>& rest) try { return rest(); } catch (const std::exception& error) {
  std::cerr << "tallycast: the change may have been made, but the command could not finish: " << error.what() << '\n';
  return kOutcomeUnknown;
}

}  // namespace tallycast::cli
