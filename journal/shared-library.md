# The C interface from other languages

**The problem.** A program in C got no epoch or sequence for a publish, and only the numbers of missing publishers. Python had no library to load. A CMake project in C alone linked the static
library with the C compiler, and failed.

**Stamps and names.** `tallycast_publish` and `tallycast_read` keep their signatures, because programs use them. A publish can have any number of stamps, so each call leaves its details with the thread,
as errors already do, for `tallycast_last_acks`, `tallycast_last_silent` and `tallycast_last_holding`.

**The shared library** exports only the C functions, whose layout can stay fixed. It is installed as `libtallycast.so.0`, with no `libtallycast.so` beside it. With that link, `-ltallycast` would choose it over the static library, so existing C++ programs would
no longer link, and those in C would need it at run time. CMake projects can choose it as `tallycast::shared`.

**CMake.** The package's file enables C++ if the project has not, so that the static library is linked by the right compiler. `tests/install` builds the C example both ways, and loads the library from Python.
