# Only Python could resolve a call that was interrupted after its commit

**Found by.** An outside test of the Python client.

**How it showed.** `tessel resolve` refused the id "committed".

**Cause.** The hosts may already have forgotten such a commit, so Python made up a word that only it knew.

**Fix.** The id is an ordinary one that names no participants. The shared library resolves such an id as committed, so
every client and the command do.

**Cost.** A client of 0.3 refuses such an id.

**Test.** `test_any_program_resolves_a_call_that_was_cut_short_after_its_commit` in python/tests/test_interruptions.py.
