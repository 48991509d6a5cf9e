# Scoring when both group peers are down

A zone outage and one more failed node left that node's group with one member, which then refused every write until the controller gave it
a new group: after 20 s, only if all three zones had a spare, and never without the coordinators. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Log on itself and any scorer of another zone | Unsafe. The record is durable, but barriers ask two members of each known group, and could pass without it |
| Form a group by gossip | Unsafe for the same reason: a controller that has not heard of the group skips it |
| Let barriers ask every scorer | One paused node would stop all watermarks |
| Put every scorer in two groups | Doubles the polls and exchanges, and makes twice as many pairs of failures stop the watermarks |
| Write to another group as a guest, with three acknowledgements | Safe, and it existed for new scorers. Useless in a zone outage, when no group has three members |
| The same with two acknowledgements | Unsafe. A wiped member announces itself to the members only, so its old acknowledgement still counts |
| Two acknowledgements, confirmed by a second round | Chosen |

A first idea was to confirm only the earlier of the two acknowledgements. The writer cannot tell which was earlier, since the reply that
arrives last may have been sent first. So it asks both, after it has both.

`NonMemberWriterTest` stages the wipe between the two acknowledgements, and without the second round a barrier misses the call.
`RandomFaultTest` has a fault that cuts a scorer off from its peers, and passed seeds 20,000 to 22,499 with it.

The guest also needs to know the current model. It asked a random scorer every third round, which with dead group peers let its freshness
lapse, so it now keeps asking the one that last answered.

## Replaced machines

A guest and a member's old machine can both miss `nodes replace`. The old machine then confirmed a call beside one current member, and the barrier of the two others missed it.
With two such machines, three acknowledgements held one current copy. `NonMemberWriterTest` showed both as "cut lacks call".

| Option | Verdict |
|---|---|
| Members refuse a writer that has missed a replacement | Safe, but every replacement fails some appends, also where two current members answer |
| Each acknowledgement carries the members' generations | Safe, but it changes every append's reply for a rare writer |
| Compare incarnations | A restarted member has forgotten its peers', while generations are durable |
| **Each confirmation names the members of which it knows a later generation** | Chosen. A member that names none has not served the new machine yet, so that one's refill will include the data |

Three acknowledgements no longer commit alone, so a guest always takes the second round. It goes to every member that holds the data, and again when a third does, so one that stops answering delays nothing.
