//! The blocking form.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;
use std::time::{Duration, Instant};

use tessel::blocking::{Tessel, Wait};
use tessel::{Error, Failure};

use crate::support::{Cluster, PATIENCE};

#[test]
fn many_threads_share_one_connection() {
    let cluster = Cluster::start();
    let tessel = Tessel::connect(cluster.address(0)).unwrap();
    let far = tessel.on(tessel.hosts().unwrap()[2]);
    let (jobs, sum) = (far.bounded_queue::<u32>(3).unwrap(), tessel.var(0).unwrap());
    thread::scope(|threads| {
        for _ in 0..4 {
            threads.spawn(|| {
                for job in 1..=50 {
                    tessel.atomically_within(PATIENCE, |tx| jobs.push(tx, job).wait()).unwrap();
                }
            });
            threads.spawn(|| {
                for _ in 0..50 {
                    let work = tessel.atomically_within(PATIENCE, |tx| {
                        let job = jobs.pop(tx).wait()?;
                        sum.modify(tx, |sum| sum + job).wait()
                    });
                    work.unwrap();
                }
            });
        }
    });
    assert_eq!(tessel.atomically(|tx| sum.read(tx).wait()).unwrap(), 4 * 1_275);
}

#[test]
fn branches_deadlines_panics_and_nesting_behave_as_in_the_async_form() {
    let folder = tempfile::tempdir().unwrap();
    let tessel = Tessel::open(folder.path()).unwrap();
    let var = tessel.var(0).unwrap();
    let seen = tessel.atomically(|tx| {
        let fail = tx.catch(|tx| var.write(tx, 1).and(Err::<(), _>(std::fmt::Error.into())));
        assert_eq!(fail?, Err(std::fmt::Error));
        tx.or_else(|tx| var.write(tx, 2).and(tx.retry()), |tx| var.read(tx).wait())
    });
    assert_eq!(seen.unwrap(), 0);

    let never = tessel
        .atomically_within(Duration::from_millis(50), |tx| tx.check(var.read(tx).wait()? > 0));
    assert!(matches!(never, Err(Failure::NotApplied(Error::Timeout))));
    let nested = tessel.atomically(|_| Ok(tessel.atomically(|tx| var.write(tx, 3))?));
    assert!(matches!(nested, Err(Error::Nested)));
    let panic = || tessel.atomically::<()>(|tx| var.write(tx, 4).map(|()| panic!("on purpose")));
    assert!(catch_unwind(AssertUnwindSafe(panic)).is_err());

    tessel.register("var", &var).unwrap();
    tessel.close();
    let tessel = Tessel::open(folder.path()).unwrap();
    assert_eq!(tessel.lookup("var").ok(), Some(var.clone()));
    assert_eq!(tessel.atomically(|tx| var.read(tx).wait()).unwrap(), 0);
}

#[test]
fn an_idle_program_and_a_closed_one_let_hosts_forget_their_commits() {
    let cluster = Cluster::start();
    let observer = Tessel::connect(cluster.address(0)).unwrap();
    for closes in [false, true] {
        let program = Tessel::connect(cluster.address(0)).unwrap();
        program.var(0).unwrap();
        let _idle = if closes { (program.close(), None).1 } else { Some(program) };
        let started = Instant::now();
        while observer.status().unwrap().copies.iter().any(|replica| replica.outcomes > 0) {
            assert!(started.elapsed() < PATIENCE, "the commit was never released");
            thread::sleep(Duration::from_millis(20));
        }
    }
}
