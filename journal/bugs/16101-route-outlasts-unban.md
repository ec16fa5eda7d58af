# 16101. A restarted actor's route outlasts a confirmed unban

Status: same as 14405

A model found it when it checked a record of 0.13.0 against every promise. [14405](14405-route-outlasts-unban-after-restart.md) has the cause, the fix and the test.
