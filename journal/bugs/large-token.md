# A C call with a token of 2^63 or more could not end

**Found by** an outside test of the C ABI.

**How it showed.** The call began, and each request that named it was refused.

**Cause.** `Arguments::number` read every integer as an `i64`.

**Fix.** It reads any integer, and then checks the range of the type that is wanted. That costs nothing.

**Test.** `a_call_may_have_any_token`.
