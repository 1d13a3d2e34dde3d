//! What `tessel status`, the metrics and the live page report of a cluster with a known workload.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fs};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::Value;
use tessel::{HostId, Tessel};
use tessel_launch::{Claim, Node, Plan};
use tessel_tls::{Identity, Stream};
use tessel_wire::handshake::Hello;
use tokio::task::JoinSet;

use crate::browser::Browser;
use crate::raw::Raw;
use crate::rig::{BINARY, PATIENCE, Process, Rig, eventually, freeze, signal, tessel, text};

/// Markup in a name must reach the page as text.
const QUEUE: &str = "<b>jobs</b>";
const VERSION: &str = env!("CARGO_PKG_VERSION");

fn http_address(node: &Node) -> String {
    node.page().unwrap().trim_start_matches("http://").trim_end_matches('/').to_owned()
}

/// The status and the body, or nothing if there was no answer.
fn fetch(address: &str, head: &str, identity: Option<&Identity>) -> Option<(u16, String)> {
    let mut stream = Stream::new(TcpStream::connect(address).ok()?, identity);
    stream.write_all(format!("{head}\r\n\r\n").as_bytes()).ok()?;
    let mut answer = Vec::new();
    _ = stream.read_to_end(&mut answer);
    let answer = String::from_utf8(answer).ok()?;
    let (head, body) = answer.strip_prefix("HTTP/1.1 ")?.split_once("\r\n\r\n")?;
    Some((head[..3].parse().unwrap(), body.to_owned()))
}

pub fn get(node: &Node, path: &str) -> (u16, String) {
    let head = format!("GET {path} HTTP/1.1\r\nHost: localhost");
    eventually("the node answers HTTP", || fetch(&http_address(node), &head, None))
}

/// Makes one counter hot, parks five consumers on a queue, and keeps one body running with a
/// reserved item.
async fn keep_busy(worker: Tessel) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    let stock = worker.on(HostId(2)).counters(100, 0).await.unwrap();
    let (jobs, tools) = (worker.queue::<u8>().await.unwrap(), worker.bag::<u8>().await.unwrap());
    worker.register("stock", &stock).await.unwrap();
    worker.register(QUEUE, &jobs).await.unwrap();
    worker.atomically(async |tx| tools.put(tx, 1)).await.unwrap();
    for _ in 0..5 {
        let (worker, jobs) = (worker.clone(), jobs.clone());
        tasks.spawn(async move { _ = worker.atomically(async |tx| jobs.pop(tx).await).await });
    }
    let dawdler = worker.clone();
    tasks.spawn(async move {
        loop {
            let dawdle = dawdler.atomically(async |tx| {
                let tool = tools.take(tx).await?;
                tokio::time::sleep(Duration::from_millis(900)).await;
                tools.put(tx, tool)
            });
            _ = dawdle.await;
        }
    });
    tasks.spawn(async move {
        loop {
            _ = worker.atomically(async |tx| stock.at(7)?.add(tx, 1)).await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    tasks
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_hot_variable_the_oldest_transaction_and_what_is_parked_on() {
    let rig = Rig::new(3);
    let _load = keep_busy(rig.worker(2).await).await;
    let status = eventually("the load shows", || {
        let it = rig.tessel(&["status", "--json"]).json();
        let is_busy = it["hottest"][0]["variable"] == "stock[7]"
            && it["parked"][0]["transactions"] == 5
            && it["oldest"][0]["age_ms"].as_f64() > Some(300.0)
            && it["oldest"][0]["doing"] == "running its body";
        is_busy.then_some(it)
    });
    assert_eq!(status["hottest"][0]["host"], 2);
    assert_eq!(status["parked"][0]["variable"], QUEUE);
    for list in ["oldest", "parked"] {
        let worker = status[list][0]["worker"].as_str().unwrap();
        assert!(worker.starts_with(&format!("pid {} ", std::process::id())), "{worker}");
    }
    eventually("it is put in words", || {
        let words = rig.tessel(&["status"]).ok();
        ["stock[7]", QUEUE, "running its body"].iter().all(|it| words.contains(it)).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_variable_that_calls_wait_for() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let ticket = worker.var(0_u32).await.unwrap();
    worker.register("ticket", &ticket).await.unwrap();
    let mut load = JoinSet::new();
    for _ in 0..6 {
        let (worker, ticket) = (worker.clone(), ticket.clone());
        load.spawn(async move {
            loop {
                let dawdle = worker.atomically(async |tx| {
                    let last = ticket.read(tx).await?;
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    ticket.write(tx, last + 1)
                });
                _ = dawdle.await;
            }
        });
    }
    eventually("the line shows", || {
        let first = rig.tessel(&["status", "--json"]).json()["awaited"][0].clone();
        (first["variable"] == "ticket" && first["requests"].as_u64() >= Some(3)).then_some(())
    });
    eventually("it is put in words", || {
        rig.tessel(&["status"]).ok().contains("waiting for  ").then_some(())
    });
}

#[test]
fn health_readiness_metrics_and_logs_follow_a_node() {
    let dir = tempfile::tempdir().unwrap();
    let args = vec!["--log-format".into(), "json".into()];
    let plan = Plan { pages: true, args, ..Plan::new(BINARY, dir.path(), 3) };
    let mut cluster = plan.lay_out().unwrap();
    cluster.node_mut(0).restart().unwrap();
    assert_eq!(["/health", "/ready"].map(|path| get(cluster.node(0), path).0), [200, 503]);

    cluster.start().unwrap();
    eventually("it is ready", || (get(cluster.node(0), "/ready").0 == 200).then_some(()));
    // HTTP clients that never finish their requests block neither the node nor other clients.
    let _idlers = [(); 20].map(|()| TcpStream::connect(http_address(cluster.node(0))).unwrap());
    for value in ["1", "2", "3"] {
        tessel(&["set", "--create", "dock", value, "--address", cluster.node(0).address()]).ok();
    }
    let (_, metrics) = get(cluster.node(0), "/metrics");
    for line in [
        "tessel_commits_total 3.0",
        "tessel_commit_seconds_count 3",
        "tessel_commit_seconds_bucket{le=\"+Inf\"} 3",
        "tessel_copy_takes_part{host=\"1\"} 1",
        "tessel_copy_live_variables{host=\"1\"} 1",
        "tessel_calls_queued 0",
        &format!("tessel_build_info{{version=\"{VERSION}\",commit=\"{}\"}} 1", tessel_cli::COMMIT),
        "# EOF",
    ] {
        assert!(metrics.lines().any(|it| it == line), "no {line:?} in:\n{metrics}");
    }
    let replicated = "tessel_packets_total{kind=\"replication\"} ";
    let count = metrics.lines().find_map(|it| it.strip_prefix(replicated)?.parse::<u64>().ok());
    assert!(count >= Some(3), "{metrics}");

    // A restarted replica waits for all the others, and one of them is down.
    cluster.node_mut(1).kill();
    cluster.node_mut(0).restart().unwrap();
    eventually("it serves", || (get(cluster.node(0), "/health").1 == "ok\n").then_some(()));
    let (status, why) = get(cluster.node(0), "/ready");
    assert!(status == 503 && why.contains("hosts 0, 1, 2 and 3"), "{status} {why}");
    let health = ["health", "--http", &http_address(cluster.node(0))];
    assert_eq!(tessel(&health).ok(), "ok");
    tessel(&[&health[..], &["--ready"]].concat()).fails_with("hosts 0, 1, 2 and 3");
    tessel(&["health", "--http", &http_address(cluster.node(1))]).fails_with("nothing listens");

    let log = fs::read_to_string(cluster.node(1).log()).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["message"] == "serving" && event["node"] == "2"));
}

/// The value of the series that is written as `series`.
pub fn metric(metrics: &str, series: &str) -> Option<f64> {
    metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metrics_show_queues_flushes_the_disk_and_calls_that_wait() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan { pages: true, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), 3) };
    let cluster = plan.start().unwrap();
    let worker = Tessel::connect(cluster.node(0).address()).await.unwrap();
    let create = worker.atomically(async |tx| {
        let (rush, routine) = (tx.queue::<u8>()?, tx.on(HostId(2)).bag::<u8>()?);
        rush.push(tx, 1).await?;
        (0..3).try_for_each(|job| routine.put(tx, job))?;
        tx.register("rush \"jobs\"", &rush).await?;
        tx.register("dock", &tx.var([routine])?).await?;
        let picks = tx.work_queue::<u8>(1)?;
        picks.put_later(tx, 1, std::time::Duration::from_secs(3600))?;
        let in_group = tessel::JobOptions { group: Some("a".into()), ..Default::default() };
        for job in 0..2 {
            picks.submit(tx, job, &in_group).await?;
        }
        tx.register("picks", &picks).await?;
        Ok(rush)
    });
    let rush = create.await.unwrap();
    let all = || cluster.nodes().iter().map(|node| get(node, "/metrics").1).collect::<String>();
    let metrics = eventually("each queue is reported once", || {
        Some(all()).filter(|it| {
            // The dead letters are a queue too.
            it.matches("tessel_queue_depth{").count() == 4 && it.contains("tessel_jobs{")
        })
    });
    assert_eq!(metric(&metrics, r#"tessel_jobs{queue="picks",state="delayed"}"#), Some(1.0));
    assert_eq!(metric(&metrics, r#"tessel_oldest_job_seconds{queue="picks"}"#), Some(0.0));
    let page: serde_json::Value =
        serde_json::from_str(&get(&cluster.nodes()[0], "/state").1).unwrap();
    assert_eq!(page["work_queues"][0]["delayed"], 1);
    let depth = |labels| metric(&metrics, &format!("tessel_queue_depth{{{labels}}}"));
    assert_eq!(depth(r#"queue="\"rush \\\"jobs\\\"\"",kind="queue""#), Some(1.0));
    assert_eq!(depth(r#"queue="picks",kind="work-queue""#), Some(2.0));
    assert_eq!(depth(r#"queue="dock[0]",kind="bag""#), Some(3.0));
    for series in ["flush_seconds_count", "flush_seconds_sum", "disk_used_bytes", "disk_free_bytes"]
    {
        assert!(metric(&metrics, &format!("tessel_{series}")) > Some(0.0), "{series}");
    }

    // With no majority, a commit can only wait.
    [1, 2].into_iter().for_each(|node| freeze(cluster.node(node).pid().unwrap()));
    let _calls: JoinSet<_> = (0..20)
        .map(|_| (worker.clone(), rush.clone()))
        .map(
            async |(worker, rush)| {
                while worker.atomically(async |tx| rush.push(tx, 2).await).await.is_err() {}
            },
        )
        .collect();
    eventually("the calls are counted", || {
        let (_, metrics) = get(cluster.node(0), "/metrics");
        let [queued, sent] =
            ["tessel_calls_queued", "tessel_calls_in_flight"].map(|it| metric(&metrics, it));
        (queued? + sent? >= 20.0).then_some(())
    });
}

#[test]
fn idle_strangers_do_not_keep_a_health_check_out() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Plan { pages: true, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), 1) };
    let cluster = cluster.start().unwrap();
    let page = http_address(cluster.node(0));
    // If each 64 of these were given their 10 s, the check would wait for 30 s.
    let began = Instant::now();
    let _strangers = [(); 250].map(|()| TcpStream::connect(&page).unwrap());
    eventually("it is healthy", || (get(cluster.node(0), "/health").0 == 200).then_some(()));
    assert!(began.elapsed() < Duration::from_secs(29), "the check waited for the strangers");
}

/// The node is paused while its backlog fills, so the check is behind every stranger however slow this machine is.
/// A flood that overflows the backlog adds the kernel's pauses between tries, and the check then times out.
#[test]
#[should_panic(expected = "the check waited for the handshakes")]
fn known_issue_unfinished_handshakes_do_not_hold_up_a_health_check() {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files }).unwrap();
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(2).unwrap());
    let [data, certs, own] = ["data", "certs", "certs/node"].map(|name| dir.path().join(name));
    tessel(&["certs", text(&certs)]).ok();
    let (page, everywhere) = (ports[1].address(), format!("0.0.0.0:{}", ports[1].port()));
    let flags = ["--listen", &ports[0].address(), "--http", &everywhere, "--tls", text(&own)];
    let node = tessel(&[&["node", "--dir", text(&data)], &flags[..]].concat());
    let identity = Identity::read(&own).unwrap();
    eventually("it answers", || fetch(&page, "GET /health HTTP/1.1", Some(&identity)));

    freeze(node.pid());
    let mut callers = Vec::from_iter((0..4000).map(|_| {
        let mut stream = Stream::new(TcpStream::connect(&page).unwrap(), Some(&identity));
        stream.write_all(b"GET /health HTTP/1.1\r\n\r\n").map(|()| stream).unwrap()
    }));
    let (began, mut answer) = (Instant::now(), [0; 12]);
    signal(node.pid(), Signal::CONT);
    callers.last_mut().unwrap().read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 200");
    assert!(began.elapsed() < Duration::from_secs(1), "the check waited for the handshakes");
}

#[test]
fn strangers_on_both_ports_leave_the_disk_its_files() {
    const FILES: usize = 200;
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(2).unwrap());
    let (listen, page) = (ports[0].address(), ports[1].address());
    let limited = format!("ulimit -n {FILES} && exec \"$@\"");
    let node =
        Process::start(
            (Command::new("/bin/sh").env_clear().args(["-c", &limited, "sh", BINARY, "node"]))
                .args(["--dir", text(dir.path()), "--listen", &listen, "--http", &page]),
        );
    let visit = || fetch(&page, "GET /page.css HTTP/1.1", None);
    eventually("it answers", visit);
    // Each port takes its callers in order, so the last one's end shows that all have been taken.
    let _at_node =
        [(); 128].map(|()| eventually("it listens", || TcpStream::connect(&listen).ok()));
    _ = Raw::hail(&listen, None, Hello::Map);
    let _at_page = [(); 50].map(|()| TcpStream::connect(&page).unwrap());
    visit();
    let open = fs::read_dir(format!("/proc/{}/fd", node.pid())).unwrap().count();
    assert!(open < FILES - 40, "{open} files are open");
}

#[test]
fn beyond_loopback_the_page_needs_an_operators_certificate_or_a_flag() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(2).unwrap());
    let (data, listen, page) = (dir.path().join("data"), ports[0].address(), ports[1].address());
    let everywhere = format!("0.0.0.0:{}", ports[1].port());
    let node = |http: &str, flags: &[&str]| {
        tessel(
            &[&["node", "--dir", text(&data), "--listen", &listen, "--http", http], flags].concat(),
        )
    };
    let status = |head: &str, identity| fetch(&page, head, identity).map(|(status, _)| status);
    let by_name = "GET / HTTP/1.1\r\nHost: elsewhere.example";

    node(&everywhere, &[]).fails_with("--insecure");
    let open = node(&everywhere, &["--insecure"]);
    assert_eq!(eventually("it answers", || status(by_name, None)), 200);
    drop(open);

    let local = node(&page, &[]);
    assert_eq!(eventually("it answers", || status(by_name, None)), 403);
    assert_eq!(status("GET / HTTP/1.1\r\nHost: [::1]:80", None), Some(200));
    assert_eq!(status("POST / HTTP/1.1\r\nHost: localhost", None), Some(405));
    drop(local);

    let [ours, theirs] = ["ours", "theirs"].map(|name| dir.path().join(name));
    [&ours, &theirs].iter().for_each(|certs| _ = tessel(&["certs", text(certs)]).ok());
    // The stranger trusts the node, so that it is the node that refuses.
    fs::copy(ours.join("operator/ca.pem"), theirs.join("operator/ca.pem")).unwrap();
    let [operator, worker, stranger] =
        [ours.join("operator"), ours.join("worker"), theirs.join("operator")]
            .map(|folder| Identity::read(&folder).unwrap());
    let _guarded = node(&everywhere, &["--tls", text(&ours.join("node"))]);
    assert_eq!(eventually("it answers", || status(by_name, Some(&operator))), 200);
    assert_eq!(status(by_name, Some(&worker)), Some(403));
    assert_eq!(status(by_name, Some(&stranger)), None);
    assert_eq!(status(by_name, None), None);

    tessel(&["init", &listen, "--tls", text(&ours.join("operator"))]).ok();
    let state = || status("GET /state HTTP/1.1", Some(&operator));
    eventually("it surveys over TLS", || (state() == Some(200)).then_some(()));

    tessel(&["health", "--http", &everywhere, "--tls", text(&ours.join("node"))]).ok();
    let (_, metrics) = fetch(&page, "GET /metrics HTTP/1.1", Some(&operator)).unwrap();
    let days_left = |which| {
        let series =
            format!("tessel_certificate_expiry_timestamp_seconds{{certificate=\"{which}\"}}");
        let seconds =
            metric(&metrics, &series).unwrap() - UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        (seconds / 86_400.0).round()
    };
    assert_eq!(days_left("node"), 825.0);
    assert!(days_left("authority") > 825.0);
}

#[track_caller]
pub fn expect_text(page: &mut Browser, selector: &str, words: &str) {
    let what = format!("{selector} has {words:?}");
    eventually(&what, || page.text(selector).filter(|text| text.contains(words)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_page_shows_the_whole_cluster_in_a_real_browser() {
    let Ok(browser) = env::var("TESSEL_BROWSER") else {
        // Unlike `eprintln!`, this is not captured.
        return writeln!(std::io::stderr(), "SKIPPED: $TESSEL_BROWSER names no Chromium.").unwrap();
    };
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan { pages: true, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), 3) };
    let mut cluster = plan.start().unwrap();
    let _load = keep_busy(Tessel::connect(cluster.node(2).address()).await.unwrap()).await;
    let page = &mut Browser::open(&browser, &cluster.node(0).page().unwrap());
    expect_text(page, "#verdict.good", "healthy");
    expect_text(page, "#figures", "nodes up3 of 3");
    expect_text(page, "#nodes tr:nth-child(3) .leader", "host 2");
    expect_text(page, "#hottest code", "stock[7]");
    expect_text(page, "#oldest", "running its body");
    expect_text(page, "#parked", &format!("{QUEUE}queue5"));
    expect_text(page, "#hosts tr:nth-child(4)", "host 2node 210");
    for plot in ["#throughput", "#latency"] {
        expect_text(page, &format!("{plot} .line.first[d*='L']:not([d*='NaN'])"), "");
    }

    cluster.node_mut(1).kill();
    expect_text(page, "#verdict.warn", "needs attention");
    expect_text(page, "#problems", "Node 2 ");
    expect_text(page, "#hosts", ", for node 2");
    cluster.node_mut(0).kill();
    expect_text(page, "#verdict.bad", "does not answer");
    cluster.start().unwrap();
    expect_text(page, "#verdict.good", "healthy");
}
