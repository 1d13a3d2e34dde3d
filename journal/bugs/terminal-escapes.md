# The commands printed a worker's terminal escapes

**How it showed.** `tessel names` and `tessel status` printed a variable's name and a machine's name
as they were, so a worker could clear or rewrite an operator's screen.

**The cause.** Only some places escaped what a worker had chosen. JSON escapes the first 32 control
characters, and leaves the others.

**The fix.** The functions that print (`tessel-cli/src/output.rs`) write every control character but
a newline or a tab as JSON would, so JSON output keeps its meaning. In names, those two are escaped
as well.

**What it cost.** A script that needs a name exactly must use `--json`. A dump is data, and is
printed as before.

**The test.** `a_name_sends_the_operators_terminal_no_control_characters`.
