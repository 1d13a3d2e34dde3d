# A listing that was gathered with a write failed with a false `Misuse`

**Found by** two outside tests of the clients.

**How it showed.** A work queue's `len` beside a `submit` spoke of dead letters. An ordered map's `range` beside a `remove` said
that a variable was of another kind.

**Cause.** `len` looked for the attempt's writes only before it waited. `Tx::listing` passed an error on before it looked for them.

**Fix.** `len` looks each time that it runs, and so do `counts` and `page`. A listing reads again after an error too, if
anything was written meanwhile. It costs nothing otherwise.

**Test.** The generated `clients/conformance/test_side_by_side.py`, which showed both.
