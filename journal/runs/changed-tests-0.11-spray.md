# Tests changed with the sieve for sprays

None was removed, and none demands less.

| test | change |
| --- | --- |
| Two tests of `AddWords` in `tests/unit/replica/gatherer_test.cpp` | The total now comes from `add`, and "no lone tag" is `kNoTag`. They check the same values. |
| The benchmark's `unreported_misses` | A replica whose monitor says `stalled`, as its metrics then do, now counts as having reported. Before, only a finished report counted. The benchmark looks every 250 ms, on an ordinary thread. |
