# An action outlived its abandoned branch, or was dropped from one that stood

**How it showed.** In Go and TypeScript, a branch left an after-commit action with the outer `tx`, and
retried. The action ran. One that was left with the `tx` of a branch that had ended never ran. In
Rust, the action of an abandoned branch's task ran, and another thread's action was dropped with the
branch. In Java, an action that left another made the committed call throw.

**Cause.** Each client keeps its own list of actions, so the rules for who may write in a branch did
not apply to them.

**Fix.** An action is admitted as a write is. Go, Java and TypeScript ask by the new request `admit`.
Rust counts actions among the things that [tangle a branch](tasks-in-a-rust-body.md).

**Cost.** Such bodies now end in `Misuse`. The ABI has one more request, which is made for each action.

**Test.** `TestAnActionThatIsLeftWithTheWrongBranchsTxCannotCommit` and its like in TypeScript,
`anActionThatLeavesAnotherDoesNotFailTheCall` in Java, and the two tests of actions in
`crates/tessel/tests/library/tasks.rs`.
