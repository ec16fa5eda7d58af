# 16508. An ingress that restarts while one shard is down polices nothing

Status: same as 16104

A model found it when it tested the responses of 0.13.0. [16104](16104-other-shard-stops-policing.md) has the cause, the fix and the test.
