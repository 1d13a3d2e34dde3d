# A made-up chain of certificates froze a node

**How it showed.** A caller with no certificate from the cluster's authority opened one connection,
and the node served nothing for 16 s.

**The cause.** The verifier searches the certificates that it is shown for a path to an authority,
and checks signatures only when it has found one. Six layers of eight made-up authorities gave it
260,000 paths. The HTTPS port used the same verifier, and clients searched a server's chain in the
same way.

**The fix.** Both verifiers refuse more than four intermediate certificates, and are given only the
first for each subject (`tessel-tls/src/chain.rs`). The limit alone would have left 65 paths, each
with a signature to check. Now there is one.

**What it cost.** A chain of more than five certificates is refused, and so is one that needs the
second of two certificates with the same subject. A node whose own chain is like that says so when
it starts.

**The test.** `neither_side_searches_a_long_chain_or_more_than_one_path`.
