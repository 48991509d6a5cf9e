# Empty, older and damaged log disks

## Problem

A barrier takes the answers of two members as a bound on what the group acknowledged. A member that has lost data would answer
"absent" for an acknowledged label, and a watermark would overtake it. Yet an ordinary restart with one zone gone must not stall.

## Options

| Option | Verdict |
|---|---|
| Treat every restart as a loss, and refill from both peers | Simplest. One dead zone and one restart would stop watermarks for good |
| One suspect flag per node | A wiped node does not know its groups, so it cannot tell when to clear the flag |
| A list of trusted groups on disk | Chosen. An empty disk lists none. A new group passes through the same refill before any writer uses it |

A [reboot](reboots-fail-closed.md), unlike a restart, does wait for both peers. An older disk is detected by a position (file, salt, length) that peers remember. A plain counter would not do: a rolled-back node
takes new appends before its refill, so its counter soon passes the remembered one.

A suspect replica acknowledges appends only where it [cannot have forgotten a seal](../bugs/0.4.1/replica-4-empty-disk-forgets-seal.md).

## What the simulators found

| Failure | Seeds | Fix |
|---|---|---|
| A wiped, added node knew no group and reported good health before the collector had seen it; a second wipe followed (the inferred cause; it has not recurred) | 2 of 1,500 | It counts as under-replicated until it has been polled twice |
| A refilled node restarted before a peer had saved its new position, and turned suspect again while another member was wiped | 2 of 2,000 | First fix: vouch only once both peers have saved it |
| Health came from a group change that was not committed; a draining node was removed, and the next term still needed it | 1 of 2,000 | A round polls only after its group change is committed |
| A peer that was itself rolled back remembered a position of this node's former disk; both stayed suspect | Whole-cluster seed 59 | Positions carry a generation, which rises with each detected loss |

The first fix of the second row was wrong in kind: a peer's memory can always go back. The generation made it unnecessary, and it
was removed. All four were stalls that would have needed an operator; none lost data. After them, seeds 10,000 to 11,999 passed,
and 20,000 to 25,999 passed with the final group commit.

Damage that scrubbing finds has a known extent, so any one peer can repair it. Without that exception, a latent bad sector that is
read during another member's refill would leave two suspect members waiting for each other.
