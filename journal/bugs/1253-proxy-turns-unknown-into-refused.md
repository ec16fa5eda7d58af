# 1253. Behind a proxy between nodes, an order that took effect gets 503

Status: fixed

## Found by

The outside check of upgrades, run by a model.

## How it showed

The actor was killed before it answered, and the proxy gave 502. The ban was in force after its restart. It is what remains of [2401](2401-unanswered-order-called-refused.md).

## Cause

`Client::ask` did not count a call as lost if something other than the node answered it.

## Fix

An answer that is unsigned, too long or no JSON leaves the outcome unknown, like no answer. The order gets 504, and the commands say the same.

## Test

`test_an_order_that_a_proxy_answers_for_is_not_called_refused` in `tests/cluster/test_orders.py`, and `HttpClient.ACallThatAProxyAnswersMayHaveArrived`. Both fail without the fix.

## Cost

Behind a proxy, an order for an actor that is down gets 504 in place of 503.
