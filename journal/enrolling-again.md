# Enrolling workers again after an override

## The problem

A collection asks only about the workers that some host has enrolled, and an override can lose any enrolment. [A live worker lost its variable so](bugs/override-freed-a-held-variable.md).

## What was chosen

A gateway remembers where each connection has enrolled directly, and repeats all that on news of an override. Each host asks every gateway whether it has finished, and logs when all have.
Until then its collections keep what is older than the override (`reclaim/src/reenrolling.rs`).

A sponsor can lose its record of a worker too. That worker then gets *new* variables at a host that lists only its sponsors, so during the wait such a host keeps all its garbage.
It also goes on listing them, which [the first version missed](bugs/override-delisted-sponsors.md).

## The options

None but the chosen one was built, so these are arguments and not measurements.

| option | why not |
| --- | --- |
| Tell the worker to enrol again. | A paused worker cannot, and it needs a new client. |
| Collections of older variables ask every gateway for all its holds. | It needs no new message. But the cluster would need every node up for ever, and a gateway's restart would lose a paused worker at any later time. |
| The gateway enrols each worker at one host of its own choice. | The worker would not replace that enrolment when it moved, so its old holds would stay for its whole life. |
| Use the queue of the workers' own enrolments. | The answer to one of those acknowledges the worker's adoptions, and the queue keeps one enrolment for each host and session. |
| Keep the roll of gateways only in memory. | Every new leader would need all nodes up once, and a thousand nodes would exchange a million messages at each start. |
| Delete nothing at all during the wait. | It is simpler, but a node that is neither started nor removed would stop all reclaiming. |

## What it costs

The question is new in format 0.6, and a gateway of 0.5 enrols no one again. So older garbage stays until finalising, even if the override was long ago.

A closed connection is enrolled again even if its worker has since said goodbye through another node. That worker is then unheard until a node on its machine finds it gone.
On a machine with no node that was [a leak](bugs/override-revives-an-ended-worker.md), so hosts keep the goodbyes of such workers.
