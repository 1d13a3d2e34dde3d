# A pickled time lost its nanoseconds

**Who found it.** It was a known issue.

**How it showed.** Python read another language's time, passed it through `pickle`, and stored it with microseconds.

**The cause.** The nanoseconds are noted beside the object. We had thought that a pickle could carry the note only by importing
this package.

**The fix.** The pickle looks for the package in `sys.modules`, with functions of the standard library, and gives a plain time if
it is not there (`pickles.py`).

**What it cost.** An unpickler that allows only listed names refuses a time that has nanoseconds. A program that loads the pickle
before it imports `tessel` still loses them. Once a process has read such a time, pickling any time calls a Python function.

**The tests.** `test_so_does_a_pickled_time_which_a_program_without_tessel_can_still_load`.
