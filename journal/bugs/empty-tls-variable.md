# An empty `TESSEL_TLS` turned the file's TLS off

**How it showed.** In an outside test of the operator's tools, a node with `tls` in its file served plaintext on loopback, and a caller with
no certificate founded the cluster.

**The cause.** The node took the empty variable for set, and so ignored the file. The TLS library took it for unset.

**The fix.** Both ask `tessel_tls::folder_in_environment`, which follows [the rule for empty values](empty-machine-name.md). It costs nothing.

**The test.** `an_empty_variable_leaves_the_files_tls_on` in `crates/tessel-cli/tests/processes/settings.rs`.
