//! Decides who may use the HTTP port. On loopback, anyone on the machine may. On other addresses a
//! client must show an operator's certificate, unless the node has `--insecure` and no
//! certificates.
//!
//! A visitor is a **stranger** except while the answer to its request is being worked out. Strangers
//! are turned away to make room for new visitors, and no visitor gets a descriptor that is kept for
//! the disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{IpAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use rustix::net::RecvFlags;
use tessel_wire::Role;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::{Answer, Console, TEXT};

/// With this many connections open, a new one takes a stranger's place.
const VISITORS: usize = 64;
/// The most that are open at once, while the strangers on this machine are being spared.
const MAX_VISITORS: usize = 256;
/// How many more may wait in the kernel to be accepted.
const BACKLOG: i32 = 4096;
/// A stranger on this machine is not turned away before this time is up, so that a flood cannot
/// cut short the handshake of `tessel health`.
const LOCAL_GRACE: Duration = Duration::from_millis(100);
// A health check that is behind a full backlog still has half of its four seconds left.
const _: () = assert!((BACKLOG as usize / MAX_VISITORS) as u128 * LOCAL_GRACE.as_millis() <= 2000);
/// An answer needs descriptors and memory of its own, so only a few are worked out at once. Those
/// that search the cluster take their turns apart from the rest, and so delay no health check.
static SEARCHES: Semaphore = Semaphore::const_new(2);
static OTHER_ANSWERS: Semaphore = Semaphore::const_new(4);
/// The first byte of a connection that uses TLS.
const TLS_HANDSHAKE: u8 = 22;
/// The time limit for a connection, which carries one request.
const VISIT: Duration = Duration::from_secs(10);
/// The page can load nothing from elsewhere, whatever a variable is named.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Clone)]
enum Access {
    Loopback,
    Tls(TlsAcceptor),
    Anyone,
}

pub fn open(address: &str, insecure: bool, console: Arc<Console>) -> Result<()> {
    let failed = || format!("could not serve HTTP at {address}");
    let place = address.to_socket_addrs().with_context(failed)?.next().with_context(failed)?;
    let access = match tessel_tls::identity()? {
        _ if place.ip().to_canonical().is_loopback() => Access::Loopback,
        Some(identity) => Access::Tls(identity.server_config().into()),
        None => Access::Anyone,
    };
    ensure!(
        insecure || !matches!(access, Access::Anyone),
        "--http {address} would show the cluster to anyone who can reach it; \
         serve it on loopback, give the node certificates with --tls, or accept that with --insecure"
    );
    let listener = TcpListener::bind(place).with_context(failed)?;
    listener.set_nonblocking(true)?;
    rustix::net::listen(&listener, BACKLOG)?;
    let scheme = if let Access::Tls(_) = access { "https" } else { "http" };
    tracing::info!(url = format!("{scheme}://{}/", listener.local_addr()?), "serving the page");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let serve = move || runtime.block_on(accept(listener, access, console));
    thread::Builder::new().name("tessel-http".into()).spawn(serve)?;
    Ok(())
}

struct Visitor {
    from: IpAddr,
    spared_until: Instant,
    is_awaiting: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

async fn accept(listener: tokio::net::TcpListener, access: Access, console: Arc<Console>) {
    let mut visitors = Vec::<Visitor>::new();
    loop {
        let Ok((socket, from)) = listener.accept().await else {
            // Most likely the node is out of files, and trying again at once would spin.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        visitors.retain(|visitor| !visitor.task.is_finished());
        if tessel_server::is_reserved(&socket) {
            drop(socket);
            turn_one_away(&mut visitors).await;
            continue;
        }
        while visitors.len() >= VISITORS {
            if turn_one_away(&mut visitors).await {
                continue;
            } else if visitors.len() < MAX_VISITORS {
                break;
            }
            sleep(LOCAL_GRACE / 10).await;
            visitors.retain(|visitor| !visitor.task.is_finished());
        }
        let from = from.ip().to_canonical();
        let is_local = from.is_loopback()
            || socket.local_addr().is_ok_and(|own| own.ip().to_canonical() == from);
        let spared_until =
            Instant::now() + if is_local { local_grace(&socket) } else { Duration::ZERO };
        let is_awaiting = Arc::<AtomicBool>::default();
        let visit = visit(socket, access.clone(), console.clone(), is_awaiting.clone());
        let task = tokio::spawn(async move { _ = timeout(VISIT, visit).await });
        visitors.push(Visitor { from, spared_until, is_awaiting, task });
    }
}

/// For how much longer a new visitor from this machine is spared. One that has not sent its whole request,
/// or its whole first record of TLS, has used up its time while it waited to be accepted.
fn local_grace(socket: &TcpStream) -> Duration {
    let mut sent = [0; 4096];
    let peeked = rustix::net::recv(socket, &mut sent, RecvFlags::PEEK | RecvFlags::DONTWAIT);
    let has_asked = match &sent[..peeked.map_or(0, |(length, _)| length)] {
        [TLS_HANDSHAKE, _, _, high, low, record @ ..] => {
            record.len() >= u16::from_be_bytes([*high, *low]).into()
        }
        text => text.windows(4).any(|it| it == b"\r\n\r\n"),
    };
    match has_asked {
        true => LOCAL_GRACE,
        false => LOCAL_GRACE.saturating_sub(tessel_server::time_in_backlog(socket)),
    }
}

/// Closes the oldest stranger of the address that has the most visitors, and returns whether it did.
async fn turn_one_away(visitors: &mut Vec<Visitor>) -> bool {
    let mut crowds = BTreeMap::<IpAddr, usize>::new();
    visitors.iter().for_each(|it| *crowds.entry(it.from).or_default() += 1);
    let strangers = visitors.iter().enumerate().filter(|(_, it)| !it.is_awaiting.load(Relaxed));
    let chosen = strangers.min_by_key(|(_, it)| Reverse(crowds[&it.from]));
    let Some((place, _)) = chosen.filter(|(_, it)| it.spared_until <= Instant::now()) else {
        return false;
    };
    let task = visitors.remove(place).task;
    task.abort();
    _ = task.await;
    true
}

async fn visit(
    socket: TcpStream,
    access: Access,
    console: Arc<Console>,
    is_awaiting: Arc<AtomicBool>,
) -> Result<()> {
    match access {
        Access::Loopback => serve(socket, console, &is_awaiting, names_this_machine).await,
        Access::Anyone => serve(socket, console, &is_awaiting, |_| Ok(())).await,
        Access::Tls(acceptor) => {
            let stream = acceptor.accept(socket).await?;
            let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let verdict = match shown.and_then(tessel_tls::role_of) >= Some(Role::Operator) {
                true => Ok(()),
                false => Err("this needs a certificate with the role of operator"),
            };
            serve(stream, console, &is_awaiting, move |_| verdict).await
        }
    }
}

/// Checks the `Host` header against DNS rebinding: a web site can point its own name at 127.0.0.1,
/// and have a browser read the answer.
fn names_this_machine(request: &Request<Incoming>) -> Result<(), &'static str> {
    let authority = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    let authority = authority.unwrap_or("localhost").parse::<hyper::http::uri::Authority>();
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    match authority {
        Ok(authority) if is_local(authority.host()) => Ok(()),
        _ => Err("on loopback, this is served only by address or as localhost"),
    }
}

async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    console: Arc<Console>,
    is_awaiting: &AtomicBool,
    admit: impl Fn(&Request<Incoming>) -> Result<(), &'static str>,
) -> Result<()> {
    let service = service_fn(|request| {
        let refusal = match (admit(&request), request.method()) {
            (Err(why), _) => Some((StatusCode::FORBIDDEN, why)),
            (_, &Method::GET | &Method::HEAD) => None,
            _ => Some((StatusCode::METHOD_NOT_ALLOWED, "nothing can be changed here")),
        };
        let (console, path) = (console.clone(), request.uri().path().to_owned());
        async move {
            let answer = match refusal {
                Some((status, why)) => (status, TEXT, format!("{why}\n")),
                None => {
                    let is_search = matches!(&*path, "/metrics" | "/state");
                    let turn = if is_search { &SEARCHES } else { &OTHER_ANSWERS }.acquire().await;
                    is_awaiting.store(true, Relaxed);
                    let answer = spawn_blocking(move || (console.answer(&path), turn).0);
                    let answer = answer.await.expect("answering does not panic");
                    // It may never read the answer.
                    is_awaiting.store(false, Relaxed);
                    answer
                }
            };
            Ok::<_, Infallible>(response(answer))
        }
    });
    // A client that hangs up keeps its slot until it has been answered, so work cannot pile up.
    let mut server = http1::Builder::new();
    Ok(server
        .keep_alive(false)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service)
        .await?)
}

fn response((status, kind, body): Answer) -> Response<String> {
    let response = Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, kind)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    response.body(body).expect("the headers are valid")
}

#[tokio::test]
async fn a_visitor_that_does_not_read_its_answer_may_be_turned_away() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (address, folder, member, cache) = Default::default();
    let console = Arc::new(Console { address, folder, member, started: Instant::now(), cache });
    let ((mut near, far), is_awaiting) = (tokio::io::duplex(64), AtomicBool::default());
    near.write_all(b"GET /page.js HTTP/1.1\r\n\r\n").await.unwrap();
    tokio::select! {
        served = serve(far, console, &is_awaiting, |_| Ok(())) => panic!("it ended: {served:?}"),
        first = near.read_u8() => assert_eq!(first.unwrap(), b'H'),
    }
    assert!(!is_awaiting.load(Relaxed));
}

#[tokio::test]
async fn a_stranger_that_has_idled_in_the_backlog_holds_up_no_one_behind_it() {
    use std::io::Write;

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let idle = [&b""[..], b"G", b"\x16\x03\x01\x00\x02a"].map(|it| (it, Duration::ZERO));
    let honest = [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\x16\x03\x01\x00\x02ab"];
    for (sent, grace) in idle.into_iter().chain(honest.map(|it| (it, LOCAL_GRACE))) {
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        caller.write_all(sent).unwrap();
        sleep(2 * LOCAL_GRACE).await;
        assert_eq!(local_grace(&listener.accept().await.unwrap().0), grace, "{sent:?}");
    }
}
