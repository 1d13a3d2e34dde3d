# Java and Node.js crashed once the thread that loaded the library had ended

**How it showed.** A start-up thread connected and ended, and other threads then committed. The
process died of SIGSEGV. So did Node.js worker threads that ran one after another.

**Cause.** The shared library had mimalloc as its allocator. That takes the thread that loads it for
the process's main thread, and later mistook a new thread for that one, whose state it had freed.

**Fix.** The library uses the system's allocator. A library cannot choose the thread that loads it.

**Cost.** Memory that one thread allocates and another frees is slower with glibc, so the Go, Java
and TypeScript clients may commit fewer transactions a second. This was not measured.

**Test.** "the process outlives the thread that loaded the library" in
`clients/typescript/test/client.test.ts`.
