# Orders are kept as they were given

## The problem

Release 0.9.0 filed a ban by hand under each prefix that its response announced, and a prefix has one order. So the diversion of one
address erased the order for its neighbour, a /22 became four orders that could be lifted apart by mistake, and nothing remembered what
had been typed. An unban also had four meanings: lift a ban, move an exemption, give up a script, and guess while the witnesses are away.
Each wrote the same record, so each had the effects of the others. The outside check of bans, run by a model, found fifteen bugs of this kind.

## Options

| option | result |
| --- | --- |
| Four kinds of order, with any number for a prefix | Not built. It needs a new merge, and the present one has been through many thousands of seeds. |
| File the order under the typed prefix, with no change of format | Not enough. Users could lift one /24 of a diverted /22, and there would be nowhere to say so. |
| Let a later exemption hide a part of a wider order | Not built. The exemption would have to be kept for as long as the order, and a ban of that part would replace it. |
| Split the order when a part is lifted | Not built. The pieces could replace other orders, and would outlive an unban of the whole at another actor. |
| File it under the typed prefix, and note lifted parts in it | Chosen. Copies of one order join their lifted parts, so the merge stays free of order. |

## The design

`Order::parts` derives an order's prefixes from the length that it holds, and the plan, the lists and the answers all use it. Where orders meet in one
route, the one that names that prefix decides the response, or else the earliest, and the other is told so.

An exemption remembers the stamp of the unban behind it. Moving its end keeps that stamp and lifts nothing. A ban that takes an exemption's
place remembers when that ended, so the floods that it voided stay void. A request remembers a digest of its time and response.

Lists still have one row for each announced prefix, since programs and scripts go by that. `ordered` names the typed prefix where it differs.

## Wrong guesses

The first form caused seven bugs, 6081 to 6087, which the outside check of the fixes found. Each actor divided an order by its own rules, so actors with different
lengths agreed on no route. The order now holds its length, and the leader changes that once all actors have the same rules. An unban also marked only the copies that
its actor knew. The merge now applies every unban to every earlier diversion, as it does an unban of all.

Going back to orders that are filed under their routes, each with a list of the others that share it, was not built. Two actors that took orders for one route at once would lose one of them.

## The cost

The orders have version 3, which 0.9.0 refuses. Each ban takes 17 more bytes, and each request four. Orders of 0.9.0 stay filed under their routes, and keep their length.

An address has one order, so its blackhole by hand now replaces its own diversion by hand, with a warning. Before, the two had different keys.
