# Closing a connection during a call deleted its handles' variables

**How it showed.** A Python program closed its connection while another thread was in a body, or
while tasks were parked. A later connection could not read the variables that the program still had
handles on. In Rust, shutting down a connection's runtime did the same.

**Cause.** The session lingered only if a flag was set when its runtime went, and the last clone of
the connection set that flag as it was dropped. An open call has a clone, so the runtime went first,
and the session said goodbye.

**Fix.** The flag is gone. When the runtime goes, the session lingers if anything at all still has
its anchor (`link/anchor.rs`). Its calls fail from then on, as they did before, but it goes on
holding.

**Cost.** A connection that outlives its runtime has a thread until it and its handles are dropped.

**Tests.** The conformance case "a handle outlasts a connection that is closed during a call",
"closed during a call" in `python/tests/test_handles.py`, and
`a_handle_outlasts_its_connections_runtime_though_calls_then_fail`.
