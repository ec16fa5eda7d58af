# 2405. `status` does not name the releases of a half-upgraded cluster

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

By reading, and in a unit test alone: a node of another release that could not catch up got only the advice to check UDP.

## Cause

Nodes report their release, but nothing compared them.

## Fix

When a node has trouble and releases differ, `status` lists the nodes of each. Releases that work together are no problem.

## Test

`DiagnosisTest.DifferentReleasesAreNamedOnceANodeHasTrouble` in `tests/unit/service/answers_test.cpp`.

## Cost

None.
