# 901. One deeply nested JSON body crashed a node

Status: fixed

## Found by

The outside check of stress and guards, run by a model.

## How it showed

A ban whose prefix was a list 400,000 deep ended a replica or an aggregator with SIGSEGV. A flat object of 90,000 fields took a
core for 15 s.

## Cause

Copying and printing a JSON tree recurse, and an ordered object searches its fields at each insert. Nothing bounded either.

## Fix

`parse_json` first walks the text without building a tree, and refuses more than 16 levels, more than 512 fields in an object, a
repeated field and a NUL. Calls, answers and files all go through it.

## Test

`JsonInput` in tests/unit/act, and `test_no_call_takes_a_body_that_is_too_deep` in tests/cluster/test_http.py.

## Cost

Each text is read twice.
