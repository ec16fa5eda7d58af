# 8207. An open report stays active after its attack has ended

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

It still said so 14 s after the end.

## Cause

A report was drawn once.

## Fix

It follows its attack to the end, and says when it was taken.

## Test

`test_a_report_follows_its_attack_to_the_end_and_no_victim_has_nothing`, in a browser.
