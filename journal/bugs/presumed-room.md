# A first attempt ran past a push onto a full queue

**Found by.** the simulator (`--restore`, seed 90300182), and [a second reading](../loosened-checks.md) of its check

**How it showed.** A body was told of room that no state had. Nothing reached a result.

**Cause.** A body that knew nothing yet presumed room. The check excused that, though no promise did, and this seed fell
outside the excuse.

**Fix.** Room is no longer presumed, and the excuse is gone.

**Cost.** A call that only pushes onto a bounded bag or queue takes one more round trip.

**Test.** Every seed, since the check of P2 now compares such attempts with a state.
