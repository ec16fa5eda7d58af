# Tests that changed when a router's declaration began to decide what counts

[declared-measuring.md](../declared-measuring.md) has the design. Unless a row says otherwise, its tests are in tests/unit/ingest.

## Removed

| tests | why | what judges the same outcome |
| --- | --- | --- |
| All of `both_ways_test.cpp`, `SflowBothWays`, the old `SflowPorts`, three `SflowExport` tests of both directions, `APortsCountersShowWhetherTrafficThatTurnsBackIsSampledTwice` and `BothDirectionsFromTwoAddressesCountOnceOnlyIfTheyStartedTogether` | Directions are no longer inferred. | The new `SflowPorts`, which demand exact totals where those allowed 2% or twice the traffic. A router that measures some ports only as traffic arrives and others only as it leaves is now named, and no longer added up. |
| All of `ipfix_directions_test.cpp`, and `AFlowThatIsMeasuredBothWaysCountsOnce` | The same | `DeclaredFlows`, on departures, biflows and softflowd |
| All of `ipfix_known_issues_test.cpp` | They were expected failures. | `RecalledTemplates`, and `DeclaredFlows` on wrong starts, answers and rates. The rate that is too high for a router that states none is an assumption, and has no test. |
| The open scripts of 4523, 6021, 6503 to 6505 and 6751 | They are fixed. | tests/cluster/test_declared_routers.py and test_ipfix.py, which judge the totals |
| `TheInputsRateProvesNothingUntil…`, `ARateThatTheRouterHasContradicted…`, `ARateThatIsStatedForTheFirstTime…`, `AnEgressPortsRateIsTheLastResort…` and `ASamplerThatNoRecordNames…` | A declared rate is no longer doubted, and a scope has one reading. | `DeclaredFlows`, on rates |
| `LargeFlowsThatAllTakeNoTimeHaveNoUsableStart` | No start is trusted by default. | `AWrongStartMakesTrafficNoDenser` |
| `AReverseInThePlaceOfTheDeparturesIsReported`, `ASmallerReverseIsReportedOnce…` | It is declared. | `AnswersInThePlaceOfDeparturesCountIfTheyAreDeclared` |
| `AllCountThoughARestartRepeatsEveryByte` | A numbered datagram whose every byte has come before is always a copy. Only a probe that plays one file again with the same uptimes sends those. | `AllCountThoughAPortOrTheNumbersRestart`, and the tests of late copies |
| `EachRecordCountsOnceAsTheExporterChangesItsOwner`, two tests of prints, `OnlyAPauseAndNoLongPull…`, `WhatWaitsForItsOwner…`, `AtTheOnlyListener…`, `SendersThatNameNoAgentHaveOneAgent…`, and the move and twins in test_ipfix.py | Decoders no longer know gates. | The tests of [owners](changed-tests-owners.md), `WhatWaitedForItsTemplateHasTheFateOfItsOwnDatagram` and `RoutersThatNameNoAgentCountAsTheyAreDeclared` |
| `NamesAnAgentWithNoIpv6AddressByItsSender`, `NeverForgetsAnExporterThatIsListedByItself`, `TellsApartTwoRoutersThatWriteOneAgentAddress` | A router has its declared name, and its silence is reported with its owner. | tests/cluster/test_owners.py |

## Changed

| tests | change |
| --- | --- |
| All that use `Flows` | Their router is declared with any rate and with `trust_flow_starts`, so they demand the same intervals. Those about waiting for a rate declare a range from 2, and expect a record to count at 2 until its rate comes, where it did not count at all. |
| `AFlowGetsTheRateOfItsOwnTimeOrTheLowerOfTwo` | A flow that spans a change enters the totals at the lower rate too, and the rest is reported. |
| `AScopeThatIsNotUnderstood…`, `SamplingByTimeHasTheDeclaredRate` | The declared rate bounds the total, and needs no report where the router states none. |
| `ARecordWithNoTimeIsDatedByTheDeclaredTimeout` | A timeout is always declared. The interval may begin a second earlier. |
| `AFlowThatIsTooLongForARateIsReported` | The cause is `exporter_misdeclared`. |
| `UnreadableRecordsAreWeighedByTheirPackets` | It uses running totals, since elements 23 and 24 have their own report. |
| `ARouterThatSendsOnlyTemplatesIsSilentAfterTwoBatches`, `NamesEachWayInWhichAnExporterFails`, `RefusesAStranger` | The decoder names a silent part. A silent or undeclared router is named with its owner. |
| The tests of two addresses in `SflowExport` and `SflowRuns` | They declare both. A namesake at a third address is undeclared. |
| `FlowsToRoutes` in tests/unit/service | Its routers declare their timeouts, and their starts are not trusted. Its limits and seeds are the same. |

## Checked by another model

It compared the names of all removed tests with this list, and sent seven shapes of samples under three declarations to a real replica. It did not read each removed unit test.

- The removed tests judged inferences that are gone. With a true declaration each shape counted exactly, which is stricter than before.
- `RecalledTemplates` lacked a router whose new life has passed its old numbers. That is [9601](../bugs/9601-stored-templates-misread-a-restarted-router.md). These tests and the cluster test of a restart now declare `fixed_templates`, and the expected failure for other routers is back in tests/open.
- `ALongFlowWithNoConnectionThatMayHideSynsIsReported` has gone with its code, since `check` refuses such a limit.
- The tests that draft several routers now confirm the proposed ports first.
