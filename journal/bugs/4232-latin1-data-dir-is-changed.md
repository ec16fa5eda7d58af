# 4232. `init --data-dir` with a name in Latin-1 puts the data in another folder

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/latin1_data_dir_is_changed.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Run `init` with `--data-dir` naming a folder `données` whose name is in Latin-1.

The data should go there, or the path should be refused. `init` exits with 0, and makes a second folder with that name in UTF-8. So the witnesses do not use the disk that was meant. It showed in 3 of 3 runs.

## Cause

`toml_string` in src/runtime/config/cluster_file_section.cpp passes any bytes to the TOML writer, and `init` does not compare what it reads back.

## Fix

Every string that goes into a cluster file is read back, and refused if it has changed. `init` does that before it makes any folder.

## Test

`test_a_folder_whose_name_the_cluster_file_cannot_hold_is_refused` in tests/cluster/test_init.py.

## Cost

Such a folder needs a link with a name in UTF-8.
