# Operator commands

## Problem

Tests of 0.4.0 by models found commands that ran after their deadline, with a revoked token, or on a state that had changed since their checks. One erased later payments, and one retired a majority of the coordinators.
The deadline was checked where a command started, and only for some commands. The token was checked only on the scorer.

## Choice

- A `CommandGuard` is the deadline and the token's hash. Every command carries one in a `TimedCommand`, and the node that applies it checks it in the task that writes.
  A command that waits (for the schema's queue, a member's commit, a partition's write or a model's staging) checks it again after the wait.
- Writes are committed in order, so a command that passed its check precedes every command that starts after its deadline or its token's revocation.
- A rollback, pin, import or promotion is a *choice* in two steps. The first cancels an earlier choice and holds back the rounds, for 20 s if the caller disappears. The second commits the pause or pin with the version.
- `policy set --decline-rate` runs on the controller, which commits no version between the fit and the policy.
- The command line repeats a request that got no reply only after that request's deadline.

## Options

None was measured.

| Option | Weakness |
|---|---|
| One queue for all commands | A change that waits for the clock would block `clock confirm` and `tokens revoke` |
| Commit the pin first, and undo it after a failure | The scorer that would undo it may be dead, and overlapping commands would restore each other's values |
| An id for each command, which the controller remembers | A new field and stored state, and no help before `upgrade finalize`. Waiting for the deadline needs neither |
| Refuse the policy if a version was published since its fit | With a round every few seconds, the command might never succeed |

## Before `upgrade finalize`

A controller of 0.4.0 knows neither choices nor guards on `erase`, `join quarantine`, `clock confirm`, `nodes confirm` and `cold-storage enable`. So scorers send the earlier messages until then, and only they check those deadlines.
A failed choice can then still leave its pause or pin, and a decline rate can still race with a version.

## Tests

`CommandRulesTest` runs 38 commands late, revoked, twice, in the earlier form and in pairs, and fails for a command endpoint that it does not call. `CallAccessTest` takes the routes from the servers.
All 741 pairs take about 2 minutes on 11 threads of a loaded machine, so the default is the pairs of one subject and a twentieth of the others.
