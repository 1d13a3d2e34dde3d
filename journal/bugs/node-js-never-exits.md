# A Node.js program could hang at its end

**How it showed.** On a very busy machine, a program connected, ran a transaction that needed no
message, and then never exited. It had no call open.

**Cause.** A connection's socket kept the process alive from the start, and let go only after it had
delivered a reply. If the library's thread does all the connecting while the caller has no core, even
`connect` is answered at once, and the socket may never deliver one. On one core, 99
connections of 400 were made in that way.

**Fix.** The socket keeps the process alive only once a request is waiting.

**Cost.** Nothing.

**Test.** "nor does a connection that has never had to wait for a reply", in
`clients/typescript/test/client.test.ts`.
