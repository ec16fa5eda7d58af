// `tallycast bench`.
#pragma once

namespace tallycast::bench {

/// Runs the command. `argv` holds the arguments after `bench`, with no program name before them.
/// Returns 0 if nothing was wrong and every expectation held, 1 if not, and 2 if the run could not be made.
int main(int argc, char** argv);

}  // namespace tallycast::bench
