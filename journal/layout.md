# Folders, namespaces and names

**Problem.** A newcomer could not tell where a line belongs. The namespaces `act`, `ingest`, `service` and `detect` matched no
folder, and `detector/node` held 11,000 lines of whatever needed a thread. About 45 names of types stood in two or more headers.
One of those broke the rule of one definition: `tallycast::Load` was a class of the protocol, and also a struct of the commands.

## Namespaces

| option | verdict |
| --- | --- |
| One for each folder | Not tried. There would be 23 in the detector, most uses would need a prefix, and `Record` could still mean three things. |
| One for all of `src/detector` | Chosen. The prefixes go, and the compiler now refuses a second meaning of a name there. |

`src/layers.txt` states the rule, and `.ci/layers.py` checks it.

Merging namespaces can change a program in silence, so the names came first. A list of all names by namespace, from ctags, gave
the clashes, and those were renamed before the merge. Three kinds would not all have failed to compile:

- Two classes with one name that no file includes together.
- A name that hides the library's. The bans' `kLongAgo` was 30 years, and the protocol's is one.
- A prefix that told a function from a member with its name, as in `act::describe` within `Flag::describe`. Seven such calls keep a prefix.

Still shared are `Cell`, of the register and of the meter, and a few names that are always written with their inner namespace,
such as `kernel::Record`. Types within classes were not renamed.

## Folders

`detector/node` now has 2,000 lines: the four roles, reloading and signals. The rest went to `api`, `page`, `drops`, `owners`,
`reports`, `intake` and `prefix_map`. Only one include pointed upwards afterwards: the backup's calls took the whole node, and now take two functions.
`Detection` still has its own HTTP calls.

The readers of old formats are in `src/migrations`. They cannot be one layer, since the witness, the bans and the settings each
call one and lend it their types. So each folder there belongs to the layer with its name. A branch for an old version within a current reader stayed where it was.

The detector's unit tests are in folders with the names of the sources. The protocol's kept their folders.

## Deleting: a miss

The goal was 111,777 lines in `src/` and `include/`, from 127,696. The guess was that unused and repeated code would give some thousands. It gave under 100.

| search | found |
| --- | --- |
| Runs of six or more equal lines | 2 pairs. Another 242 have only the same shape, and the first 90 of those are mostly lists of constants and fields. |
| Functions that share 30% of their runs of four tokens | 4 helpers worth writing once. Most of the others are under 10 lines. |
| Functions that no other object file or line refers to | 2 |
| Members that are never read | 1 constant, among the 9 of 19 candidates that were read by hand |

One find was false. `Chronicle::Told::has_flood` is named nowhere else, but it is set by position and read by a defaulted `==`.

So the 16,000 lines are features, and only dropping some would meet the goal. Branches that no setting can reach were not searched for.
`Places::same_site` and `History::kMaxBackupBytes` are unused, and stayed because their headers rebuild everything.
