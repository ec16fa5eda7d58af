// Preloaded into nodes that share one host's clock. It says what a time daemon would, unless the node's working folder
// has a file named "unsynchronised".
#include <sys/timex.h>
#include <unistd.h>

int adjtimex(struct timex* state) {
  *state = (struct timex){.esterror = 50, .maxerror = 101};
  return access("unsynchronised", F_OK) == 0 ? TIME_ERROR : TIME_OK;
}
