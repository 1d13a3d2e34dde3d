# A type's own code lost a taken item in Python and Rust

**Who found it.** An outside test of the clients found it in Python. We then looked for it in Rust.

**How it showed.** A dataclass raised `ValueError` in `__post_init__`. `Later.get` raised that after the take had committed, with no item. A Rust decoder's panic did the same, and undid each claim of such a job.

**The cause.** Only the library's own errors became `Undecodable`.

**The fix.** Python's `losses.decoded` and Rust's `value::parse` turn whatever a decoder raises, or panics with, into `WrongType`. The callers that follow a commit already turn that into `Undecodable`.
A signal's exception still passes. A Rust program that is built with `panic = "abort"` still aborts.

**What it cost.** A Python program that caught its own class's exception from a read must now catch `WrongType`.

**The tests.** `test_whatever_a_class_raises_is_wrong_type_or_after_a_commit_undecodable` and `a_decoder_that_panics_loses_no_item`.
