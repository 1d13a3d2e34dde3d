# Small changes from 0.3, and the rest of TypeScript's two spellings

**Who found them.** An outside test of the clients, which ran the same programs with both releases.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A `load` of one instant with and without `.000` kept the first value. | A chunk was divided by the hash of each key as given. | Such a key goes with the first that had any of its spellings. | `a_load_keeps_the_last_value_of_an_instant_in_two_spellings` |
| Two such inserts in one `Promise.all` made two entries. | Each chose its spelling before it waited. | An insert looks again before it writes. | `joined_inserts_of_one_instant_in_two_spellings_make_one_entry` |
| A tuple with a time in each spelling was missed. | All of a key's times were spelled alike. | The first three vary, at up to eight reads. Any more are spelled as the third is. | "each time in a key of an ordered map is found by either spelling" |
| A TypeScript iterable that gives one batch at a time got `Misuse` at its end. | Any earlier use in the call counted as undone. | One in the same body or branch does not. | "an iterable that gives one batch at a time may end" |
| A body that cancelled its own `gather`, and caught a task's error, ended as cancelled. | Any cancelled `gather` was taken for a cancelled task. | The task's count decides. Python 3.10 has none, and asks whether the `gather` was cancelled before it was awaited. | `test_a_body_that_cancels_its_own_gather_may_catch_a_tasks_error` |

Two refusals stay, since each prevents a silent loss, and the changelog now marks them. Java does not read a list with repeats as a `Set`.
Python's ordered map does not convert a dict that has a key which its record lacks.
