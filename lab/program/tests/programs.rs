//! The two programs, `tessel` and `tessel-lab`: what each contains, how one finds the other, and
//! the demo.

mod built;

use std::fs;
use std::path::Path;
use std::process::Command;

const LAB: &str = env!("CARGO_BIN_EXE_tessel-lab");

fn command(args: &[&str]) -> Command {
    let mut command = Command::new(built::tessel());
    command.args(args).env_clear();
    command
}

fn printed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn the_server_holds_no_benchmark_fault_shim_or_allocator_switch() {
    let holds = |program: &Path, text| {
        let search = Command::new("grep").args(["--quiet", "-F", text]).arg(program).status();
        search.unwrap().success()
    };
    for text in ["tessel-bench-", "TESSEL_SKEW_FOLDER", "TESSEL_BENCH_WORKER"] {
        assert_eq!(
            [holds(built::tessel(), text), holds(LAB.as_ref(), text)],
            [false, true],
            "{text}"
        );
    }
}

/// The largest alignment among the segments of a 64-bit ELF file. The kernel loads it at a multiple of that.
fn alignment(program: &Path) -> u64 {
    let file = fs::read(program).unwrap();
    let number = |at: usize| u64::from_le_bytes(*file[at..].first_chunk().unwrap());
    let (first, count) = (number(32) as usize, number(56) as u16 as usize);
    (0..count).map(|header| number(first + 56 * header + 48)).max().unwrap()
}

#[test]
fn only_the_workers_give_up_bits_of_their_random_addresses() {
    assert_eq!(alignment(LAB.as_ref()), 16 << 20);
    assert!(alignment(built::tessel()) <= 64 << 10);
}

#[test]
fn the_lab_answers_for_its_commands() {
    let help = printed(&mut command(&["bench", "dispatch", "--help"]));
    assert!(help.contains("Usage: tessel bench dispatch") && help.contains("--bins"), "{help}");
    assert!(printed(&mut command(&["torture", "--help"])).contains("--overload"));
    let error = printed(&mut command(&["--tls", "/no/such", "demo"]));
    assert!(error.contains("cannot use /no/such for certificates"), "{error}");
}

#[test]
fn a_program_that_was_copied_alone_names_the_one_that_it_needs() {
    // A hard link, since a file that this process had just written could still be open in a fork.
    let folder =
        tempfile::tempdir_in(fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap()).unwrap();
    let [server, lab] = ["new", "old-lab"].map(|name| folder.path().join(name));
    fs::hard_link(built::tessel(), &server).unwrap();
    fs::hard_link(LAB, &lab).unwrap();
    let error = printed(Command::new(&server).arg("demo"));
    assert!(error.contains(&format!("needs {}-lab", server.display())), "{error}");
    let error = printed(Command::new(&lab).arg("demo"));
    assert!(error.contains("needs `tessel` beside it"), "{error}");
}

#[test]
fn both_programs_name_their_commit() {
    let version = format!("{} ({})\n", env!("CARGO_PKG_VERSION"), tessel_cli::COMMIT);
    assert_eq!(printed(&mut command(&["--version"])), format!("tessel {version}"));
    assert_eq!(printed(Command::new(LAB).arg("--version")), format!("tessel-lab {version}"));
}

#[test]
fn the_demo_loses_nothing_across_a_kill_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let output = command(&["demo"]).env("TMPDIR", dir.path()).output().unwrap();
    let words = String::from_utf8_lossy(&output.stdout);
    let has = |start: &str, part: &str| {
        words.lines().any(|line| line.starts_with(start) && line.contains(part))
    };
    // Some of its other checks are of speed, which a busy machine may fail.
    let expected =
        [("  >>", "kill -9"), ("  >>", "restarts"), ("ok", "every bin"), ("ok", "every job")];
    assert!(expected.iter().all(|(start, part)| has(start, part)), "{output:?}");
    // A backlog that grows is reported as `BEHIND`, and fails the run too.
    let has_failed = has("FAILED", "") || has("BEHIND", "backlog");
    assert_eq!(output.status.success(), !has_failed, "{output:?}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}
